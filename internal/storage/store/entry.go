package store

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
)

const (
	chunkEntries = 1024
	// entryBytes is an entry's own memory and its share of the index and its table's list.
	entryBytes = 56
)

// entryID is an entry's place in a slab. 0 is no entry.
type entryID uint32

// entry is one cached key, in half a cache line.
//
// While the cache is frozen a checkpoint reads it and its cell from another
// goroutine, and only late may be written.
type entry struct {
	cell
	hash    uint32
	written uint32 // the cache's clock at the last write
	late    uint32 // if not 0, the current cell is cache.late[late-1]
	clean   bool   // the cold tables have this value
	usage   usage

	spaceHigh uint8
}

func (e *entry) space() disk.Space { return disk.Space(e.spaceHigh)<<16 | disk.Space(e.spaceLow) }

// usage is what an entry's writes have said of its future.
type usage uint8

const (
	active  usage = iota
	retired       // it will probably not be used again
	revived       // it was used after it had retired or left the cache, so such hints no longer count
)

// then returns the usage after one more write.
func (u usage) then(hint usage) usage {
	if u == active {
		return hint
	}
	return revived
}

func (c *cell) deleted() bool { return c.length == c.keyLen }

// slab holds entries at fixed places, in few allocations.
type slab struct {
	chunks [][]entry // not arrays, whose check for nil would read another cache line
	pages  []page
}

func (s *slab) at(id entryID) *entry { return &s.chunks[id/chunkEntries][id%chunkEntries] }

func (s *slab) contents(c *cell) []byte { return s.pages[c.page].bytes[c.offset:][:c.length:c.length] }

// prefetch fetches some entries, and then their keys and values.
func (s *slab) prefetch(ids []entryID) {
	for _, id := range ids {
		prefetch.Value(s.at(id))
	}
	for _, id := range ids {
		prefetch.Slice(s.contents(&s.at(id).cell))
	}
}

// prefetched yields the ids, and prefetches them some at a time.
func (s *slab) prefetched(ids iter.Seq[entryID]) iter.Seq[entryID] {
	return func(yield func(entryID) bool) {
		some := make([]entryID, 0, 32)
		yieldSome := func() bool {
			s.prefetch(some)
			stopped := slices.ContainsFunc(some, func(id entryID) bool { return !yield(id) })
			some = some[:0]
			return !stopped
		}
		for id := range ids {
			some = append(some, id)
			if len(some) == cap(some) && !yieldSome() {
				return
			}
		}
		yieldSome()
	}
}

// key is valid until the entry changes.
func (s *slab) key(id entryID) string {
	c := &s.at(id).cell
	return codec.View(s.contents(c)[:c.keyLen])
}

// value is nil if the key is deleted.
func (s *slab) value(c *cell) []byte {
	if c.deleted() {
		return nil
	}
	return s.contents(c)[c.keyLen:]
}

func (s *slab) room(c *cell) int { return s.pages[c.page].size }

// size is the memory that an entry takes.
func (s *slab) size(id entryID) int { return entryBytes + s.room(&s.at(id).cell) }

// bitset is a set of small numbers.
type bitset[T ~int | ~uint32] []uint64

func (b bitset[T]) add(n T)      { b[n/64] |= 1 << (n % 64) }
func (b bitset[T]) remove(n T)   { b[n/64] &^= 1 << (n % 64) }
func (b bitset[T]) has(n T) bool { return b[n/64]&(1<<(n%64)) != 0 }

// firstAbsent looks from a word on, and needs to find one.
func (b bitset[T]) firstAbsent(word int) T {
	for ^b[word] == 0 {
		word++
	}
	return T(word*64 + bits.TrailingZeros64(^b[word]))
}

func (b bitset[T]) all() iter.Seq[T] {
	return func(yield func(T) bool) {
		for i, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(T(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// hashSeed differs for each process, so senders can't choose keys that collide.
var hashSeed = maphash.MakeSeed()

func hashKey(space disk.Space, key string) uint64 {
	return maphash.String(hashSeed, key) ^ uint64(space)*0x9e3779b97f4a7c15
}
