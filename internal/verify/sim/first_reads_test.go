package sim

import (
	"errors"
	"io"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/peerproto"
)

func TestAReadingFromTheStartIsToldOfNoLossBeforeItReachesTheHomes(t *testing.T) {
	t.Parallel()
	for _, follow := range []bool{false, true} {
		s := newStage(t, 5, 8)
		s.endViolated("ended", 40)
		r, n := s.NewReader(violations, follow), s.others[0]
		s.JumpClocks(s.Retain * 3 / 2)
		s.Net.Dropped = func(_, _ *Node, m []byte) bool {
			return m[0] == peerproto.KindBarrier || m[0] == peerproto.KindRead
		}
		r.Connect(n)
		s.Run(200 * ms)
		s.Net.Dropped = nil
		s.Run(clientTimeout)
		if len(r.Verdicts) == 80 {
			t.Fatal("no verdict expired")
		}
		if follow && r.Ended != nil || !follow && !errors.Is(r.Ended, io.EOF) {
			t.Errorf("with follow=%v, the reading ended with: %v", follow, r.Ended)
		}
	}
}

func TestAListingKeepsTheLastPageThatItsReaderHasNotTaken(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 8)
	s.endViolated("ended", 8)
	s.JumpClocks(s.Retain - clientTimeout)
	s.Run(ms)
	r := s.NewReader(violations, false)
	r.Refusing = 1
	r.Connect(s.others[0])
	s.Run(s.Retain / 3)
	r.Refusing = 0
	s.await(clientTimeout, "the listing ends", func() bool { return r.Ended != nil })
	if len(r.Verdicts) != 16 {
		t.Errorf("%d of 16 verdicts came, and then: %v", len(r.Verdicts), r.Ended)
	}
}

func TestAListingIsCompleteWhileAStuckReadersVerdictsExpire(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 8)
	s.endViolated("ended", 40)
	s.pausedReader(s.others[1], true)
	s.Run(2*s.Retain - time.Minute)
	var r *Reader
	s.Net.Dropped = func(_, _ *Node, m []byte) bool { return m[0] == peerproto.KindPage }
	for s.kept() == 80 { // so that the last listing has begun just before they go
		if r != nil {
			r.Disconnect()
		}
		r = s.NewReader(violations, false)
		r.Connect(s.others[0])
		s.Run(time.Second)
	}
	s.Net.Dropped = nil
	s.await(clientTimeout, "the listing ends", func() bool { return r.Ended != nil })
	if !errors.Is(r.Ended, io.EOF) {
		t.Errorf("the listing ended with: %v", r.Ended)
	}
}
