package monitor

import (
	"fmt"
	"maps"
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

// edition is one version of the rules, with what the oracle makes of a whole history under it.
type edition struct {
	specs  map[string]string
	text   string
	entity *rules.Entity
	truth  map[verdict.Instance]verdict.Verdict
}

// nextEdition removes, adds, changes and reorders rules. A new rule is often a copy of an old one, so that it can use its events.
func (g *generator) nextEdition(specs map[string]string) *edition {
	e := &edition{specs: maps.Clone(specs), text: "entity: thing\nends: [end]\nrules:\n"}
	for range 1 + g.IntN(3) {
		name, model := g.oneOf("p", "q", "r", "s"), specs[g.oneOf("p", "q", "r", "s")]
		switch {
		case g.chance(15):
			delete(e.specs, name)
		case model != "" && g.chance(40):
			e.specs[name] = model
		default:
			e.specs[name] = g.anyRule(3)
		}
	}
	names := slices.Sorted(maps.Keys(e.specs))
	g.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, name := range names {
		e.text += fmt.Sprintf("  - name: %s\n    %s\n", name, strings.ReplaceAll(e.specs[name], "; ", "\n    "))
	}
	return e
}

func (e *edition) judge(t *testing.T, history []event.Event) {
	set, err := rules.Parse([]byte(e.text))
	if err != nil {
		t.Fatalf("%s\n%v", e.text, err)
	}
	truth, err := oracle.Evaluate([]byte(e.text), history)
	if err != nil {
		t.Fatal(err)
	}
	e.entity, e.truth = set.Entity("thing"), map[verdict.Instance]verdict.Verdict{}
	for _, v := range truth {
		e.truth[v.Instance] = v
	}
}

// adopter runs one key through several editions.
type adopter struct {
	*generator
	store  pieceStore
	state  []byte
	now    *edition
	steady map[string]string // the rules that no adoption has changed
	since  map[event.ID]bool // the events that came after the last adoption
	given  map[verdict.Instance]bool
	seen   map[string]int
}

// step loads the monitor afresh, lets it work, and checks its verdicts.
func (a *adopter) step(t *testing.T, work func(m *Monitor)) (problem string) {
	m := load(t, a.now.entity, a.state)
	a.store.serve(m)
	if a.apart && a.chance(50) {
		m.WriteAtMost(EverythingApart)
	}
	if a.big && a.chance(5) {
		m.raise(abridged)
	}
	work(m)
	for _, v := range m.Verdicts() {
		w, wanted := a.now.truth[v.Instance]
		isNew, cut := a.steady[v.Rule] == "", a.store.cuts.Recent > 0
		switch {
		case a.given[v.Instance]:
			return fmt.Sprint(v.Instance, " has two verdicts")
		case v.Rule == verdict.Monitor, cut && v.Reason == verdict.Limit:
		case isNew && v.Reason == verdict.NoStart:
			a.seen["no_start"]++
		case (isNew || cut) && w.Reason == verdict.RuleError && strings.Contains(a.now.specs[v.Rule], "assert"): // a bound that is passed stays so
		case isNew && !wanted && v.Reason == verdict.RuleError && strings.Contains(a.now.specs[v.Rule], "given"): // it may have an instance
		case !wanted || v.Outcome != w.Outcome || v.Reason != w.Reason:
			return fmt.Sprintf("%v is %v, %v (%s), and should be %v, %v (%t)", v.Instance, v.Outcome, v.Reason, v.Message, w.Outcome, w.Reason, wanted)
		case isNew:
			a.seen[v.Reason.String()]++
		}
		v.Trigger.Source = strings.Clone(v.Trigger.Source)
		a.given[v.Instance] = true
	}
	a.store.save(m)
	a.state = stateOf(m)
	return ""
}

func (a *adopter) run(t *testing.T, editions []*edition, history []event.Event) (problem string) {
	for i := range history {
		if len(editions) > 0 && a.IntN(len(history)) < 4 {
			problem += a.step(t, func(m *Monitor) {
				if m.Adopt(editions[0].entity) {
					a.now, editions, a.since = editions[0], editions[1:], map[event.ID]bool{}
					maps.DeleteFunc(a.steady, func(name, spec string) bool { return a.now.specs[name] != spec })
				}
			})
		}
		a.since[history[i].ID] = true
		if problem += a.step(t, func(m *Monitor) { m.Fold(&history[i], 0, timeout) }); problem != "" {
			return fmt.Sprintf("at event %d, with %d editions to come: %s", i, len(editions), problem)
		}
	}
	problem = a.step(t, func(m *Monitor) { m.Expire(Forever) })
	for in := range a.now.truth {
		owed := a.since[in.Trigger] || a.steady[in.Rule] != "" && (in.Trigger.Seq > 0 || !a.given[verdict.Instance{Rule: verdict.Monitor}])
		if owed && !a.given[in] {
			return fmt.Sprint(in, " has no verdict")
		}
	}
	return problem
}

func TestNoAdoptionFlipsOrRepeatsAVerdict(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 22)), values: 3, apart: seed%5 == 0}
		editions := []*edition{g.nextEdition(g.nextEdition(map[string]string{}).specs)}
		for i := range 1 + g.IntN(3) {
			editions = append(editions, g.nextEdition(editions[i].specs))
		}
		history := g.history(4+g.IntN(25), false)
		if seed%2 == 0 {
			history = g.flows(4+g.IntN(25), 1+g.IntN(30))
		}
		for _, e := range editions {
			e.judge(t, history)
		}
		for chunk := range slices.Chunk(history, 1+g.IntN(4)) {
			g.Shuffle(len(chunk), func(i, j int) { chunk[i], chunk[j] = chunk[j], chunk[i] })
		}
		a := adopter{generator: g, now: editions[0], steady: maps.Clone(editions[0].specs), since: map[event.ID]bool{}, given: map[verdict.Instance]bool{}, seen: seen}
		if seed%3 == 0 {
			a.store.cuts = CutSizes{Recent: 1 + g.IntN(8), Idle: g.oneOfInts(1, 20), Facts: g.oneOfInts(4, 1000), Open: 1000}
		}
		if problem := a.run(t, editions[1:], history); problem != "" {
			for _, e := range editions {
				t.Log(e.text)
			}
			t.Fatalf("seed %d: %s\n%s", seed, problem, linesOf(history))
		}
	}
	if t.Log(seen); seen["no_start"] == 0 || seen["match"] == 0 || seen["no_match"] == 0 {
		t.Error("that tests too little")
	}
}

func TestANewRuleUsesWhatOldOnesKept(t *testing.T) {
	const tries, first = `when: a; assert: count("a") <= 9`, "when: t; require: b"
	for next, want := range map[string]string{
		`when: a; assert: count("a") <= 2`: "violated", `when: a; assert: count("a") <= 3`: "satisfied", "when: a; require: b -> not a": "no_start",
		"when: a; require: b": "satisfied", "when: a; require: a -> b": "violated", "when: a; forbid: c": "no_start", `when: a; assert: count("b") < 3`: "no_start",
	} {
		t.Run(next, func(t *testing.T) {
			m := load(t, compile(t, tries, first), nil)
			foldAll(m, script("s:1 b; s:2 b; s:3 b; s:4 a; s:5 c; s:6 a"))
			if m.Verdicts(); !m.Adopt(compile(t, next)) {
				t.Fatal("it was not adopted")
			}
			foldAll(m, script("s:7 a"))
			wantVerdicts(t, m, "r0 s:7 "+want)
		})
	}
}

func TestAnAdoptionMovesEndsOrDropsOpenInstances(t *testing.T) {
	const waits = "when: t; expect: a; within: 1h"
	m := load(t, compile(t, waits, waits, waits), nil)
	foldAll(m, script("s:1 t"))
	m.Adopt(compile(t, "when: t; expect: a; within: 3h", "when: t; expect: b; within: 1h"))
	wantVerdicts(t, m, "r1 s:1 no_start")
	if deadline := m.Summary().Deadline; deadline != 3*time.Hour {
		t.Errorf("the deadline is %v", deadline)
	}
	foldAll(m, script("s:2 a"))
	wantVerdicts(t, m, "r0 s:1 satisfied")
}

func TestATrialThatEndsHidesNoDoubt(t *testing.T) {
	const spec = "never: a[attrs.ok]"
	m := load(t, compile(t, spec+onTrial), nil)
	foldAll(m, script("s:1 a"))
	m.Expire(Forever)
	wantVerdicts(t, m, "r0 rule_error")
	m.Adopt(compile(t, spec))
	wantVerdicts(t, m, "* no_start")
}

// adoptAll gives a key each list of rules in turn, and loads it afresh after each.
func adoptAll(t *testing.T, m *Monitor, editions ...[]string) *Monitor {
	t.Helper()
	for _, specs := range editions {
		if !m.Adopt(compile(t, specs...)) {
			t.Fatal("it was not adopted")
		}
		wantVerdicts(t, m)
		m = load(t, m.Rules(), stateOf(m))
	}
	return m
}

func TestAVerdictOfATrialHidesNoLaterMatch(t *testing.T) {
	const fixed, loose = "never: a[attrs.n > 100]", "never: a[attrs.n > 1]"
	for _, c := range []struct {
		draft string
		then  [][]string
	}{
		{"never: a[attrs.typo > 100]", [][]string{{fixed}}}, {loose, [][]string{{fixed}}}, {loose, [][]string{{loose}}},
		{loose, [][]string{{fixed + onTrial}, {fixed}}}, {loose, [][]string{{loose}, {fixed}}}, {loose, [][]string{{}, {fixed}}},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			const other = "when: t; require: a"
			m := load(t, compile(t, other, c.draft+onTrial), nil)
			foldAll(m, script(`s:1 a {"n":5}`))
			if m.Expire(Forever); len(m.Verdicts()) != 1 {
				t.Fatal("the trial gave no verdict")
			}
			for _, specs := range c.then {
				m = adoptAll(t, m, append([]string{other}, specs...))
			}
			foldAll(m, script(`s:2 a {"n":0}`))
			wantVerdicts(t, m)
			foldAll(m, script(`s:3 a {"n":500}`))
			wantVerdicts(t, m, "* no_start")
		})
	}
}

func TestAMatchInASecondTrialShowsWhenThatEnds(t *testing.T) {
	m := load(t, compile(t, "never: a"+onTrial), nil)
	foldAll(m, script("s:1 a"))
	wantVerdicts(t, m, "r0 violated")
	m = adoptAll(t, m, []string{"never: b" + onTrial})
	foldAll(m, script("s:2 b"))
	wantVerdicts(t, m)
	m.Adopt(compile(t, "never: b"))
	wantVerdicts(t, m, "* no_start")
}

func TestATermOfAnyTypeLendsNoEventsThatItKeptWithoutTheirType(t *testing.T) {
	const all = `when: p; assert: count("*") < 9`
	m := load(t, compile(t, all), nil)
	foldAll(m, script("s:1 a"))
	m = adoptAll(t, m, []string{all, "never: a -> a"}, []string{all, "when: t; require: a"})
	foldAll(m, script("s:2 t"))
	wantVerdicts(t, m, "r1 s:2 no_start")
}

func TestARuleThatDoubtsAnEventDoesNotBorrowItAsSure(t *testing.T) {
	old := []string{"when: p; require: a -> not c -> b -> not d", `when: p; assert: count("r") < 9`}
	m := load(t, besideALog(t, old...), nil)
	foldAll(m, script("x:1 a; log/#1:1 r x:1; x:2 b"))
	m.Adopt(besideALog(t, append(old, "when: e; forbid: a -> not r -> b; unordered: ignore")...))
	foldAll(m, script("x:3 e"))
	wantVerdicts(t, m, "r2 x:3 no_start")
}

func TestAVerdictOfATrialHidesNoLaterMissingLink(t *testing.T) {
	const spec = "when: t; forbid: a"
	m := load(t, compile(t, spec+onTrial), nil)
	foldAll(m, script("s:1 t; x:1 a"))
	wantVerdicts(t, m, "r0 s:1 satisfied", "r0 unordered")
	m = adoptAll(t, m, []string{spec})
	foldAll(m, script("s:2 t"))
	wantVerdicts(t, m, "* no_start", "r0 s:2 satisfied")
}

func TestAnAdoptionGivesNoVerdictOfAWithdrawnRule(t *testing.T) {
	set, err := rules.Parse(document("when: t; expect: a; within: 1h"))
	if err != nil {
		t.Fatal(err)
	}
	withdrawn := set.Withdraw(func(_, _ string) bool { return true })
	for _, next := range []*rules.Set{set, withdrawn} {
		m := load(t, set.Entity("thing"), nil)
		foldAll(m, script("s:1 t"))
		m = load(t, withdrawn.Entity("thing"), stateOf(m))
		if !m.Adopt(next.Entity("thing")) || m.Summary().Open {
			t.Error("the instance is still open")
		}
		wantVerdicts(t, m)
	}
}
