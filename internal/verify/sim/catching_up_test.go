package sim

import (
	"fmt"
	"testing"
	"time"
)

// The node that is asked gets no events, and must still have its copies and merges stand aside.
func TestAllNodesCatchUpAtTheStartOfABacklogAndOnlyThen(t *testing.T) {
	s := heldStage(t, 0)
	box, acked := &outbox{node: s.spares[0], sender: 1}, 0
	s.spares[0].Sick.Delay = 200 * ms
	flood := func(name string, length time.Duration) {
		for sent, end := acked, s.Now+length; s.Now < end; s.Run(100 * ms) {
			for ; sent < acked+8000; sent++ {
				box.add(parcel{ev(fmt.Sprint(name, sent), "scanned", "s", 1), func() { acked++ }})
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
		flood(name, 10*time.Second)
		want(true, "early in the "+name+" backlog")
		flood(name, 30*time.Second)
		want(false, "once that has lasted")
		s.await(time.Minute, "the backlog is through", s.drained)
		s.Run(2 * time.Second)
		want(false, "after it")
	}
}
