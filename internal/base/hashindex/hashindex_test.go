package hashindex

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMatchesFollowAddsAndRemoves(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var x Index[uint32]
	model := map[uint32][]uint32{}
	for id := uint32(1); id < 20_000; id++ {
		hash := ^(r.Uint32N(300) << 23) // few hashes, so that probes are long and wrap round the end
		if ids := model[hash]; len(ids) > 0 && r.IntN(5) < 2 {
			x.Remove(hash, ids[0])
			model[hash] = ids[1:]
		} else {
			x.Add(hash, id)
			model[hash] = append(ids, id)
		}
		if got := slices.Sorted(x.Matches(hash)); !slices.Equal(got, model[hash]) {
			t.Fatalf("step %d: matches %v, want %v", id, got, model[hash])
		}
		if guess := x.Guess(nil, []uint32{hash}); len(guess) != min(1, len(model[hash])) {
			t.Fatalf("step %d: guessed %v among %v", id, guess, model[hash])
		}
	}
}
