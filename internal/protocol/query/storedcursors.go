package query

import (
	"math/bits"

	"rove.example/rove/internal/base/codec"
)

// skipUnused passes what cursors of formats 3 and 4 have between their histories and their places.
func skipUnused(r *codec.Reader, format byte, shards int) {
	if format < 3 {
		return
	}
	skip := func(numbers int) {
		for range numbers {
			r.Uint()
		}
	}
	ballots := r.Count()
	skip(2 * ballots)
	if format == 4 && ballots > 0 {
		skip(3 * r.Count())
	}
	r.Take((shards*bits.Len(uint(max(ballots, 1)-1)) + 7) / 8)
	for lists := 2; format == 4 && lists > 0; lists-- {
		pairs := 0
		for range r.Count() {
			if skip(2); r.Below(pairs+1) == pairs {
				pairs++
				skip(3)
			}
		}
	}
}
