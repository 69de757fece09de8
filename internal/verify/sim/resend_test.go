package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// A restarted node drops what reaches it before its first view. It then answers in all shards but a few, which does not mean that it is behind.
func TestLostEntryIsSentAgainThoughItsMemberIsBusy(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 32)
	var longest time.Duration
	sent, acked := 0, 0
	load := func(span time.Duration) {
		for end := s.Now + span; s.Now < end; s.Run(ms) {
			began := s.Now
			sent++
			s.Send(s.witness, ev(fmt.Sprint("k", sent), "a", "s", 1), func(request.Result) { acked, longest = acked+1, max(longest, s.Now-began) })
		}
	}
	load(time.Second)
	lost := false
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		lose := !lost && from != s.witness && to != s.witness && carries(frame, kindAppend)
		lost = lost || lose
		return lose
	}
	load(4 * time.Second)
	s.await(time.Minute, "every event is acknowledged", func() bool { return acked == sent })
	if !lost || longest > 500*ms {
		t.Errorf("an event waited %v", longest)
	}
}

// The new holder is sent whole states, and the witness after it only what has changed.
func TestNoEntryNeedsSendingAgainWhileANewHolderIsFilled(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Net.Blocked = func(_, _ *Node, frame []byte) bool { return carries(frame, peerproto.KindChunk) }
	s.backup.Kill()
	s.awaitSuccessor()
	for seq := uint64(2); seq < 20; seq++ {
		began := s.Now
		if s.ack(s.home, ev("k", "a", "s", seq)); s.Now-began > 100*ms {
			t.Errorf("event %d waited %v", seq, s.Now-began)
		}
	}
}
