package bitset

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTreesAgreeWithPlainSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, limit := range []int{1, 5, BandSize - 1, BandSize, BandSize + 1, 4 * BandSize, 5000} {
		f, trees, sets := NewForest(limit), []Tree{EmptyTree}, []Set{make(Set, BlocksFor(limit))}
		for range 500 {
			var parts []Tree
			var members []int
			want, got := make(Set, BlocksFor(limit)), make(Set, BlocksFor(limit))
			for range random.IntN(7) {
				i := random.IntN(len(trees))
				parts = append(parts, trees[i])
				want.Include(sets[i])
			}
			for i := range random.IntN(3) {
				members = append(members, random.IntN(limit))
				want.Add(members[i])
			}
			made := f.Union(parts, members)
			if f.Spell(got, made); !slices.Equal(got, want) {
				t.Fatalf("the union is %x, not %x", got, want)
			}
			for i, other := range trees {
				if f.Within(other, made) != sets[i].Within(want) || (other == made) != slices.Equal(sets[i], want) {
					t.Fatalf("%x and %x compare differently as trees", sets[i], want)
				}
			}
			trees, sets = append(trees, made), append(sets, want)
		}
	}
}
