// Package hashindex finds numbered items by a hash of their keys.
//
// Unlike a map it holds no keys and no pointers, so a lookup reads one cache
// line, and the garbage collector has nothing to follow.
package hashindex

import (
	"iter"

	"rove.example/rove/internal/base/prefetch"
)

const firstSlots = 256

// Index is a linear-probing table of ids, none of which is 0. The zero Index is empty.
type Index[ID ~uint32] struct {
	slots []uint64 // 32 bits of hash, then an id; 0 is a free slot
	used  int
}

func slotOf[ID ~uint32](hash uint32, id ID) uint64 { return uint64(hash)<<32 | uint64(id) }

// home scales the hash to the table, so growing moves through memory in order.
func (x *Index[ID]) home(hash uint32) int { return int(uint64(hash) * uint64(len(x.slots)) >> 32) }

func (x *Index[ID]) next(i int) int { return (i + 1) & (len(x.slots) - 1) }

// Matches yields the ids that were added with this hash.
func (x *Index[ID]) Matches(hash uint32) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for i := x.home(hash); i < len(x.slots) && x.slots[i] != 0; i = x.next(i) {
			if slot := x.slots[i]; uint32(slot>>32) == hash && !yield(ID(slot)) {
				return
			}
		}
	}
}

// Prefetch fetches the slot where a search for the hash starts.
func (x *Index[ID]) Prefetch(hash uint32) {
	if x.used > 0 {
		prefetch.Value(&x.slots[x.home(hash)])
	}
}

// Guess appends to ids one match for each hash that has any. It first
// fetches all their slots, so that the processor waits for memory once, not for each.
func (x *Index[ID]) Guess(ids []ID, hashes []uint32) []ID {
	for _, hash := range hashes {
		x.Prefetch(hash)
	}
	for _, hash := range hashes {
		for id := range x.Matches(hash) {
			ids = append(ids, id)
			break
		}
	}
	return ids
}

// Add adds an id that is not in the index.
func (x *Index[ID]) Add(hash uint32, id ID) {
	x.used++
	if x.used*4 > len(x.slots)*3 {
		old := x.slots
		x.slots = make([]uint64, max(firstSlots, 2*len(old)))
		for _, slot := range old {
			if slot != 0 {
				x.place(slot)
			}
		}
	}
	x.place(slotOf(hash, id))
}

func (x *Index[ID]) place(slot uint64) {
	i := x.home(uint32(slot >> 32))
	for x.slots[i] != 0 {
		i = x.next(i)
	}
	x.slots[i] = slot
}

// Remove removes an id that was added with this hash, and moves back the slots that had probed past it.
func (x *Index[ID]) Remove(hash uint32, id ID) {
	hole := x.home(hash)
	for x.slots[hole] != slotOf(hash, id) {
		hole = x.next(hole)
	}
	mask := len(x.slots) - 1
	for i := x.next(hole); x.slots[i] != 0; i = x.next(i) {
		if (i-x.home(uint32(x.slots[i]>>32)))&mask >= (i-hole)&mask {
			x.slots[hole], hole = x.slots[i], i
		}
	}
	x.slots[hole] = 0
	x.used--
}
