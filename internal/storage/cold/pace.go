package cold

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// restFactor is how many times as long as a chunk of background work took it then rests, but at most longestRest.
	restFactor, longestRest = 3, 20 * time.Millisecond
	// mergeChunk is how many bytes a merge writes between two rests.
	mergeChunk = 64 << 10
	// laggingSublevels in Pebble's level 0 show that its merges, which begin at 16, can't afford rests.
	laggingSublevels = 24
	// MergeCategory is what Pebble calls the files that its merges write.
	MergeCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// pacer makes work in the background leave most of a processor and of the disk to the WAL, while that is in use.
type pacer struct {
	activity func() int64
	lagging  atomic.Bool
	// mergesRested is the sum of the merges' rests, in nanoseconds.
	mergesRested atomic.Int64
}

// chunk is a piece of work between two rests.
type chunk struct {
	pacer    *pacer
	began    time.Time
	activity int64
}

func (p *pacer) begin() chunk {
	return chunk{p, time.Now(), p.activity()}
}

// rest ends the chunk and begins the next. It returns how long it has rested in between.
func (s *chunk) rest() (rested time.Duration) {
	if now := s.pacer.begin(); now.activity != s.activity {
		rested = min(restFactor*now.began.Sub(s.began), longestRest)
		time.Sleep(rested)
	}
	*s = s.pacer.begin()
	return rested
}

// pacedMerges is a file system on which Pebble's merges rest as they write.
type pacedMerges struct {
	vfs.FS
	pacer *pacer
}

func (fs pacedMerges) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || category != MergeCategory {
		return f, err
	}
	return &pacedFile{File: f, chunk: fs.pacer.begin()}, nil
}

type pacedFile struct {
	vfs.File
	chunk
	written int
}

func (f *pacedFile) Write(b []byte) (int, error) {
	f.written += len(b)
	if f.written >= mergeChunk && !f.pacer.lagging.Load() {
		f.written = 0
		f.pacer.mergesRested.Add(int64(f.rest()))
	}
	return f.File.Write(b)
}

// ErrMergePutOff fails only a merge, which then deletes its files. To wait with them would keep their room from the WAL.
var ErrMergePutOff = errors.New("the disk has no room for a merge")
