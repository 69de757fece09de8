package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// The node that is asked gets no events. Its copies must still leave the time to them, for as long as they queue elsewhere.
func TestAllNodesSpareTheEventsThroughoutABacklogAndOnlyThen(t *testing.T) {
	s := heldStage(t, 0)
	n, sent, open := s.spares[0], 0, 0
	n.Sick.Delay = 200 * ms
	send := func(length time.Duration, atOnce int) { // a sender that kept to its quota would let the backlog come and go
		for end := s.Now + length; s.Now < end; s.Run(100 * ms) {
			for ; open < atOnce; open, sent = open+1, sent+1 {
				n.Submit(ev(fmt.Sprint(sent), "scanned", "s", 1), func(request.Result) { open-- })
			}
		}
	}
	want := func(strain disk.Strain, when string) {
		t.Helper()
		if got := s.homeNow().Core.Strain(); got != strain {
			t.Errorf("the strain is %v %s, not %v", got, when, strain)
		}
	}
	s.ByteTime = 20 * time.Microsecond
	s.Run(2 * time.Second)
	want(disk.Idle, "with no events")
	for _, name := range []string{"first", "second"} {
		send(10*time.Second, 4000)
		want(disk.Behind, "early in the "+name+" backlog")
		send(30*time.Second, 4000)
		want(disk.Behind, "once that has lasted")
		s.await(time.Minute, "the backlog is through", s.drained)
		send(5*time.Second, 1)
		want(disk.Busy, "after it")
	}
}

// Near the capacity some commits are always late. A repair that gave way to those took minutes, and made every event dearer meanwhile.
func TestARepairGivesWayToAQueueButNotToLateCommits(t *testing.T) {
	s := heldStage(t, 0)
	sent, stalled, copying := 0, false, false
	s.Net.Dropped = func(_, _ *Node, message []byte) bool { // so no copy ends
		copying = copying || message[0] == peerproto.KindChunk
		return message[0] == peerproto.KindChunk || stalled && message[0] == peerproto.KindReplication
	}
	stall := func(events int) (during, after disk.Strain) {
		stalled = true
		for range events {
			sent++
			s.home.Submit(ev(fmt.Sprint(sent), "scanned", "s", 1), func(request.Result) {})
		}
		s.Run(400 * ms)
		during, stalled = s.home.Core.Strain(), false
		s.await(time.Minute, "the events are through", s.drained)
		s.Run(400 * ms)
		return during, s.home.Core.Strain()
	}
	if _, after := stall(8); after != disk.Behind {
		t.Fatalf("after late commits with no repair the strain is %v", after)
	}
	destroy(s.backup)
	s.await(time.Minute, "a copy begins", func() bool { return copying })
	if _, after := stall(8); after != disk.Busy {
		t.Errorf("after late commits in a repair the strain is %v", after)
	}
	if during, _ := stall(1000); during != disk.Behind {
		t.Errorf("with a queue in a repair the strain is %v", during)
	}
}
