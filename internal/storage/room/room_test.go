package room

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/model/cluster"
)

func TestTablesThatFillTheirCapacityCanStillBeMerged(t *testing.T) {
	for size := uint64(64 << 20); size < 1<<44; size += size / 3 {
		capacity := Usage(vfs.DiskUsage{TotalBytes: size, AvailBytes: size}, 0, 0, 0).Capacity
		if free := size - capacity; free+mergeShare < min(capacity, mergeBytes)+capacity/mergeShare || capacity < size/3 {
			t.Errorf("a disk of %d bytes holds %d", size, capacity)
		}
		merging := Usage(vfs.DiskUsage{TotalBytes: size, AvailBytes: size - capacity - capacity/10}, capacity, capacity/10, 0)
		if merging.Capacity != capacity || merging.Room(cluster.Ample) != cluster.Packed {
			t.Errorf("a full disk of %d bytes has %+v during a merge, and had the capacity %d", size, merging, capacity)
		}
	}
}

func TestTheTraceLogMakesNoDiskFull(t *testing.T) {
	const total, budget, traceSize = 8 << 30, 2350 << 20, 1 << 30
	capacity := Usage(vfs.DiskUsage{TotalBytes: total, AvailBytes: budget}, 0, 0, 0).Capacity
	for tables := uint64(0); tables+slackBytes < capacity*8/10; tables += 16 << 20 {
		disk := vfs.DiskUsage{TotalBytes: total, AvailBytes: budget - tables}
		traced := uint64(min(traceSize, max(0, Spare(disk))))
		disk.AvailBytes -= traced
		if u := Usage(disk, tables, 0, traced); u.Room(cluster.Ample) >= cluster.Full {
			t.Fatalf("beside a trace log of %d bytes, the disk has %+v", traced, u)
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
