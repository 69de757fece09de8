package store

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	filterWords = 1 << 19 // 4 MiB
	// staleKeys is how many deleted keys may stay in the filter before it is worth rebuilding.
	staleKeys = 1 << 20
)

// filter is a Bloom filter over all keys in Pebble, which spares most new keys a
// look there. Its size is fixed: past some ten million keys it fades, and leaves
// the work to Pebble's own filters. A key sets three bits in one word.
type filter [filterWords]atomic.Uint64

func (f *filter) locate(hash uint64) (*atomic.Uint64, uint64) {
	return &f[hash%filterWords], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
}

func (f *filter) add(hash uint64) {
	word, bits := f.locate(hash)
	word.Or(bits)
}

// filters keeps the filter up to date. It is not stored: a scan in the background
// builds it at the start, and again when many of its keys have been deleted.
type filters struct {
	current atomic.Pointer[filter] // nil until the first is built
	closing atomic.Bool
	builder sync.WaitGroup

	mu          sync.Mutex
	next        *filter // being built
	keys, stale int
}

// keyChange is what one checkpoint did to the set of keys in Pebble.
type keyChange struct {
	added   []uint64 // hashes
	deleted int
}

func (f *filters) mayHave(hash uint64) bool {
	current := f.current.Load()
	if current == nil {
		return true
	}
	word, bits := current.locate(hash)
	return word.Load()&bits == bits
}

// updateFilter is called after an ingest, and before the added keys leave the cache.
func (c *coldTables) updateFilter(change keyChange) {
	c.mu.Lock()
	for _, f := range []*filter{c.current.Load(), c.next} {
		if f != nil {
			for _, hash := range change.added {
				f.add(hash)
			}
		}
	}
	c.keys += len(change.added)
	c.stale += change.deleted
	due := c.stale > max(staleKeys, c.keys/2)
	c.mu.Unlock()
	if due {
		c.rebuildFilter()
	}
}

func (c *coldTables) rebuildFilter() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next != nil {
		return
	}
	f := new(filter)
	c.next, c.keys, c.stale = f, 0, 0
	c.builder.Go(func() {
		keys, err := c.fill(f)
		c.check(err)
		c.mu.Lock()
		defer c.mu.Unlock()
		if err == nil && !c.closing.Load() {
			c.current.Store(f)
		}
		c.next, c.keys = nil, c.keys+keys
	})
}

func (c *coldTables) fill(f *filter) (keys int, err error) {
	it, err := c.db.NewIter(&pebble.IterOptions{UpperBound: markerKey})
	if err != nil {
		return 0, err
	}
	for ok := it.First(); ok && !c.closing.Load(); ok = it.Next() {
		f.add(hashKey(splitColdKey(it.Key())))
		keys++
	}
	return keys, it.Close()
}
