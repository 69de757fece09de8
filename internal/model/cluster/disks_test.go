package cluster

import (
	"testing"
	"time"
)

func TestAMigrationKeepsTheDiskOfAHolderThatFailedAfterAReset(t *testing.T) {
	v := &View{Shards: []Shard{{Resets: 1, ResetAt: time.Minute}}}
	v.Timeouts.RetainIdle = time.Hour
	v.Nodes = []Node{
		{ID: 1, Holds: true, State: Down, Removed: true, GoneAt: 2 * time.Minute},
		{ID: 2, Holds: true, State: Up},
		{ID: 3, Holds: true, State: Down, Removed: true, GoneAt: time.Second},
		{ID: 5, Holds: true, State: Down, Removed: true, GoneAt: 1000 * time.Hour},
		{ID: 4, Holds: true, State: Left, GoneAt: 2 * time.Minute},
	}
	v.SuspectStrays(3 * time.Minute)
	for id, need := range v.DiskNeeds() {
		if need.Any() != (id <= 2) {
			t.Errorf("node %d has the need %+v", id, need)
		}
	}
}
