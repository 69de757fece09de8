package client

import (
	"bytes"
	"testing"
)

func TestStalledItemsKeepTheirDataAndBoundedMemory(t *testing.T) {
	const limit, size = 4 * slabCost, 600
	var a arena
	a.busy.Store(true)
	a.spare.Store(limit)
	fill := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, size) }
	stalled, kept := map[int]*item{}, map[*slab]bool{}
	for n := range 2000 {
		it := a.newItem(size)
		if it.data = append(it.data, fill(n)...); n%100 == 0 {
			stalled[n] = it
		} else {
			it.recycle()
		}
	}
	for n, it := range stalled {
		if !bytes.Equal(it.data, fill(n)) {
			t.Errorf("item %d was overwritten", n)
		}
		if it.slab != nil {
			kept[it.slab] = true
		}
		it.recycle()
	}
	if a.rest(); len(kept) != limit/slabCost || a.spare.Load() != limit {
		t.Errorf("%d slabs were kept, and %d bytes are spare at rest", len(kept), a.spare.Load())
	}
	if a.newItem(size).slab != nil {
		t.Error("an idle client took a slab")
	}
}
