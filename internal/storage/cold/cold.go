// Package cold keeps the table rows that have left a store's caches. Any number of goroutines may read and write them.
//
// The rows of each disk.Family lie in runs, from the newest to the oldest, and each run is a row of sorted files that never change.
// A batch adds a run, and merges in the background join runs of about one size. A lookup asks each run's
// filter, and then reads one block of a few kilobytes into memory that is used again.
//
//	CONTENTS     the runs and their files, the cleared spaces and the markers
//	000123.rows  a file of rows
//	DAMAGED      if there is one, it names a file that was found damaged
package cold

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/storage/pace"
	"rove.example/rove/internal/sys/fdlimit"
)

// Options configures Tables. Every field is needed.
type Options struct {
	FS  vfs.FS
	Dir string
	// Fresh says that the directory is to be made.
	Fresh bool
	// Failed is called once, when the disk has failed, and before the call that found that returns. From then on reads may miss rows.
	Failed   func(error)
	FamilyOf func(disk.Space) disk.Family
	// Memory is the bytes for indexes and filters. What does not fit costs further reads.
	Memory int
	// Budget paces the work in the background.
	Budget *pace.Budget

	sizes
}

// sizes lets a test take few rows where only many go. Zero values stand for the usual ones.
type sizes struct {
	blockBytes, pageBytes, fileBytes int
	// checkedAtOnce is how many bytes Open verifies before it returns.
	checkedAtOnce int64
	descriptors   int
}

func (s *sizes) fillDefaults() {
	s.blockBytes, s.pageBytes, s.fileBytes = cmp.Or(s.blockBytes, 4<<10), cmp.Or(s.pageBytes, 4000), cmp.Or(s.fileBytes, 32<<20)
	s.checkedAtOnce, s.descriptors = cmp.Or(s.checkedAtOnce, 64<<20), cmp.Or(s.descriptors, fdlimit.OfProcess().Tables)
}

// Tables holds the rows of all spaces, and the markers of checkpoints.
type Tables struct {
	options Options
	current atomic.Pointer[version]
	editor
	merges
	flows       [disk.Families]pace.Flow // the weight that batches bring, but for bulk ones
	lagging     atomic.Bool
	erasureTime atomic.Int64

	lastFile    atomic.Uint64
	descriptors atomic.Int64
	// pageRoom is how many more bytes of index pages may stay in memory.
	pageRoom atomic.Int64
	// changed wakes the goroutine that keeps to Options.Memory.
	changed   chan struct{}
	balancing sync.Mutex
	// sampling lets one merge at a time have the megabytes for making a dictionary.
	sampling sync.Mutex
	// gainPercent is what a dictionary saved in each family, at the last trial.
	gainPercent [disk.Families]atomic.Int64

	closed  context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	failOnce sync.Once
	failure  atomic.Pointer[error]

	reads, writes atomic.Uint64
}

// Open opens the tables. It reads little of large ones.
func Open(options Options) (*Tables, error) {
	options.fillDefaults()
	c := &Tables{options: options, changed: make(chan struct{}, 1)}
	c.closed, c.stop = context.WithCancel(context.Background())
	v := &version{}
	err := c.load(v)
	c.install(v)
	if err == nil {
		err = c.verify(v)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	c.workers.Go(c.keepToMemory)
	return c, nil
}

// Close follows all other calls, and the closing of all snapshots and scanners.
func (c *Tables) Close() (err error) {
	if c.closed.Err() != nil {
		return nil
	}
	c.stop()
	c.workers.Wait()
	for t := range c.current.Load().tables {
		err = errors.Join(err, t.close())
	}
	return err
}

// Marker returns what the last batch with a marker of this name has stored, or nil.
func (c *Tables) Marker(name string) []byte { return c.current.Load().markers[name] }

// LastBatch counts the batches that were ever committed.
func (c *Tables) LastBatch() uint64 { return c.current.Load().lastBatch }

// Limits reports a key above all others for each space that may have any.
func (c *Tables) Limits(report func(space disk.Space, limit string)) error {
	v, last := c.hold(), map[disk.Space][]byte{}
	defer c.release(v)
	for _, r := range v.runs {
		for _, t := range r.tables {
			if err := t.lastKeys(func(key []byte) {
				if space := spaceOf(key); !v.hides(&r, space) && bytes.Compare(key, last[space]) > 0 {
					last[space] = append(last[space][:0], key...)
				}
			}); err != nil {
				return err
			}
		}
	}
	for _, space := range slices.Sorted(maps.Keys(last)) {
		report(space, nameOf(last[space])+"\x00")
	}
	return nil
}

// Counts returns how many calls have read the files, and how many rows batches have written.
func (c *Tables) Counts() (reads, writes uint64) { return c.reads.Load(), c.writes.Load() }

// Size returns the bytes that the rows take, and those that merges have yet to give back.
func (c *Tables) Size() (live, merging uint64) {
	var kept int64
	for _, r := range c.current.Load().runs {
		kept += r.size - r.reclaimable()
	}
	return uint64(kept), uint64(max(0, c.onDisk.Load()-kept))
}

// Cleared returns how many of the live bytes would go with an erasure: those in cleared spaces, and what a dictionary will save of copies.
func (c *Tables) Cleared() (size uint64) {
	for _, r := range c.current.Load().runs {
		if r.family != disk.Hashed {
			size += uint64(r.cleared - r.reclaimable())
		}
		if r.bulk {
			size += uint64((r.size - r.cleared) * c.gainPercent[r.family].Load() / 100)
		}
	}
	return size
}

// SizeOf returns about how many bytes the rows of some spaces take.
func (c *Tables) SizeOf(spaces ...disk.Space) (size uint64) {
	v := c.current.Load()
	for _, space := range spaces {
		for _, r := range v.runs {
			for _, t := range r.tablesOf(space) {
				if s := t.section(space); s != nil && !v.hides(&r, space) {
					size += uint64(t.sizeOf(s))
				}
			}
		}
	}
	return size
}

// Settle waits until no merge is due, and the filters that fit are in memory.
func (c *Tables) Settle() {
	c.awaitMerges(func(*merge) bool { return true })
	c.balance()
}

func (c *Tables) path(name string) string { return c.options.FS.PathJoin(c.options.Dir, name) }

// check fails the disk if there is an error, and returns the disk's first.
func (c *Tables) check(err error) error {
	if err != nil {
		c.failOnce.Do(func() {
			c.options.Failed(err)
			c.failure.Store(new(err))
		})
	}
	if failure := c.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
