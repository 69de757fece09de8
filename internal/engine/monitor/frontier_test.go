package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// The frontier is taken under one set of rules, after an event was dropped or has timed out. The repair is judged under another, with all events.
func TestAFrontierFollowsEveryEventOrSaysThatItMayNot(t *testing.T) {
	t.Parallel()
	decided := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/8; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 65)), values: 3}
		then, later, history := document(g.rule(2)), document(g.rule(2), g.rule(2)), g.soManyFlows(1+g.IntN(5), g.oneOfInts(10, 40, 90), 0)
		monitorUnder := func(text []byte, events []event.Event) *Monitor {
			set, err := rules.Parse(text)
			if err != nil {
				t.Fatal(err)
			}
			m := load(t, set.Entity("thing"), nil)
			m.RunIn(InCluster)
			foldAll(m, events)
			m.Expire(Forever)
			return m
		}
		var all []event.ID
		for _, e := range history {
			all = event.JoinIDs(all, []event.ID{e.ID})
		}
		arrived := slices.Clone(history)
		if e := &arrived[g.IntN(len(arrived))]; seed%2 == 0 {
			*e = event.Event{Entity: e.Entity, Key: e.Key, ID: e.ID, Dropped: true}
		}
		first := monitorUnder(then, arrived)
		if first.Awaits() {
			t.Fatalf("seed %d: it still waits after all timeouts", seed)
		}
		frontier, typ, attrs := first.Frontier(), g.oneOf("a", "b", "c"), g.attrs(0)
		truth, err := oracle.Evaluate(later, append(history, newEvent("repair", 1, typ, attrs, all...)))
		if err != nil {
			t.Fatal(err)
		}
		m, repair := monitorUnder(later, history), newEvent("repair", 1, typ, attrs, frontier...)
		m.Verdicts()
		m.Fold(&repair, 0, timeout)
		m.Expire(Forever)
		for _, v := range m.Verdicts() {
			if v.Trigger != repair.ID || v.Outcome == verdict.Inconclusive {
				continue
			}
			if decided++; !slices.ContainsFunc(truth, func(w verdict.Verdict) bool { return w.Instance == v.Instance && w.Outcome == v.Outcome }) {
				t.Fatalf("seed %d: after %v the repair gets %q\n%s%s", seed, frontier, outcomes([]verdict.Verdict{v}), later, linesOf(history))
			}
		}
	}
	if *seeds > 800 && decided == 0 {
		t.Error("no repair was decided")
	}
}

func TestAFrontierThatLeavesOutWhatNoRuleReadsSaysSo(t *testing.T) {
	t.Parallel()
	for sources, want := range map[int]bool{fewSources: false, fewSources + 1: true} {
		m := load(t, compileWith(t, "", "when: a; forbid: b"), nil)
		for i := range sources {
			m.Fold(new(newEvent(fmt.Sprint("s", i), 1, "other", "")), 0, timeout)
		}
		if frontier := m.Frontier(); slices.Contains(frontier, event.Lost) != want || !want && len(frontier) != sources {
			t.Errorf("of %d sources, it has %v", sources, frontier)
		}
	}
}
