package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/request"
)

// If a commit were refused whenever its turn had ended, a key whose every turn takes too long would never move.
func TestCrowdedKeyMovesWhenEveryTurnIsOverdue(t *testing.T) {
	t.Parallel()
	const writers = 50
	s := newStage(t, 60, 1)
	sent, acked := 0, 0
	write := func(events int) {
		for range events {
			e := ev("shared", "a", fmt.Sprint("s", sent%writers), uint64(sent/writers+1))
			s.Send(s.Nodes[sent%writers], e, func(request.Result) { acked++ })
			sent++
			s.Run(10 * ms)
		}
	}
	write(500)
	s.Net.Delay = 70 * ms // a grant and its commit now outlast a turn
	write(700)
	began := s.Now
	if !s.RunUntil(time.Minute, func() bool { return acked == sent }) {
		t.Fatalf("%d of %d events are acknowledged", acked, sent)
	}
	t.Logf("drained in %v", s.Now-began)
}
