package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// The other holder is restarting, so nothing is copied. Each absence is shorter than the timeout.
func TestHolderThatCameBackGetsAWholeTimeoutAgain(t *testing.T) {
	t.Parallel()
	for name, stay := range map[string]func(*stage){
		"it commits a hop": func(s *stage) { s.ack(s.witness, ev("other", "a", "s", 1)); s.Run(600 * ms) },
		"it is idle":       func(s *stage) { s.Run(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 1)
			s.ack(s.home, ev("k", "a", "s", 1))
			s.stopForRestart(s.backup)
			s.home.Kill()
			s.Run(s.Pending - 10*time.Second)
			s.home.Start()
			s.wantMonitor(s.witness, "k", request.Live, 1)
			stay(s)
			s.home.Kill()
			s.Run(s.Pending - 10*time.Second)
			s.home.Start()
			s.wantNoLoss(s.witness, map[string]uint64{"k": 1})
		})
	}
}
