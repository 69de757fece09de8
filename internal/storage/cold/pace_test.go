package cold

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// usedMeanwhile moves the WAL's head at each write of a merge.
type usedMeanwhile struct {
	vfs.FS
	use *func()
}

func (fs usedMeanwhile) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if category == MergeCategory {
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
		var activity atomic.Int64
		use := func() {
			if c.busy {
				activity.Add(1)
			}
		}
		o := testOptions(usedMeanwhile{vfs.NewMem(), &use})
		o.Activity = activity.Load
		s := must(Open(o))
		if err := errors.Join(putRows(s, 20_000), putRows(s, 20_000)); err != nil {
			t.Fatal(err)
		}
		s.pacer.lagging.Store(c.lagging)
		if rested := must(s.Erase(t.Context())); rested > 0 != c.rests {
			t.Errorf("%+v: the merges rested for %d ns", c, rested)
		}
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
