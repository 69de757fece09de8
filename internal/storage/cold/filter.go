package cold

import (
	"hash/maphash"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/base/disk"
)

const (
	// A filter is built with 11 bits for a key, and again once it has under 8. It passes 2% of absent keys at first, and then 4%.
	builtKeysPerWord, mostKeysPerWord = 6, 8
	// leastFilterWords is a filter's first size: 1 MiB.
	leastFilterWords = 1 << 17
	// boundedFilterWords is the most that the tables with a disk.Hashed get: 16 MiB.
	boundedFilterWords = 1 << 21
	// staleKeys is how many deleted keys may stay in a filter before it is worth rebuilding.
	staleKeys = 1 << 20
	// buildChunk is how many keys a build reads between two rests. Each block that it reads
	// is garbage at once, so at full speed it would keep the collector running.
	buildChunk = 4096
)

// bitmap is a Bloom filter in which a key sets three bits of one word.
type bitmap []atomic.Uint64

func (f bitmap) locate(hash uint64) (*atomic.Uint64, uint64) {
	word, _ := bits.Mul64(bits.RotateLeft64(hash, 32), uint64(len(f)))
	return &f[word], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
}

func (f bitmap) add(hash uint64) {
	word, mask := f.locate(hash)
	word.Or(mask)
}

// filter covers the keys that Pebble has in the tables of one disk.Family, and spares most absent keys a look there.
// It is not stored: a scan in the background builds it at the start, and again when it is full or many of its keys are deleted.
type filter struct {
	current atomic.Pointer[bitmap] // nil until the first is built, and while there are too many keys

	mu          sync.Mutex
	next        bitmap // being built
	keys, stale int    // while one is being built, those since it began
	expected    int    // in the one being built
	outgrown    bool
}

// filters has a filter for each kind of table.
type filters struct {
	filtering  func(disk.Space) disk.Family
	leastWords int
	byKind     [disk.Ordered]filter
	closing    atomic.Bool
	builder    sync.WaitGroup
}

// keyChange is what one checkpoint did to the set of keys in some tables.
type keyChange struct {
	added   []uint64 // hashes
	deleted int
}

// keyChanges has one for each disk.Family.
type keyChanges [disk.Ordered + 1]keyChange

// hashSeed differs for each process, so senders can't choose keys that collide.
var hashSeed = maphash.MakeSeed()

func hashKey(space disk.Space, key string) uint64 {
	return maphash.String(hashSeed, key) ^ uint64(space)*0x9e3779b97f4a7c15
}

// MayHave reports false for most absent keys, and for no others. It does not wait for the disk.
func (f *filters) MayHave(space disk.Space, key string) bool {
	kind := f.filtering(space)
	if kind == disk.Ordered {
		return true
	}
	current := f.byKind[kind].current.Load()
	if current == nil {
		return true
	}
	word, mask := current.locate(hashKey(space, key))
	return word.Load()&mask == mask
}

// beginFilters starts the first builds.
func (c *Tables) beginFilters() { c.updateFilters(&keyChanges{}) }

// updateFilters is called after an ingest, and before the added keys leave the cache.
func (c *Tables) updateFilters(changes *keyChanges) {
	for kind := range disk.Ordered {
		f := &c.byKind[kind]
		f.mu.Lock()
		current := f.current.Load()
		for _, hash := range changes[kind].added {
			if current != nil {
				current.add(hash)
			}
			if f.next != nil {
				f.next.add(hash)
			}
		}
		f.keys += len(changes[kind].added)
		f.stale += changes[kind].deleted
		c.rebuildIfDue(kind)
		f.mu.Unlock()
	}
}

// rebuildIfDue needs the filter's lock.
func (c *Tables) rebuildIfDue(kind disk.Family) {
	f := &c.byKind[kind]
	current := f.current.Load()
	full := !f.outgrown && (current == nil || f.keys > len(*current)*mostKeysPerWord)
	if f.next != nil || c.closing.Load() || !full && f.stale <= max(staleKeys, f.keys/2) {
		return
	}
	words, mostKeys := max(c.leastWords, (f.keys-f.stale)/builtKeysPerWord), math.MaxInt
	if kind == disk.Hashed {
		words, mostKeys = min(words, c.options.Memory/8), c.options.Memory/8*mostKeysPerWord
	}
	next := make(bitmap, words)
	f.next, f.expected, f.keys, f.stale = next, f.keys-f.stale, 0, 0
	c.builder.Go(func() {
		keys, err := c.fill(next, kind, mostKeys)
		c.check(err)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.next, f.expected, f.keys, f.outgrown = nil, 0, f.keys+keys, keys > mostKeys
		switch {
		case err != nil || c.closing.Load():
		case f.outgrown:
			f.current.Store(nil)
		default:
			f.current.Store(&next)
			c.rebuildIfDue(kind)
		}
	})
}

// fill adds the keys of one kind of table, and stops once it has passed mostKeys.
func (c *Tables) fill(f bitmap, kind disk.Family, mostKeys int) (keys int, err error) {
	it, err := c.db.NewIter(nil)
	if err != nil {
		return 0, err
	}
	work := c.pacer.begin()
	for ok := it.First(); ok && keys <= mostKeys && !c.closing.Load(); {
		space, key := splitKey(it.Key())
		if !space.Valid() || c.filtering(space) != kind {
			ok = it.SeekGE(appendKey(nil, c.nextSpace(space, kind), ""))
			continue
		}
		f.add(hashKey(space, key))
		keys++
		if keys%buildChunk == 0 {
			work.rest()
		}
		ok = it.Next()
	}
	return keys, it.Close()
}

// nextSpace returns the first table of a kind that follows another table, or an earlier space if that is far.
func (f *filters) nextSpace(after disk.Space, kind disk.Family) int {
	next := int(after) + 1
	for next%markerSpace != 0 && f.filtering(disk.Space(next)) != kind {
		next++
	}
	return next
}
