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

func TestFinalizingKeepsTheDiskOfAHolderThatFailedAfterAReset(t *testing.T) {
	v := &View{Shards: []Shard{{Resets: 1, ResetAt: time.Minute}}}
	v.Format, v.Timeouts.RetainIdle = FifthFormat-1, time.Hour
	v.Nodes = []Node{
		{ID: 1, Holds: true, State: Down, Removed: true, GoneAt: 2 * time.Minute},
		{ID: 2, Holds: true, State: Up, Format: FifthFormat},
		{ID: 3, Holds: true, State: Down, Removed: true, GoneAt: time.Second},
		{ID: 4, Holds: true, State: Left, GoneAt: 2 * time.Minute},
	}
	if !v.DiskNeeds()[1].Any() {
		t.Fatal("format 4 lets the disk go")
	}
	if v.Finalize(3 * time.Minute); v.Format != FifthFormat {
		t.Fatalf("the format is %d", v.Format)
	}
	for id, need := range v.DiskNeeds() {
		if need.Any() != (id <= 2) {
			t.Errorf("node %d has the need %+v", id, need)
		}
	}
}
