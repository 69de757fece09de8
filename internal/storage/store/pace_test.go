package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

// usedMeanwhile moves the WAL's head at each write of a merge.
type usedMeanwhile struct {
	vfs.FS
	use *func()
}

func (fs usedMeanwhile) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if category == mergeCategory {
		return hookedFile{f, *fs.use}, err
	}
	return f, err
}

type hookedFile struct {
	vfs.File
	onWrite func()
}

func (f hookedFile) Write(b []byte) (int, error) {
	f.onWrite()
	return f.File.Write(b)
}

func TestMergesRestOnlyWhileTheWALIsInUseAndTheyKeepUp(t *testing.T) {
	for _, c := range []struct{ busy, lagging, rests bool }{{false, false, false}, {true, false, true}, {true, true, false}} {
		var stand wal
		use := func() {
			if c.busy {
				stand.head.Add(1)
			}
		}
		s := must(reopen("data", Options{fs: usedMeanwhile{vfs.NewMem(), &use}, segmentBytes: 256 << 10, CacheBytes: 1 << 20}))
		s.pacer.wal.Store(&stand)
		bury(s, 50_000)
		s.pacer.lagging.Store(c.lagging)
		s.pacer.mergesRested.Store(0)
		if err := s.cold.compact(t.Context(), func(disk.Space) bool { return true }); err != nil {
			t.Fatal(err)
		}
		if rested := s.pacer.mergesRested.Load(); rested > 0 != c.rests {
			t.Errorf("%+v: the merges rested for %d ns", c, rested)
		}
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
