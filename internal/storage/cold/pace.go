package cold

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/sys/thread"
)

const (
	// restFactor is how many times as long as a chunk of background work took it then rests, but at most longestRest.
	restFactor, longestRest = 3, 20 * time.Millisecond
	// chunkBytes is how many are merged or verified between two rests.
	chunkBytes = 128 << 10
	// MergeCategory is that of the writes that may fail with ErrMergePutOff.
	MergeCategory vfs.DiskWriteCategory = "merge"
)

// ErrMergePutOff fails only a merge, which then deletes its file. To wait with it would keep its room from the WAL.
// The next merge begins at once, so a file system should pause before it returns this.
var ErrMergePutOff = errors.New("the disk has no room for a merge")

// pacer makes work in the background leave most of a processor and of the disk to the WAL, while that is in use.
type pacer struct {
	activity func() int64
	aside    func() bool
	lagging  atomic.Bool
}

// chunk is the work since the last rest.
type chunk struct {
	pacer    *pacer
	began    time.Time
	activity int64
	bytes    int
	rests    time.Duration // times as long as the work
	rested   time.Duration // in all
	promised bool          // by a time, so it never stands aside
}

func (p *pacer) begin() chunk {
	return chunk{pacer: p, began: time.Now(), activity: p.activity(), rests: restFactor}
}

// add counts some work. It reports whether that has ended the chunk.
func (c *chunk) add(bytes int) bool {
	if c.bytes += bytes; c.bytes < chunkBytes {
		return false
	}
	c.rest()
	return true
}

func (c *chunk) rest() {
	activity := c.pacer.activity()
	if ended := time.Now(); activity != c.activity && !c.pacer.lagging.Load() {
		thread.GiveWay(!c.promised && c.pacer.aside())
		time.Sleep(c.rests * min(ended.Sub(c.began), longestRest/restFactor))
		c.rested += time.Since(ended)
	}
	c.began, c.activity, c.bytes = time.Now(), activity, 0
}

// PauseIfPutOff follows work that may have found no room, and has deleted its files. It keeps the next try from beginning at once.
func PauseIfPutOff(ctx context.Context, err error) {
	if errors.Is(err, ErrMergePutOff) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}
