package dropfilter_test

import (
	"fmt"
	"strconv"
	"testing"

	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/verify/known"
)

func TestAFullFilterClaimsNoStranger(t *testing.T) {
	const dropped, strangers = 1_000_000, 100_000
	var filter dropfilter.Shared
	markOf := func(i int) *dropfilter.Mark { return new(dropfilter.MarkOf("parcel", strconv.Itoa(i))) }
	for i := range dropped {
		filter.Add(markOf(2 * i))
	}
	var claimed error
	for i := 0; i < strangers && claimed == nil; i++ {
		if key := 2*i + 1; filter.Has(markOf(key)) {
			claimed = fmt.Errorf("key %d is claimed, though it had no drop", key)
		}
	}
	known.Bug(t, claimed)
}
