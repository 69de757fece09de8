package cold

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

const (
	// stepBytes is how many are merged between two rests.
	stepBytes = 128 << 10
	// A run is brief if batches bring its weight within briefFor.
	briefFor = 2 * time.Minute
	// MergeCategory is that of the writes that may fail with ErrMergePutOff.
	MergeCategory vfs.DiskWriteCategory = "merge"
)

// ErrMergePutOff fails only a merge, which then deletes its file. To wait with it would keep its room from the WAL.
// The next merge begins at once, so a file system should pause before it returns this.
var ErrMergePutOff = errors.New("the disk has no room for a merge")

// leastGear lets small merges end well before the next is due, since each run makes lookups dearer.
const leastGear = 2

// gearOf returns how many bytes a merge of some runs must work off for each that comes to their family, to end before the next is due.
// It is 0 for a single run, which no new rows have made due.
func gearOf(runs []run) float64 {
	if len(runs) < 2 {
		return 0
	}
	return max(leastGear, float64(weigh(runs))/float64(max(weigh(runs[:len(runs)-1]), 1)))
}

// isBrief reports whether batches now bring so much to a family that a run of this weight will soon be rewritten.
func (c *Tables) isBrief(family disk.Family, weight int64) bool {
	return c.flows[family].TimeFor(float64(weight)) < briefFor
}

// TimeFor returns how long batches now take to bring a family so many bytes, or pace.Never.
func (c *Tables) TimeFor(family disk.Family, bytes int) time.Duration {
	return c.flows[family].TimeFor(float64(bytes))
}

// countWork counts some of a merge's bytes. It rests after each step, and then reports true.
func (c *Tables) countWork(ctx context.Context, m *merge, bytes int) bool {
	if m.stepped += bytes; m.stepped < stepBytes {
		return false
	}
	switch {
	case c.lagging.Load():
		m.work.Resume()
		m.hurried = m.rests == 0
	case m.rests > 0:
		m.work.RestTimes(ctx, m.rests)
	default:
		m.hurried = m.work.Rest(ctx, c.flows[m.family].TimeFor(float64(m.stepped)/m.gear))
	}
	m.stepped = 0
	return true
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
