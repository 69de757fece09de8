package monitor

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// The invariant is that an overdue instance is found late if and only if a judge with no clock would satisfy it. A cut may leave one open.
func TestAnOverdueInstanceIsLateIfItWouldHaveBeenSatisfied(t *testing.T) {
	t.Parallel()
	found := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/8; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 63)), values: 3}
		if seed%3 == 0 {
			g.cuts = CutSizes{Recent: 1 + g.IntN(12), Idle: g.IntN(3), Facts: g.oneOfInts(2, 1000), Open: 1000}
		}
		plain := "when: " + g.term(false) + " as t; expect: " + g.term(false) + " as x; within: 1m" + g.oneOf("", "; where: x.n == t.n")
		text, history := document(g.waitingRule(2), plain), g.flows(g.oneOfInts(10, 40, 40, 100), 0)
		set, err := rules.Parse(text)
		if err != nil {
			continue
		}
		truth, err := oracle.Evaluate(text, history)
		if err != nil {
			t.Fatal(err)
		}
		overdue, late := g.foldSlowly(t, set.Entity("thing"), history)
		for _, v := range truth {
			owed := overdue[v.Instance] && v.Outcome == verdict.Satisfied
			if is := late[v.Instance]; is != owed && (is || g.cuts.Recent == 0) {
				t.Fatalf("seed %d: %v is %v with no clock, overdue: %t, late: %t\n%s%s", seed, v.Instance, v.Outcome, overdue[v.Instance], is, text, linesOf(history))
			}
		}
		found += len(late)
	}
	if found < *seeds/8 {
		t.Errorf("only %d answers were late", found)
	}
}

// foldSlowly lets deadlines pass between the events. Their timeouts may fire only after further events, and the state is loaded anew.
func (g *generator) foldSlowly(t *testing.T, r *rules.Entity, history []event.Event) (overdue, late map[verdict.Instance]bool) {
	overdue, late = map[verdict.Instance]bool{}, map[verdict.Instance]bool{}
	m, now := load(t, r, nil), time.Second
	step := func(do func()) {
		if m = load(t, r, stateOf(m)); g.chance(10) && m.events > 0 {
			m.compact()
		}
		m.RunIn(InCluster)
		m.CutAt(g.cuts)
		do()
		for _, v := range m.Verdicts() {
			overdue[v.Instance] = v.Reason == verdict.Overdue
		}
	}
	atHome := func() {
		m.Expire(now)
		for _, in := range m.TakeLate() {
			if late[in] {
				t.Fatalf("%v is late twice", in)
			}
			late[in] = true
		}
	}
	for _, e := range history {
		if g.chance(20) {
			now += 24 * time.Hour
		}
		if deadline := m.Summary().Deadline; deadline != 0 && deadline <= now && g.chance(60) {
			step(atHome)
		}
		e.Emitted = now
		step(func() { m.Fold(&e, now, timeout) })
	}
	for now += 24 * time.Hour; m.Summary().Deadline != 0; {
		step(atHome)
	}
	return overdue, late
}

func TestAKeyRemembersOnlyItsNewestOverdueInstances(t *testing.T) {
	m := load(t, compile(t, "when: a; expect: b; within: 1s"), nil)
	m.RunIn(InCluster)
	const triggers = 10 * maxTardy
	for i := range triggers {
		m.Fold(new(newEvent("s", i+1, "a", "")), time.Duration(i)*time.Minute, timeout)
		m.Expire(time.Duration(i)*time.Minute + 2*time.Second)
	}
	m.Fold(new(newEvent("s", triggers+1, "b", "")), triggers*time.Minute, timeout)
	if late := m.TakeLate(); len(late) != maxTardy || late[0].Trigger.Seq != triggers-maxTardy+1 || m.Summary().Deadline != 0 {
		t.Errorf("%d are late, and the deadline is %v", len(late), m.Summary().Deadline)
	}
}

func TestLateAnswersReachEveryUntilInstanceThatAKeyRemembers(t *testing.T) {
	for _, until := range []string{`count("b", attrs.n == t.n) >= 1`, `count("b") >= 3`} {
		m, late := load(t, compile(t, "when: a as t; until: "+until+"; within: 1s"), nil), 0
		m.RunIn(InCluster)
		for i := range maxTardy {
			m.Fold(new(newEvent("s", i+1, "a", fmt.Sprintf(`{"n":%d}`, i))), time.Second, timeout)
		}
		m.Expire(time.Minute)
		for i := range maxTardy {
			if i < 3 || strings.Contains(until, "t.n") {
				m.Fold(new(newEvent("s", maxTardy+i+1, "b", fmt.Sprintf(`{"n":%d}`, i))), time.Minute, timeout)
				late += len(m.TakeLate())
			}
		}
		if late != maxTardy {
			t.Errorf("%s: %d of %d are late", until, late, maxTardy)
		}
	}
}

func TestAFrontierOfManySourcesFollowsTheStart(t *testing.T) {
	m := load(t, compileWith(t, "starts: [opened]", "when: a; forbid: b"), nil)
	for i := range 2 * fewSources {
		m.Fold(new(newEvent(fmt.Sprint("s", i), 1, "other", "")), 0, timeout)
	}
	m.Fold(new(newEvent("opener", 1, "opened", "")), 0, timeout)
	m.RunIn(InCluster)
	m.Fold(new(newEvent("repair", 1, "a", "", m.Frontier()...)), 0, timeout)
	m.Expire(Forever)
	if got := m.Verdicts(); len(got) != 1 || got[0].Outcome != verdict.Satisfied {
		t.Errorf("the repair gets %q", outcomes(got))
	}
}

// The invariant is that an event which follows the frontier is judged as one that follows every event, or else is inconclusive.
func TestAnEventAfterTheFrontierHasTheWholePast(t *testing.T) {
	t.Parallel()
	shortened := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/8; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 64)), values: 3}
		if seed%2 == 0 {
			g.cuts = CutSizes{Recent: 1 + g.IntN(12), Idle: g.IntN(3), Facts: 1000, Open: 1000}
		}
		text, history := document(g.rule(2), g.rule(2)), g.soManyFlows(1+g.IntN(5), g.oneOfInts(10, 40, 90), 0)
		if seed%3 == 0 {
			text = append(text, "starts: [opened]\n"...)
			history = append(history, newEvent("opener", 1, "opened", ""))
		}
		set, err := rules.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		m := load(t, set.Entity("thing"), nil)
		m.CutAt(g.cuts)
		foldAll(m, history)
		var all []event.ID
		for _, e := range history {
			all = event.JoinIDs(all, []event.ID{e.ID})
		}
		frontier, typ, attrs := m.Frontier(), g.oneOf("a", "b", "c"), g.attrs(0)
		if len(frontier) < len(all) && g.cuts.Recent == 0 {
			shortened++
		}
		repair := newEvent("repair", 1, typ, attrs, frontier...)
		truth, err := oracle.Evaluate(text, append(history, newEvent("repair", 1, typ, attrs, all...)))
		if err != nil {
			t.Fatal(err)
		}
		m.RunIn(InCluster) // where the doubt of a shortened frontier settles
		m.Fold(&repair, 0, timeout)
		m.Expire(Forever)
		ofRepair := func(list []verdict.Verdict) []verdict.Verdict {
			list = slices.DeleteFunc(list, func(v verdict.Verdict) bool { return v.Trigger != repair.ID })
			return slices.SortedFunc(slices.Values(list), func(a, b verdict.Verdict) int { return cmp.Compare(a.Rule, b.Rule) })
		}
		got, want := ofRepair(m.Verdicts()), ofRepair(truth)
		for _, v := range got {
			excused := g.cuts.Recent > 0 && v.Outcome == verdict.Inconclusive
			if !excused && !slices.Contains(outcomes(want), outcomes([]verdict.Verdict{v})[0]) || g.cuts.Recent == 0 && len(got) != len(want) {
				t.Fatalf("seed %d: after %v the repair gets %q, not %q\n%s%s", seed, fmt.Sprint(frontier), outcomes(got), outcomes(want), text, linesOf(history))
			}
		}
	}
	if *seeds > 800 && shortened == 0 {
		t.Error("no frontier left out a source")
	}
}
