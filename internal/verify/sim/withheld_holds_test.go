package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

func TestASlowReaderKeepsItsVerdictsWhileLaterOnesAreWithheld(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.endViolated("ended", 10)
	r := s.pausedReader(s.backup, true)
	s.Run(s.Retain * 5 / 4)
	s.stopForRestart(s.witness)
	s.endViolated("withheld", 1)
	s.drop(func(_, to *Node, kind peerproto.Kind) bool { return to == s.witness && kind == kindAppend })
	s.witness.Start()
	s.Run(2 * time.Minute)
	s.Net.Dropped = nil
	r.Refusing = 0
	s.backup.Do(func(*core.Core) { r.current.feed.Resume() })
	s.await(time.Minute, "the reader has all or is refused", func() bool { return len(r.Verdicts) == 22 || r.Ended != nil })
	if len(r.Verdicts) != 22 {
		t.Errorf("%d of 22 verdicts came, and then: %v", len(r.Verdicts), r.Ended)
	}
}
