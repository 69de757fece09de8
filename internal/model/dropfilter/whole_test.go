package dropfilter

import (
	"slices"
	"testing"
)

func TestUnionOfAnyWholesKeepsEveryKey(t *testing.T) {
	lists := [][]string{{"", "a"}, keys("P%d", 0, 3000), keys("P%d", 2000, 120_000), keys("P%d", 120_000, 240_000)}
	var union Whole
	for i, list := range lists {
		union = WholeOf("parcel", list...).Union(union)
		if !union.Valid() || slices.ContainsFunc(slices.Concat(lists[:i+1]...), func(key string) bool { return !union.Has("parcel", key) }) {
			t.Errorf("the union of %d filters lacks keys", i+1)
		}
	}
	if len(union) != WholeSize || union.Has("parcel", "Q1") {
		t.Errorf("the union of %d bytes is not dense, or claims a key of another shape", len(union))
	}
}

func TestFirstReleasesFilter(t *testing.T) {
	f := make(Whole, FirstSize)
	for _, bit := range []uint32{1120538, 1546589, 1558131, 1614251} { // as that release's clients set them for parcel P1
		f[bit/8] |= 1 << (bit % 8)
	}
	if f = f.Union(nil).Union(make(Whole, FirstSize)); !f.Valid() || !f.Has("parcel", "P1") || f.Has("parcel", "P2") {
		t.Error("the filter is misread")
	}
}

func TestInvalidWholes(t *testing.T) {
	for _, f := range []Whole{nil, {1, 2}, {0, 0, 2, 0, 0, 1}, {0, 0, 1, 0, 0, 1}, make(Whole, WholeSize+1)} {
		if f.Valid() {
			t.Errorf("a filter of %d bytes passes", len(f))
		}
	}
}
