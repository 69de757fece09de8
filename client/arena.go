package client

import (
	"sync/atomic"

	"rove.example/rove/internal/model/event"
)

const (
	// maxItemBytes leaves the largest event room for a generous guess at its size.
	maxItemBytes = 8 * event.MaxBytes
	// spareItemBytes bounds the unused items of each size in a process.
	spareItemBytes = 256 << 10
)

// spareItems holds items by their size in steps, for all clients. A size that nobody uses has none.
var spareItems = func() (all [64]*spares[item]) {
	for steps := range all {
		all[steps] = newSpares[item](spareItemBytes / costOf(steps))
		all[steps].fresh = func() *item { return freshItem(steps) }
	}
	return all
}()

func freshItem(steps int) *item {
	return &item{data: make([]byte, 0, steps*sizeStep), steps: uint16(steps)}
}

func costOf(steps int) int { return itemOverhead + steps*sizeStep }

// arena gives out items up to a limit in bytes.
type arena struct {
	used  atomic.Int64 // by the items that are not freed
	limit int64
}

// newItem returns an item with room for size bytes, or nil if that would pass the limit, or maxItemBytes.
// It never waits for another caller.
func (a *arena) newItem(size int) *item {
	if size > maxItemBytes {
		return nil
	}
	steps := (size + sizeStep - 1) / sizeStep
	for {
		used := a.used.Load()
		if used+int64(costOf(steps)) > a.limit {
			return nil
		}
		if a.used.CompareAndSwap(used, used+int64(costOf(steps))) {
			break
		}
	}
	if steps < len(spareItems) {
		return spareItems[steps].get()
	}
	return freshItem(steps)
}

// free ends the use of an item.
func (a *arena) free(it *item) {
	a.used.Add(-int64(costOf(int(it.steps))))
	if int(it.steps) < len(spareItems) {
		*it = item{data: it.data[:0], steps: it.steps}
		spareItems[it.steps].give(it)
	}
}
