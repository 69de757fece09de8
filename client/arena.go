package client

import (
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/prefetch"
)

const (
	// A slab is just under 32 KiB, the largest size that Go allocates cheaply.
	slabItems, slabBytes = 64, 26 << 10
	slabCost             = 32 << 10
	// busyItems is how many unfinished items make slabs worth their memory.
	busyItems = 32
)

// slab is memory for a run of items. It is used again once they are all finished.
type slab struct {
	owner *arena
	users atomic.Int32 // items that are unfinished or may yet be cut, and the arena while it cuts from here
	items [slabItems]item
	bytes [slabBytes]byte
}

var slabs = sync.Pool{New: func() any { return new(slab) }}

// arena cuts a busy client's items from slabs, one after another. The processor
// fetches such memory ahead, whereas Emit has to wait for an item from the pools.
//
// One stalled event keeps its whole slab, so the slabs are limited, and the pools serve past that.
type arena struct {
	busy  atomic.Bool  // a new slab may be started
	spare atomic.Int64 // bytes that further slabs may take

	mu           sync.Mutex
	current      *slab
	items, bytes int // cut from current
}

// newItem returns an item with room for size bytes. It never waits for another caller.
func (a *arena) newItem(size int) *item {
	if size > slabBytes/8 || !a.mu.TryLock() {
		return newItem(size)
	}
	defer a.mu.Unlock()
	if a.items == slabItems || a.bytes+size > slabBytes {
		a.leaveSlab()
	}
	if a.current == nil && !a.startSlab() {
		return newItem(size)
	}
	s := a.current
	it := &s.items[a.items]
	*it = item{slab: s, data: s.bytes[a.bytes : a.bytes : a.bytes+size]}
	a.items, a.bytes = a.items+1, a.bytes+size
	prefetch.Next(s.items[:a.items])
	prefetch.Slice(s.bytes[a.bytes:])
	return it
}

// rest lets go of the current slab, so that an idle client keeps none.
func (a *arena) rest() {
	a.busy.Store(false)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leaveSlab()
}

func (a *arena) startSlab() bool {
	if !a.busy.Load() || a.spare.Load() < slabCost {
		return false
	}
	a.spare.Add(-slabCost)
	a.current = slabs.Get().(*slab)
	a.current.owner = a
	a.current.users.Store(slabItems + 1)
	return true
}

func (a *arena) leaveSlab() {
	if a.current != nil {
		a.current.release(slabItems + 1 - a.items)
		a.current, a.items, a.bytes = nil, 0, 0
	}
}

// release ends so many uses.
func (s *slab) release(uses int) {
	if s.users.Add(-int32(uses)) == 0 {
		s.owner.spare.Add(slabCost)
		s.owner = nil
		slabs.Put(s)
	}
}
