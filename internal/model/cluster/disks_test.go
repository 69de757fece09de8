package cluster

import (
	"testing"
	"time"
)

func TestFormat4KeepsTheDiskOfAHolderThatFailsAfterAReset(t *testing.T) {
	v := &View{Shards: []Shard{{Resets: 1, ResetAt: time.Minute}}}
	v.Format, v.Timeouts.RetainIdle = FifthFormat-1, time.Hour
	for goneAt, want := range map[time.Duration]bool{time.Second: false, 2 * time.Minute: true, 1000 * time.Hour: false} {
		v.Nodes = []Node{{ID: 1, Holds: true, State: Down, Removed: true, GoneAt: goneAt}}
		if got := v.DiskNeeds()[1]; got.Any() != want {
			t.Errorf("a node that failed at %v has the need %+v", goneAt, got)
		}
	}
}
