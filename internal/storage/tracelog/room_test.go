package tracelog

import (
	"io/fs"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/model/event"
)

// smallDisk holds a log's directory, and a store of some size.
type smallDisk struct {
	dir   string
	store atomic.Int64
}

const smallDiskBytes = 32 << 20

func (d *smallDisk) usage(string) (vfs.DiskUsage, error) {
	used := d.store.Load()
	err := fs.WalkDir(os.DirFS(d.dir), ".", func(_ string, entry fs.DirEntry, err error) error {
		if info, gone := entry.Info(); err == nil && gone == nil && !entry.IsDir() {
			used += info.Size()
		}
		return err
	})
	return vfs.DiskUsage{TotalBytes: smallDiskBytes, AvailBytes: uint64(max(0, smallDiskBytes-used))}, err
}

func TestTheLogLeavesTheStoreItsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &smallDisk{dir: t.TempDir()}
		l := open(t, disk.dir, Options{MaxBytes: 1 << 30, usage: disk.usage})
		seq := 0
		for _, store := range []int64{0, 8 << 20, 20 << 20, 4 << 20} {
			disk.store.Store(store)
			for range 40 {
				seq++
				l.Append(stored([]event.Event{scan("old", seq, 200<<10), scan("old", seq, 200<<10), scan("old", seq, 200<<10), scan("new", seq, 10)}))
				time.Sleep(flushEvery)
				synctest.Wait()
			}
			room := max(0, smallDiskBytes/2-store)
			if bytes := l.Stats().Bytes; bytes > room {
				t.Errorf("beside a store of %d bytes the log takes %d, of %d that it may", store, bytes, room)
			}
			if kept := find(t, l, "new"); room > 0 && (len(kept) == 0 || kept[len(kept)-1].Seq != uint64(seq)) {
				t.Errorf("beside a store of %d bytes the log lacks the newest event", store)
			}
		}
		if l.Stats().Dropped == 0 {
			t.Error("the events that found no room were not counted")
		}
	})
}

// A node learns the cluster's retention only some time after it has opened its log.
func TestNothingExpiresBeforeTheRetentionIsSet(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir, Options{})
	l.Append(stored([]event.Event{scan("P1", 1, 10)}))
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	for _, path := range glob(t, dir, "*.events") {
		if err := os.Chtimes(path, time.Time{}, time.Now().Add(-100*time.Hour)); err != nil {
			t.Fatal(err)
		}
	}
	if kept := find(t, open(t, dir, Options{}), "P1"); len(kept) != 1 {
		t.Errorf("the log has %d events after a restart, not 1", len(kept))
	}
}
