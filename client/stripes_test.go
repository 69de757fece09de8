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
			p := stripes.next("", hash, nil, 0)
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

// Answers come in batches, and each evicts many keys.
func TestNewKeysTakeTheStatesOfEvictedOnes(t *testing.T) {
	stripes, batch, key := newKeyStripes("p", stripeKeys), make([]*keyState, 100), keyHash(0)
	round := func() {
		for i := range batch {
			key++
			batch[i] = stripes.next("", key, nil, 0).state
		}
		for _, state := range batch {
			stripes.release(state)
		}
	}
	for range 100 {
		round()
	}
	if mean := testing.AllocsPerRun(100, round); mean > 1 {
		t.Errorf("%d new keys allocate %v times", len(batch), mean)
	}
}
