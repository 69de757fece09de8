package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/request"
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
