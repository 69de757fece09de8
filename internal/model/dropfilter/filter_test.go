package dropfilter

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
)

func keys(format string, from, to int) (list []string) {
	for n := from; n < to; n++ {
		list = append(list, fmt.Sprintf(format, n))
	}
	return list
}

func claimed(f Filter, list []string) (n int) {
	for _, key := range list {
		if f.Has("parcel", key) {
			n++
		}
	}
	return n
}

func TestSharedTakesKeysFromManyGoroutines(t *testing.T) {
	const writers, each = 4, 5000
	var shared Shared
	var wg sync.WaitGroup
	for i := range writers {
		wg.Go(func() {
			for _, key := range keys("P%d", i*each, (i+1)*each) {
				shared.Add(new(MarkOf("parcel", key)))
			}
		})
	}
	wg.Wait()
	if !bytes.Equal(shared.Filter(), Of("parcel", keys("P%d", 0, writers*each)...)) {
		t.Fatal("the filters differ")
	}
	if !shared.Has(new(MarkOf("parcel", "P7"))) || shared.Has(new(MarkOf("parcel", "P70000"))) {
		t.Error("the shared filter is wrong about a key")
	}
}

func TestUnionOfAnyFormsKeepsEveryKey(t *testing.T) {
	lists := [][]string{{"", "a"}, keys("P%d", 0, 3000), keys("P%d", 2000, 120_000), keys("P%d", 120_000, 320_000)}
	var filters []Filter
	for _, list := range lists {
		filters = append(filters, Of("parcel", list...))
	}
	if !filters[2].sparse() || len(filters[3]) != Size {
		t.Fatal("the test needs a large sparse filter and a dense one")
	}
	for i := range filters {
		for j := range filters[:i+1] {
			u := Union(filters[i], filters[j])
			if !u.Valid() || claimed(u, lists[i]) != len(lists[i]) || claimed(u, lists[j]) != len(lists[j]) {
				t.Errorf("the union of filters %d and %d lacks keys", i, j)
			}
		}
	}
}

func TestLargeFloodSparesOtherKeys(t *testing.T) {
	f := Of("parcel", keys("P%07d", 0, 1_000_000)...)
	for _, others := range [][]string{keys("Q%07d", 0, 10_000), keys("P%06d", 0, 10_000), keys("P%07d", 1_000_000, 1_010_000)} {
		if n := claimed(f, others); n > 0 {
			t.Errorf("%d keys like %s are claimed", n, others[0])
		}
	}
	var dropped []string
	for n := range 1_000_000 {
		dropped = append(dropped, fmt.Sprintf("%08d", 97*n))
	}
	if n := claimed(Of("parcel", dropped...), keys("%08d", 0, 97_000)) - 1000; n > 96_000/400 {
		t.Errorf("%d of 96,000 keys of the same shape are claimed", n)
	}
}

func TestFirstReleasesFilter(t *testing.T) {
	f := make(Filter, FirstSize)
	for _, bit := range []uint32{1120538, 1546589, 1558131, 1614251} { // as that release's clients set them for parcel P1
		f[bit/8] |= 1 << (bit % 8)
	}
	if f = Union(f, make(Filter, FirstSize)); !f.Valid() || !f.Has("parcel", "P1") || f.Has("parcel", "P2") || Compatible(f, Everything) {
		t.Error("the filter is misread")
	}
}

func TestInvalidFilters(t *testing.T) {
	for _, f := range []Filter{nil, {1, 2}, {0, 0, 2, 0, 0, 1}, {0, 0, 1, 0, 0, 1}, make(Filter, Size+1)} {
		if f.Valid() {
			t.Errorf("a filter of %d bytes passes", len(f))
		}
	}
}
