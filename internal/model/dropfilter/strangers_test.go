package dropfilter_test

import (
	"strconv"
	"testing"

	"rove.example/rove/internal/model/dropfilter"
)

// The manual says one in 500.
func TestAFullFilterClaimsFewStrangers(t *testing.T) {
	const dropped, strangers = 1_000_000, 100_000
	var filter dropfilter.Shared
	markOf := func(i int) *dropfilter.Mark { return new(dropfilter.MarkOf("parcel", strconv.Itoa(i))) }
	for i := range dropped {
		filter.Add(markOf(2 * i))
	}
	for i := range dropped {
		if !filter.Has(markOf(2 * i)) {
			t.Fatalf("key %d is missed", 2*i)
		}
	}
	claimed := 0
	for i := range strangers {
		if filter.Has(markOf(2*i + 1)) {
			claimed++
		}
	}
	if claimed > strangers/450 {
		t.Errorf("%d of %d keys are claimed, though they had no drop", claimed, strangers)
	}
}
