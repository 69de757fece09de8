package order

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
)

// tangle is a graph whose links reach back a little, or a long way, or to a few busy steps. It has the pasts that following them gives.
type tangle struct {
	*rand.Rand
	Graph
	links, reach, busy, factsIn100 int

	through    []bitset.Set // by step
	pasts      []bitset.Set // by anchor
	selections [2]Selection
}

func (g *tangle) oneOf(choices ...int) int { return choices[g.IntN(len(choices))] }

func newTangle(seed uint64, steps int) *tangle {
	g := &tangle{Rand: rand.New(rand.NewPCG(seed, 6)), through: []bitset.Set{nil}, pasts: []bitset.Set{nil}}
	g.links, g.reach, g.busy, g.factsIn100 = g.oneOf(1, 2, 3, 4, 4, 40), g.oneOf(4, 40, steps), g.oneOf(1, 1, 20), g.oneOf(100, 60)
	g.Reset(new(effort.Meter))
	for i := range g.selections {
		g.selections[i].Reset()
	}
	return g
}

// grow adds a step, and calls ask while that is being judged.
func (g *tangle) grow(ask func()) {
	pick := func() int32 { return int32(max(g.Steps()-1-g.IntN(g.reach), 0) / g.busy * g.busy) }
	own, others := pick(), []int32(nil)
	links := g.IntN(g.links + 1)
	if g.links > spellAfter && g.IntN(10) > 0 { // most begin a flow, and the others join many
		own, links = 0, 0
	}
	past := slices.Clone(g.through[own])
	for range links {
		if p := pick(); p != 0 && p != own {
			others, past = append(others, p), bitset.Union(past, slices.Clone(g.through[p]))
		}
	}
	stored := g.Expect(own, others, true)
	g.pasts[g.Facts()] = slices.Clone(past)
	ask()
	if g.AddStep(); stored.Spelled != nil {
		g.Spell(stored.Spelled)
	} else {
		for _, p := range append([]int32{own}, stored.Steps...) {
			g.AddParent(p)
		}
	}
	if g.IntN(100) < g.factsIn100 {
		past.Add(g.Facts())
		g.AddFact()
		g.pasts = append(g.pasts, nil)
		g.selections[0].Cover(g.IntN(3) == 0)
		g.selections[1].Cover(g.IntN(30) == 0)
	}
	g.through = append(g.through, past)
}

// check compares a random iterator, and the simpler questions, with the pasts.
func (g *tangle) check(t *testing.T) {
	anchors := func() int { return g.oneOf(none, g.Facts(), g.IntN(g.Facts()+1)) }
	among, anchor, apart, limit := &g.selections[0], anchors(), anchors(), g.oneOf(g.Facts(), g.IntN(g.Facts()+1))
	var not *Selection
	var hidden bitset.Set
	if anchor != none && g.IntN(2) == 0 {
		not = &g.selections[1]
		for x := range g.pasts[anchor].Common(not.Facts(), 0) {
			hidden = bitset.Union(hidden, slices.Clone(g.pasts[x]))
		}
		if got := g.Precedes(anchor, among, not); got != hidden.Meets(among.Facts()) {
			t.Fatalf("with %d facts, Precedes says %v in the past of %d", g.Facts(), got, anchor)
		}
	}
	var c Iterator
	c.Open(&g.Graph, among, limit, anchor, not)
	c.NotBefore(apart)
	for f := range among.Facts().Members() {
		if anchor != none && g.Before(f, anchor) != g.pasts[anchor].Has(f) {
			t.Fatalf("with %d facts, Before is wrong about %d and %d", g.Facts(), f, anchor)
		}
		if f < limit && (anchor == none || g.pasts[anchor].Has(f)) && !hidden.Has(f) && (apart == none || !g.pasts[apart].Has(f)) {
			if got := c.Next(); got != f {
				t.Fatalf("with %d facts, an iterator before %d and not %d gives %d, not %d", g.Facts(), anchor, apart, got, f)
			}
		}
	}
	if got := c.Next(); got != none {
		t.Fatalf("with %d facts, an iterator before %d and not %d gives %d after its end", g.Facts(), anchor, apart, got)
	}
}

func TestEveryAnswerIsThatOfFollowingTheLinks(t *testing.T) {
	t.Parallel()
	const seeds = 60
	walked, spelled := 0, 0
	for seed := range uint64(seeds) {
		for _, walksAllowed := range []int{math.MaxInt32, math.MinInt32} {
			steps := []int{60, 400, 1800}[seed%3]
			g := newTangle(seed, steps)
			for range steps {
				g.walk.allowed = walksAllowed
				g.grow(func() { g.check(t) })
			}
			if g.walk.visited > 0 && walksAllowed < 0 {
				t.Fatal("a walk was taken in place of a table")
			}
			walked, spelled = walked+min(g.walk.visited, 1), spelled+min(len(g.words), 1)
		}
	}
	if walked < seeds/3 || spelled == 0 {
		t.Errorf("only %d graphs took a walk, and %d had a spelled past", walked, spelled)
	}
}
