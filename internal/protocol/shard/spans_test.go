package shard

import (
	"slices"
	"testing"
)

func TestPlacesNameFewBatchesSinglyAndManyAsOneSpan(t *testing.T) {
	const first, step = 1000, 3
	var p places
	var singles []span
	for n := 1; n <= 3*maxSingles; n++ {
		index := uint64(first + step*(n-1))
		p, singles = p.add(index).add(index), append(singles, span{index, index})
		whole, want := span{first, index}, singles
		if n > maxSingles {
			want = []span{whole}
		}
		if got := readSpan(p.encode()); got != whole {
			t.Errorf("%d batches: the span around them is %v, want %v", n, got, whole)
		}
		if got := appendPlaces(nil, p.encode(), first-1); !slices.Equal(got, want) {
			t.Errorf("%d batches: their places are %v, want %v", n, got, want)
		}
		if got := appendPlaces(nil, p.encode(), index-1); !slices.Equal(got, want[len(want)-1:]) {
			t.Errorf("%d batches: the places from the last on are %v, want %v", n, got, want[len(want)-1:])
		}
	}
}
