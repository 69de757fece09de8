package monitor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"rove.example/rove/internal/model/event"
)

// tangle makes a history whose edges reach back a little, or a long way, or to a few busy events.
func (g *generator) tangle(n int) []event.Event {
	edges, reach, busy := 1+g.IntN(4), g.oneOfInts(4, 40, n), g.oneOfInts(1, 1, 20)
	events := linked(func(i, _ int, _ *rand.Rand) (links []int) {
		for range g.IntN(edges + 1) {
			links = append(links, (i-1-g.IntN(reach)+busy)/busy*busy-busy)
		}
		return links
	})(size{n, g.oneOfInts(10, 100, n/2)}, "a")
	types, flaws := [][]string{{"a", "b", "c"}, {"a", "a", "b", "c", "other", "other", "other"}}[g.IntN(2)], g.IntN(2)*5
	for i, e := range events {
		events[i] = newEvent(e.Source, int(e.Seq), g.oneOf(types...), g.attrs(flaws), e.After...)
	}
	return events
}

// Brute force is too slow for histories in which a walk has far to go.
func TestWalksAgreeWithTables(t *testing.T) {
	t.Parallel()
	walked := 0
	for seed := range *seeds / 10 {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 6))}
		g.values = g.oneOfInts(3, 100)
		rule := g.oneOf(g.rule(2), g.rule(2), "when: c; require: a -> not b -> c -> not a", "when: c; forbid: a || b")
		r := compile(t, rule)
		walks, tables := load(t, r, nil), load(t, r, nil)
		for _, e := range g.tangle(g.oneOfInts(400, 400, 1200)) {
			walks.history.walk.allowed, tables.history.walk.allowed = math.MaxInt32, math.MinInt32
			walks.Fold(&e, 0, timeout)
			tables.Fold(&e, 0, timeout)
			if got, want := walks.Verdicts(), tables.Verdicts(); !slices.Equal(got, want) {
				t.Fatalf("seed %d: %s\ngot  %v\nwant %v", seed, rule, got, want)
			}
		}
		if !slices.Equal(stateOf(walks), stateOf(tables)) {
			t.Fatalf("seed %d: %s: the marks differ", seed, rule)
		}
		if walks.history.walk.visited > 0 && tables.history.walk.visited == 0 {
			walked++
		}
	}
	if walked < *seeds/30 {
		t.Errorf("only %d cases took a walk", walked)
	}
}
