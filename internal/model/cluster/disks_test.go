package cluster

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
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
	v.Nodes = []Node{{ID: 1, Holds: true, State: Down, Removed: true, GoneAt: 2 * time.Minute}}
	if !v.DiskNeeds()[1].Any() {
		t.Fatal("format 4 lets the disk go")
	}
	var broken error
	if v.Format = FifthFormat; !v.DiskNeeds()[1].Any() {
		broken = errors.New("the disk is let go")
	}
	known.Bug(t, broken, "disk is let go")
}
