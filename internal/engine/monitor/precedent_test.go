package monitor

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/oracle"
)

// sparseRules have marks that let through many candidates which lead to no match.
var sparseRules = []string{
	"when: t; require: a || b[attrs.ok]", "when: t; require: a as x, b as y; where: x.n == y.n",
	"when: t; forbid: a as x -> not c, b as y; where: x.n == y.n + 1", "when: t; require: a as x || b as y; where: x.n > y.n",
	"when: t; require: a -> not b -> c -> not a", "when: t; require: a as x, b as y; where: (x.n == y.n || x.ok && x.n < 0)",
	"when: a; require: b as x, a as y; where: x.n == y.n",
}

// sparseHistory makes a few lines of events that seldom meet.
func (g *generator) sparseHistory() []event.Event {
	lines, crossings, flaws := 1+g.IntN(6), g.IntN(3)*g.IntN(4), g.IntN(3)
	g.values = g.oneOfInts(2, 60, 200)
	events := linked(func(i, _ int, _ *rand.Rand) []int {
		if g.chance(crossings) {
			return []int{i - lines, i - 1 - g.IntN(40)}
		}
		return []int{i - lines}
	})(size{120 + g.IntN(180), lines * (1 + g.IntN(5))}, "a")
	for i, e := range events {
		events[i] = newEvent(e.Source, int(e.Seq), g.oneOf("a", "a", "b", "b", "c", "t"), g.attrs(flaws), e.After...)
	}
	if g.chance(50) {
		g.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	}
	return events
}

func TestSparseHistoriesEqualBruteForce(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 75 {
		events := (&generator{Rand: rand.New(rand.NewPCG(uint64(seed), 3))}).sparseHistory()
		truth, err := oracle.Evaluate(document(sparseRules...), events)
		if err != nil {
			t.Fatal(err)
		}
		m := load(t, compile(t, sparseRules...), nil)
		foldAll(m, events)
		if got := outcomes(m.Verdicts()); !slices.Equal(got, outcomes(truth)) {
			t.Fatalf("seed %d\ngot  %q\nwant %q", seed, got, outcomes(truth))
		}
	}
}

// A monitor that has just been loaded has no precedents.
func TestPrecedentsChangeNoVerdict(t *testing.T) {
	t.Parallel()
	r := compile(t, sparseRules...)
	for seed := range *seeds / 4 {
		resident, loaded := load(t, r, nil), load(t, r, nil)
		for _, e := range (&generator{Rand: rand.New(rand.NewPCG(uint64(seed), 4))}).sparseHistory() {
			if err := loaded.Load(r, "k", stateOf(resident)); err != nil {
				t.Fatal(err)
			}
			resident.Fold(&e, 0, timeout)
			loaded.Fold(&e, 0, timeout)
			if got, want := outcomes(resident.Verdicts()), outcomes(loaded.Verdicts()); !slices.Equal(got, want) {
				t.Fatalf("seed %d\ngot  %v\nwant %v", seed, got, want)
			}
		}
	}
}
