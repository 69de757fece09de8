package client

import (
	"strconv"
	"testing"
)

func TestAKeyThatReturnsToItsStripeNeverRepeatsAnID(t *testing.T) {
	const remembered, keys = 3 * stripeKeys, 12 * stripeKeys
	type named struct {
		key int
		ID
	}
	stripes, seen := newKeyStripes("p", remembered), map[named]bool{}
	for round := range 3 {
		for key := range keys {
			hash := hashKey("parcel", strconv.Itoa(key))
			p := stripes.next(hash, nil)
			stripes.release(p.state)
			if seen[named{key, p.ID}] || round > 0 && p.Seq == 1 && !p.resumes {
				t.Fatalf("key %d got %+v in round %d", key, p, round)
			}
			seen[named{key, p.ID}] = true
		}
		if round == 0 && stripes.evicted() != keys-remembered {
			t.Fatalf("%d of %d keys were evicted, with room for %d", stripes.evicted(), keys, remembered)
		}
	}
}
