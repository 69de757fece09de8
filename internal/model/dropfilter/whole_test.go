package dropfilter

import (
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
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

func TestAWholeOfMillionsOfKeysClaimsFewOthers(t *testing.T) {
	short.Skip(t)
	f, healthy := make(Whole, WholeSize), keys("P%07d", 2_990_000, 3_000_000)
	drop := func(from, to int) error {
		var bits []uint32
		for _, key := range keys("P%07d", from, to) {
			bits = appendBits(bits[:0], "parcel", key, WholeSize)
			for _, bit := range bits {
				f[bit/8] |= 1 << (bit % 8)
			}
		}
		claimed := slices.DeleteFunc(slices.Clone(healthy), func(key string) bool { return !f.Has("parcel", key) })
		if len(claimed) > len(healthy)/100 {
			return fmt.Errorf("it claims %d of %d healthy keys", len(claimed), len(healthy))
		}
		return nil
	}
	if err := drop(2_500_000, 2_990_000); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, drop(0, 2_500_000), "healthy keys")
}
