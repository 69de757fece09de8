package monitor

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTreesAgreeWithPlainSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, limit := range []int{1, 5, bandSize - 1, bandSize, bandSize + 1, 4 * bandSize, 5000} {
		f, trees, sets := newForest(limit), []tree{emptyTree}, []set{make(set, blocksFor(limit))}
		for range 500 {
			var parts []tree
			var members []int
			want, got := make(set, blocksFor(limit)), make(set, blocksFor(limit))
			for range random.IntN(7) {
				i := random.IntN(len(trees))
				parts = append(parts, trees[i])
				want.include(sets[i])
			}
			for i := range random.IntN(3) {
				members = append(members, random.IntN(limit))
				want.add(members[i])
			}
			made := f.union(parts, members)
			if f.spell(got, made); !slices.Equal(got, want) {
				t.Fatalf("the union is %x, not %x", got, want)
			}
			for i, other := range trees {
				if f.within(other, made) != sets[i].within(want) || (other == made) != slices.Equal(sets[i], want) {
					t.Fatalf("%x and %x compare differently as trees", sets[i], want)
				}
			}
			trees, sets = append(trees, made), append(sets, want)
		}
	}
}
