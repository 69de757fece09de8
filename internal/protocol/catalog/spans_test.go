package catalog

import (
	"slices"
	"testing"
	"time"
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

// A month of hourly walks, over spans that all keep a verdict of a monitor that never ends.
func TestWalksOverSpansBarelyGrowWithAgeAndStillReturnToOldOnes(t *testing.T) {
	const hours, spansAnHour = 720, 10
	lastSeen, looks := map[uint64]uint64{}, 0
	for hour := uint64(1); hour <= hours; hour++ {
		walk := spanWalk{at: time.Duration(hour) * time.Hour, purged: hour * spansAnHour * blockBatches, sampled: true}
		for last := uint64(blockBatches); last <= walk.purged; last += blockBatches {
			if walk.takes(span{last, last}, time.Hour) {
				lastSeen[last], looks = hour, looks+1
			}
		}
	}
	if each := looks / (hours * spansAnHour); each > 10 {
		t.Errorf("a span was read %d times", each)
	}
	const firstDay = 24 * spansAnHour
	revisited := 0
	for i := range uint64(firstDay) {
		if lastSeen[(i+1)*blockBatches] > 48 {
			revisited++
		}
	}
	if revisited < firstDay*9/10 {
		t.Errorf("only %d of the first day's %d spans were read after the second", revisited, firstDay)
	}
}
