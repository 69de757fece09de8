// Package cold keeps the table rows that have left a store's caches. Any number of goroutines may read and write them.
package cold

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

const (
	// prefixBytes of a key in Pebble are its space, big-endian. The marker lies between the narrow spaces and the wide ones.
	prefixBytes = 3
	markerSpace = disk.EndOfNarrowSpaces
)

func appendKey(b []byte, space int, key string) []byte {
	return append(append(b, byte(space>>16), byte(space>>8), byte(space)), key...)
}

func splitKey(b []byte) (disk.Space, string) {
	return disk.Space(b[0])<<16 | disk.Space(binary.BigEndian.Uint16(b[1:])), codec.View(b[prefixBytes:])
}

// Options configures Tables. Every field is needed.
type Options struct {
	FS  vfs.FS
	Dir string
	// Fresh says that the directory is to be made.
	Fresh bool
	// Failed is called once, when the disk has failed, and before the call that found that returns. From then on reads may miss rows.
	Failed   func(error)
	FamilyOf func(disk.Space) disk.Family
	Memory   int
	// Activity returns a number that changes while the node has work, to which merges give way.
	Activity func() int64
}

// Tables holds the rows of all spaces, and the markers of checkpoints.
type Tables struct {
	options Options
	db      *pebble.DB
	opts    *pebble.Options
	health  *health
	pacer   pacer
	filters

	reads, writes, batches atomic.Uint64
	manifests              atomic.Uint64 // how many Pebble has begun
}

// Open opens the tables.
func Open(options Options) (*Tables, error) {
	c := &Tables{options: options, health: newHealth(options.Failed)}
	o := pebbleOptions(options, c.health)
	c.opts, c.pacer.activity, o.FS = o, options.Activity, pacedMerges{o.FS, &c.pacer}
	c.filtering, c.leastWords = options.FamilyOf, leastFilterWords
	o.EventListener.ManifestCreated = func(pebble.ManifestCreateInfo) { c.manifests.Add(1) }
	err := c.health.guard(func() (err error) {
		c.db, err = pebble.Open(options.Dir, o)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", options.Dir, err)
	}
	if err := errors.Join(c.verify(), c.removeBatches()); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	c.beginFilters()
	return c, nil
}

// Close follows all other calls, and the closing of all snapshots and scanners.
func (c *Tables) Close() error {
	if c.closing.Swap(true) {
		return nil
	}
	return c.health.guardLast(func() error {
		c.builder.Wait()
		return c.db.Close()
	})
}

// Marker returns what the last batch with a marker of this name has stored, or nil.
func (c *Tables) Marker(name string) []byte { return c.Get(nil, markerSpace, name) }

// Limits reports a key above all others for each space that has any.
func (c *Tables) Limits(report func(space disk.Space, limit string)) error {
	it, err := c.db.NewIter(nil)
	if err != nil {
		return err
	}
	for ok := it.Last(); ok; {
		space, key := splitKey(it.Key())
		if space.Valid() {
			report(space, key+"\x00")
		}
		ok = it.SeekLT(appendKey(nil, int(space), ""))
	}
	return it.Close()
}

// Counts returns how many calls have read the files, and how many rows batches have written.
func (c *Tables) Counts() (reads, writes uint64) { return c.reads.Load(), c.writes.Load() }

// Size returns the bytes that the rows take, and those that merges have yet to give back.
func (c *Tables) Size() (live, merging uint64) {
	var metrics *pebble.Metrics
	if c.health.guard(func() error {
		metrics = c.db.Metrics()
		return nil
	}) != nil {
		return 0, 0
	}
	c.pacer.lagging.Store(metrics.Levels[0].Sublevels >= laggingSublevels)
	live = uint64(metrics.Total().TablesSize)
	return live, max(metrics.DiskSpaceUsage(), live) - live
}

func (c *Tables) check(err error) {
	if err != nil {
		c.health.fail(fmt.Errorf("read %s: %w", c.options.Dir, err))
	}
}

// Get returns a row's value, in buf if that has room, or nil.
func (c *Tables) Get(buf []byte, space disk.Space, key string) []byte {
	if c.health.err() != nil {
		return nil
	}
	c.reads.Add(1)
	value, closer, err := c.db.Get(appendKey(make([]byte, 0, prefixBytes+len(key)), int(space), key))
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			c.check(err)
		}
		return nil
	}
	value = append(buf[:0], value...)
	c.check(closer.Close())
	return value
}

// Settle waits for the work that the tables have begun in the background.
func (c *Tables) Settle() {
	c.builder.Wait()
	for c.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(100 * time.Millisecond)
	}
}

// TryGet pretends that no read waits for the disk, which flatters Pebble where the tables fit the page cache.
func (c *Tables) TryGet(buf []byte, space disk.Space, key string) ([]byte, bool) {
	if !inline {
		return nil, false
	}
	return c.Get(buf, space, key), true
}

var inline = knob("INLINE", 1) == 1

// BeginBulk is Begin.
func (c *Tables) BeginBulk() *Batch { return c.Begin() }

// Err returns the error that Commit will.
func (b *Batch) Err() error { return b.err }

// SizeOf is left out of this experiment.
func (c *Tables) SizeOf(...disk.Space) uint64 { return 0 }

func knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("PEBBLE_" + name)); err == nil {
		return n
	}
	return usual
}
