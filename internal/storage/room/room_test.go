package room

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/model/cluster"
)

func TestTablesThatFillTheirCapacityCanStillBeMerged(t *testing.T) {
	for size := uint64(64 << 20); size < 1<<44; size += size / 3 {
		capacity := Usage(vfs.DiskUsage{TotalBytes: size, AvailBytes: size}, 0, 0).Capacity
		if free := size - capacity; free+mergeShare < min(capacity, mergeBytes)+capacity/mergeShare || capacity < size/3 {
			t.Errorf("a disk of %d bytes holds %d", size, capacity)
		}
		merging := Usage(vfs.DiskUsage{TotalBytes: size, AvailBytes: size - capacity - capacity/10}, capacity, capacity/10)
		if merging.Capacity != capacity || merging.Room(cluster.Ample) != cluster.Packed {
			t.Errorf("a full disk of %d bytes has %+v during a merge, and had the capacity %d", size, merging, capacity)
		}
	}
}

func TestAReserveLeavesNoFileAndIsTakenOnlyFromPlenty(t *testing.T) {
	dir := t.TempDir()
	r := NewReserve(dir)
	if err := r.Refill(vfs.DiskUsage{TotalBytes: 16 << 20, AvailBytes: 1 << 20}); err != nil || r.Release() {
		t.Fatalf("a full disk gave a reserve (%v)", err)
	}
	if err := r.Refill(vfs.DiskUsage{TotalBytes: 16 << 20, AvailBytes: 8 << 20}); err != nil {
		t.Fatal(err)
	}
	parts := 0
	files, err := os.ReadDir(dir)
	for r.Release() {
		parts++
	}
	if parts != reserveParts || len(files) > 0 || err != nil {
		t.Errorf("it had %d parts, and the files %v (%v)", parts, files, err)
	}
}
