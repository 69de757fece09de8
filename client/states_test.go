package client

import (
	"math/rand/v2"
	"testing"
)

func TestStateMapAgreesWithGosMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	keys := make([]keyHash, 2000)
	for i := range keys {
		keys[i] = keyHash(random.Uint64() | 0b110) // crowded, and near the end of a small part
	}
	states, want := newStateMap(1), map[keyHash]uint64{}
	for range 200_000 {
		key := keys[random.IntN(len(keys))]
		if want[key] > 0 && random.IntN(2) == 0 {
			if got := states.find(key).seq; got != want[key] {
				t.Fatalf("found %d for %x, want %d", got, key, want[key])
			}
			states.remove(key)
			delete(want, key)
			continue
		}
		k := states.add(key)
		k.seq++
		if want[key]++; k.seq != want[key] {
			t.Fatalf("counted %d for %x, want %d", k.seq, key, want[key])
		}
	}
}
