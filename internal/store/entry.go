package store

import (
	"hash/maphash"
	"iter"
	"math/bits"

	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/disk"
)

const (
	chunkEntries = 512
	inlineKey    = 24
	// entryBytes is an entry's own memory and its share of the index and its table's list.
	entryBytes = 80
)

// entryID is an entry's place in a slab. 0 is no entry.
type entryID uint32

// entry is one cached key, in one cache line.
//
// While the cache is frozen a checkpoint reads it from another goroutine, and
// only late may be written.
type entry struct {
	value   []byte // nil if the key is deleted
	hash    uint32
	written uint32 // the cache's clock at the last write
	late    uint32 // if not 0, the current value is cache.late[late-1]
	space   disk.Space
	keyLen  uint8 // past inlineKey, the key is in the chunk's long
	clean   bool  // Pebble has this value
	key     [inlineKey]byte
}

type chunk struct {
	entries *[chunkEntries]entry
	long    *[chunkEntries]string // made on first use
}

// slab holds entries at fixed places, in few allocations.
type slab []chunk

func (s slab) at(id entryID) *entry { return &s[id/chunkEntries].entries[id%chunkEntries] }

// key is valid until the entry is freed.
func (s slab) key(id entryID) string {
	if e := s.at(id); e.keyLen <= inlineKey {
		return codec.View(e.key[:e.keyLen])
	}
	return s[id/chunkEntries].long[id%chunkEntries]
}

// size is the memory that an entry takes.
func (s slab) size(id entryID) int {
	e := s.at(id)
	if e.keyLen > inlineKey {
		return entryBytes + cap(e.value) + 16 + len(s.key(id))
	}
	return entryBytes + cap(e.value)
}

// bitset is a set of entries.
type bitset []uint64

func (b bitset) add(id entryID)      { b[id/64] |= 1 << (id % 64) }
func (b bitset) remove(id entryID)   { b[id/64] &^= 1 << (id % 64) }
func (b bitset) has(id entryID) bool { return b[id/64]&(1<<(id%64)) != 0 }

func (b bitset) all() iter.Seq[entryID] {
	return func(yield func(entryID) bool) {
		for i, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(entryID(i*64 + bits.TrailingZeros64(word))) {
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
