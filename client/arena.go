package client

import (
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/event"
)

const (
	// slabCost is the memory of a slab of any shape.
	slabCost = 32 << 10
	// busyBytes is how much must be in use before slabs are worth their memory.
	busyBytes = 16 << 10
	// maxSpareSlabs bounds the unused slabs of each shape in a process.
	maxSpareSlabs = 32
	// maxItemBytes leaves the largest event room for a generous guess at its size.
	maxItemBytes = 8 * event.MaxBytes
)

// slabShapes divide a slab between items and their data, so that items of up to the given size fill most of it.
var slabShapes = [...]slabShape{newSlabShape(0, 128, 200, 16<<10), newSlabShape(1, 384, 100, 24<<10), newSlabShape(2, 3<<10, 56, 26<<10)}

type slabShape struct {
	size  int
	spare *spares[slab] // for all clients
}

func newSlabShape(shape, size, items, bytes int) slabShape {
	spare := newSpares[slab](maxSpareSlabs)
	spare.fresh = func() *slab { return &slab{shape: shape, items: make([]item, items), bytes: make([]byte, bytes)} }
	return slabShape{size, spare}
}

// slab is memory for a run of items. It is used again once they are all finished.
type slab struct {
	users atomic.Int32 // items that are unfinished or may yet be cut, and the arena while it cuts from here
	shape int
	items []item
	bytes []byte
}

// arena gives out items up to a limit in bytes. While many are in use it cuts them from slabs, one after another:
// a backlog then costs Emit few allocations, each of which could make it assist the garbage collector.
//
// One stalled item keeps its whole slab. So the pools serve while the slabs have more than an eighth of the limit unused.
type arena struct {
	used  atomic.Int64 // by the items that are not freed
	slabs atomic.Int64 // how many those keep

	mu           sync.Mutex
	current      *slab
	items, bytes int // cut from current
	limit        int64
}

// newItem returns an item with room for size bytes, or nil if that would pass the limit, or maxItemBytes.
// It never waits for another caller.
func (a *arena) newItem(size int) *item {
	if size > maxItemBytes {
		return nil
	}
	size = stepsFor(size) * sizeStep
	cost := int64(itemOverhead + size)
	for {
		used := a.used.Load()
		if used+cost > a.limit {
			return nil
		}
		if a.used.CompareAndSwap(used, used+cost) {
			break
		}
	}
	it := a.cut(size)
	if it == nil {
		it = pooledItem(size)
	}
	it.steps = uint16(size / sizeStep)
	return it
}

// cut returns nil if no slab is at hand.
func (a *arena) cut(size int) *item {
	if size > slabShapes[len(slabShapes)-1].size || !a.mu.TryLock() {
		return nil
	}
	defer a.mu.Unlock()
	if s := a.current; s != nil && (a.items == len(s.items) || a.bytes+size > len(s.bytes)) {
		a.leaveSlab()
	}
	if a.current == nil && !a.startSlab(size) {
		return nil
	}
	s := a.current
	it := &s.items[a.items]
	*it = item{slab: s, data: s.bytes[a.bytes : a.bytes : a.bytes+size]}
	a.items, a.bytes = a.items+1, a.bytes+size
	return it
}

// free ends the use of an item.
func (a *arena) free(it *item) {
	a.used.Add(-int64(itemOverhead + sizeStep*int(it.steps)))
	if it.slab != nil {
		a.release(it.slab, 1)
	} else {
		it.recycle()
	}
}

// moveOut returns a stalled item, which is in no queue, in memory that keeps no slab.
func (a *arena) moveOut(it *item) *item {
	if it.slab == nil {
		return it
	}
	moved := pooledItem(max(sizeStep*int(it.steps), len(it.data)))
	room := moved.data[:len(it.data)]
	copy(room, it.data)
	*moved = *it
	moved.slab, moved.data = nil, room
	a.release(it.slab, 1)
	return moved
}

// rest lets go of the current slab, so that an idle client keeps none.
func (a *arena) rest() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leaveSlab()
}

func (a *arena) startSlab(size int) bool {
	if used := a.used.Load(); used < busyBytes || (a.slabs.Load()+1)*slabCost > used+a.limit/8 {
		return false
	}
	shape := 0
	for size > slabShapes[shape].size {
		shape++
	}
	s := slabShapes[shape].spare.get()
	s.users.Store(int32(len(s.items) + 1))
	a.slabs.Add(1)
	a.current = s
	return true
}

func (a *arena) leaveSlab() {
	if s := a.current; s != nil {
		a.release(s, len(s.items)+1-a.items)
		a.current, a.items, a.bytes = nil, 0, 0
	}
}

// release ends so many uses of a slab.
func (a *arena) release(s *slab, uses int) {
	if s.users.Add(-int32(uses)) == 0 {
		a.slabs.Add(-1)
		slabShapes[s.shape].spare.give(s)
	}
}
