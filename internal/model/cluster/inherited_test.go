package cluster

import (
	"slices"
	"testing"
	"time"
)

// Package compat has the sparse filters that the releases stored.
func TestTheFirstReleasesFilter(t *testing.T) {
	f := make([]byte, 256<<10)
	for _, bit := range []uint32{1120538, 1546589, 1558131, 1614251} { // as that release's clients set them for parcel P1
		f[bit/8] |= 1 << (bit % 8)
	}
	v := View{Drops: []StoredDrops{{Filter: f}, {Entity: "flooded", Filter: []byte{0xff}}}}
	if !v.Suspects("parcel", "P1") || v.Suspects("parcel", "P2") || !v.Suspects("flooded", "any") {
		t.Error("a filter is misread")
	}
}

// The first two releases stored no Wait.
func TestAStoredFilterLastsForTheLongerWait(t *testing.T) {
	v := View{Drops: []StoredDrops{{ID: 1, Latest: time.Hour}, {ID: 2, Latest: time.Hour, Wait: 5 * time.Hour}}}
	v.Timeouts.RetainIdle = time.Hour
	for _, c := range []struct {
		wait, now time.Duration
		want      []uint64
	}{{2, 4, nil}, {2, 5, []uint64{1}}, {2, 8, []uint64{1, 2}}, {0, 100, nil}} {
		if got := v.OutlivedDrops(func(string) time.Duration { return c.wait * time.Hour }, c.now*time.Hour); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
