package client

import (
	"bytes"
	"testing"
)

func TestStalledItemsKeepTheirDataAndBoundedMemory(t *testing.T) {
	const spare, size, count, every = 4 * slabCost, 600, 20_000, 100
	a := arena{limit: 8 * spare}
	fill := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, size) }
	stalled, kept := map[int]*item{}, map[*slab]bool{}
	for n := range count {
		it := a.newItem(size)
		if it.data = append(it.data, fill(n)...); n%every == 0 {
			stalled[n] = it
		} else {
			a.free(it)
		}
	}
	for n, it := range stalled {
		if it.slab != nil {
			kept[it.slab] = true
		}
		stalled[n] = a.moveOut(it)
	}
	if unused := int64(len(kept)*slabCost) - a.used.Load(); unused <= 0 || unused > spare {
		t.Errorf("%d slabs were kept for %d bytes", len(kept), a.used.Load())
	}
	if a.rest(); a.slabs.Load() != 0 {
		t.Errorf("%d slabs are kept with every item moved out", a.slabs.Load())
	}
	for n, it := range stalled {
		if !bytes.Equal(it.data, fill(n)) {
			t.Errorf("item %d was overwritten", n)
		}
		a.free(it)
	}
	if used := a.used.Load(); used != 0 || a.newItem(size).slab != nil {
		t.Errorf("an idle client took a slab, or has %d bytes in use", used)
	}
}

func TestABacklogOfAnySizeOfItemLiesMostlyInSlabs(t *testing.T) {
	for size := sizeStep; size <= 3<<10; size += sizeStep {
		a := arena{limit: 4 << 20}
		items, inSlabs := 0, 0
		for it := a.newItem(size); it != nil; it = a.newItem(size) {
			if items++; it.slab != nil {
				inSlabs++
			}
		}
		if items != int(a.limit)/(size+itemOverhead) || inSlabs < items*2/3 || a.slabs.Load()*slabCost > a.limit*9/8 {
			t.Errorf("%d of %d items of %d bytes lie in %d slabs", inSlabs, items, size, a.slabs.Load())
		}
	}
}
