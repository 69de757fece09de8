package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// flooder returns a function that keeps a backlog at a node, which it makes slow.
func (s *stage) flooder(n *Node) func(name string, length time.Duration) {
	box, acked := &outbox{node: n, sender: 1}, 0
	n.Sick.Delay = 200 * ms
	return func(name string, length time.Duration) {
		for sent, end := acked, s.Now+length; s.Now < end; s.Run(100 * ms) {
			for ; sent < acked+8000; sent++ {
				box.add(parcel{ev(fmt.Sprint(name, sent), "scanned", "s", 1), func() { acked++ }})
			}
		}
	}
}

// The node that is asked gets no events, and must still have its copies and merges stand aside.
func TestAllNodesCatchUpAtTheStartOfABacklogAndOnlyThen(t *testing.T) {
	s := heldStage(t, 0)
	n, sent, open := s.spares[0], 0, 0
	n.Sick.Delay = 200 * ms
	flood := func(length time.Duration) { // a sender that kept to its quota would let the backlog come and go
		for end := s.Now + length; s.Now < end; s.Run(100 * ms) {
			for ; open < 4000; open, sent = open+1, sent+1 {
				n.Submit(ev(fmt.Sprint(sent), "scanned", "s", 1), func(request.Result) { open-- })
			}
		}
	}
	want := func(catchesUp bool, when string) {
		t.Helper()
		if s.backup.Core.CatchesUp() != catchesUp {
			t.Errorf("catching up is %v %s", !catchesUp, when)
		}
	}
	s.ByteTime = 20 * time.Microsecond
	s.Run(2 * time.Second)
	want(false, "in calm")
	for _, name := range []string{"first", "second"} {
		flood(10 * time.Second)
		want(true, "early in the "+name+" backlog")
		flood(30 * time.Second)
		want(false, "once that has lasted")
		s.await(time.Minute, "the backlog is through", s.drained)
		s.Run(2 * time.Second)
		want(false, "after it")
	}
}

func TestBacklogsWithGapsHoldOneRepairUpOnlyOnce(t *testing.T) {
	s := heldStage(t, 0)
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindChunk })
	s.witness.Kill()
	s.awaitSuccessor()
	flood := s.flooder(s.spares[0])
	s.ByteTime = 20 * time.Microsecond
	var heldUp time.Duration
	var look func()
	look = func() {
		if s.After(100*ms, look); s.backup.Core.CatchesUp() {
			heldUp += 100 * ms
		}
	}
	look()
	flood("wave", 100*time.Second) // the shard is so slow that the backlog comes and goes
	if heldUp < 20*time.Second || heldUp > 32*time.Second {
		t.Errorf("the repair stood aside for %v", heldUp)
	}
}
