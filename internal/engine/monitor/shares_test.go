package monitor

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/oracle"
	"rove.example/rove/internal/verify/short"
)

const onTrial = "; mode: shadow"

// ruleSet has rules that are named after it.
func ruleSet(name string, specs ...string) rulebook.Set {
	text := bytes.Replace(document(specs...), []byte("ends: [end]\n"), nil, 1)
	return rulebook.Set{Name: name, Text: bytes.ReplaceAll(text, []byte("name: r"), []byte("name: "+name))}
}

func compileSets(t *testing.T, sets ...rulebook.Set) *rules.Entity {
	t.Helper()
	all, err := rules.Load(rulebook.Book(sets).Encode())
	if err != nil {
		t.Fatal(err)
	}
	return all.Entity("thing")
}

func TestShadowVerdictsEqualBruteForce(t *testing.T) {
	t.Parallel()
	spared := map[verdict.Reason]int{}
	for seed := range *seeds * short.Or(2, 1) { // fewer show no rule_error
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 21)), values: 3}
		specs := []string{g.anyRule(3) + onTrial, g.anyRule(3) + g.oneOf("", onTrial)}
		history := g.history(1+g.IntN(14), seed%4 == 0)
		if seed%4 == 1 {
			e := &history[g.IntN(len(history))]
			e.Unsure = true
			*e = sealed(*e)
		}
		for range 2 {
			truth, err := oracle.Evaluate(document(specs...), history)
			if err != nil {
				t.Fatal(err)
			}
			verdicts := g.tour(t, compile(t, specs...), history)
			for _, shadow := range []bool{false, true} {
				other := func(v verdict.Verdict) bool { return v.Shadow != shadow }
				got, want := outcomes(slices.DeleteFunc(slices.Clone(verdicts), other)), outcomes(slices.DeleteFunc(slices.Clone(truth), other))
				if !slices.Equal(got, want) {
					t.Fatalf("seed %d\n%s%sgot  %q\nwant %q", seed, document(specs...), linesOf(history), got, want)
				}
			}
			for _, v := range verdicts {
				if v.Shadow && v.Trigger.Seq == 0 {
					spared[v.Reason]++
				}
			}
			g.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
		}
	}
	if spared[verdict.RuleError] == 0 || spared[verdict.Unsure] == 0 {
		t.Errorf("that tests too little: %v", spared)
	}
}

// shownOf returns the verdicts that keep picks, and what others would learn of the monitor after each event.
func shownOf(t *testing.T, r *rules.Entity, cuts CutSizes, history []event.Event, keep func(verdict.Verdict) bool) (shown []string, summaries []Summary) {
	m := load(t, r, nil)
	m.CutAt(cuts)
	drain := func() {
		shown = append(shown, outcomes(slices.DeleteFunc(m.Verdicts(), func(v verdict.Verdict) bool { return !keep(v) }))...)
		s := m.Summary()
		s.Deadline, s.Open = 0, false
		summaries = append(summaries, s)
	}
	for i := range history {
		m.Fold(&history[i], 0, timeout)
		drain()
	}
	m.Expire(Forever)
	drain()
	return shown, summaries
}

// hoarders keep every event of a type, and an open instance for each.
func hoarders(typ, mode string) []string {
	return []string{fmt.Sprintf("when: t as t; require: %s as x; where: x.n == t.n%s", typ, mode), fmt.Sprintf("when: %s; expect: t; within: 1h%s", typ, mode)}
}

func TestASetHasItsRoomWhateverOthersAsk(t *testing.T) {
	t.Parallel()
	cuts, types := CutSizes{Recent: 10, Idle: 5, Facts: 30, Open: 30}, []string{"b", "c", "d", "e"}
	var history []event.Event
	for n := range 30 {
		history = append(history, newEvent("s", len(history)+1, "a", fmt.Sprintf(`{"n":%d}`, n)))
	}
	for n := range 400 {
		history = append(history, newEvent("s", len(history)+1, types[n%4], fmt.Sprintf(`{"n":%d}`, n)))
	}
	history = append(history, newEvent("s", len(history)+1, "t", `{"n":0}`))
	ours, isOurs := ruleSet("ours", hoarders("a", "")...), func(v verdict.Verdict) bool { return v.Set == "ours" }
	trials := []rulebook.Set{ours, ruleSet("c", hoarders("c", onTrial)...), ruleSet("d", hoarders("d", onTrial)...)}

	alone, status := shownOf(t, compileSets(t, ours), cuts, history, isOurs)
	if !slices.Contains(alone, "ours0 s:431 satisfied") || !slices.Contains(alone, "ours1 s:1 satisfied") {
		t.Fatalf("alone it gives %q", alone)
	}
	beside, statusBeside := shownOf(t, compileSets(t, trials...), cuts, history, func(v verdict.Verdict) bool { return !v.Shadow })
	if !slices.Equal(beside, alone) || !slices.Equal(statusBeside, status) {
		t.Errorf("beside shadow rules it gives %q, or has another status", beside)
	}
	if beside, _ = shownOf(t, compileSets(t, append(trials, ruleSet("b", hoarders("b", "")...))...), cuts, history, isOurs); !slices.Equal(beside, alone) {
		t.Errorf("beside another set it gives %q", beside)
	}
	together, _ := shownOf(t, compileSets(t, ruleSet("ours", append(hoarders("a", ""), hoarders("b", "")...)...)), cuts, history, isOurs)
	if !slices.Contains(together, "ours0 s:431 limit") || !slices.Contains(together, "ours1 s:1 limit") {
		t.Errorf("the same rules in one set were not short of room: %q", together)
	}
}

func TestALongSearchShortensThoseOfNoOtherRule(t *testing.T) {
	r := compile(t, "never: a -> b"+onTrial, "never: a -> c", "never: b -> c"+onTrial)
	m := load(t, r, nil)
	m.overran(r.Rules[0])
	wantVerdicts(t, m, "r0 limit")
	m.compact()
	m = load(t, r, stateOf(m))
	for _, rule := range r.Rules {
		if throttled := m.flagsOf(rule)&overrun != 0; throttled != (rule.Index == 0) {
			t.Errorf("%s is throttled: %t", rule.Name, throttled)
		}
	}
}

func TestARuleThatLosesAnswersSpoilsNoOthersTimeout(t *testing.T) {
	history := script("s:1 t")
	for n := range 100 {
		history = append(history, newEvent("s", n+2, "a", fmt.Sprintf(`{"n":%d}`, n)))
	}
	for _, mode := range []string{"", onTrial} {
		r := compileSets(t, ruleSet("ours", "when: t; expect: b; within: 1h"), ruleSet("theirs", `when: t; until: distinct("a", attrs.n) > 99; within: 1h`+mode))
		shown, _ := shownOf(t, r, CutSizes{Recent: 10, Idle: 5, Facts: 30, Open: 30}, history, func(verdict.Verdict) bool { return true })
		if !slices.Contains(shown, "ours0 s:1 overdue") || !slices.Contains(shown, "theirs0 s:1 limit") || slices.Contains(shown, "* limit") != (mode == "") {
			t.Errorf("with %q it gives %q", mode, shown)
		}
	}
}

// Only the shadow rule has a fact in the old event's past.
func TestAShadowRuleMakesNoEventUncertain(t *testing.T) {
	history := script("first:1 a")
	for n := range 100 {
		e := newEvent(fmt.Sprint("s", n), 1, "b", "")
		e.After = []event.ID{history[n].ID}
		history = append(history, sealed(e))
	}
	last := newEvent("late", 1, "t", "")
	last.After = []event.ID{history[0].ID}
	history = append(history, sealed(last))
	shown := func(specs ...string) []string {
		got, _ := shownOf(t, compile(t, specs...), CutSizes{Recent: 10, Idle: 5, Facts: 30, Open: 30}, history, func(v verdict.Verdict) bool { return !v.Shadow })
		return got
	}
	alone, beside := shown("when: t; require: b"), shown("when: t; require: b", "when: t; require: a"+onTrial)
	if !slices.Equal(alone, []string{"r0 late:1 violated"}) {
		t.Fatalf("alone it gives %q", alone)
	}
	if !slices.Equal(beside, alone) {
		t.Errorf("beside a shadow rule it gives %q", beside)
	}
}

// limitedByOthers returns an error if one set's random rule has a verdict that is "limit" only beside other rules.
func limitedByOthers(t *testing.T, seed, idle int) error {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 22)), values: 3}
	g.cuts = CutSizes{Recent: 1 + g.IntN(12), Idle: g.oneOfInts(idle), Facts: 1000, Open: 1000}
	spec := g.anyRule(3)
	ours, theirs := ruleSet("ours", spec), ruleSet("theirs", g.anyRule(3)+g.oneOf("", onTrial), g.anyRule(3)+onTrial)
	history, isOurs := g.flows(20+g.IntN(40), 1+g.IntN(30)), func(v verdict.Verdict) bool { return v.Set == "ours" }
	alone, _ := shownOf(t, compileSets(t, ours), g.cuts, history, isOurs)
	beside, _ := shownOf(t, compileSets(t, ours, theirs), g.cuts, history, isOurs)
	if limited := slices.DeleteFunc(beside, func(v string) bool { return !strings.HasSuffix(v, " limit") || slices.Contains(alone, v) }); len(limited) > 0 {
		return fmt.Errorf("seed %d, %+v, %s: %q", seed, g.cuts, spec, limited)
	}
	return nil
}

// All shares have one list of sources, so the others decide when a source is retired.
func TestOtherSharesNeverCostARuleAnExactVerdict(t *testing.T) {
	t.Parallel()
	var err error
	for seed := 0; seed < 1500 && err == nil; seed++ {
		err = limitedByOthers(t, seed, 1)
	}
	known.Bug(t, err, " limit")
}

func TestWhatOnlyOthersCanTellApartCostsARuleNothing(t *testing.T) {
	filler := func(format string) (events string) {
		for n := range 60 {
			events += fmt.Sprintf(format, n+2) + "; "
		}
		return events
	}
	for name, events := range map[string]string{
		"their events after ours":  "s:1 b; " + filler("s:%d a") + "x:1 t s:20",
		"their events before ours": "s:1 a; " + filler("s:%d b") + "x:1 t s:1",
		"repeats of our event":     "s:1 b; " + filler("s:%d b") + "x:1 t s:20",
		"their idle flows":         "s:1 b; " + filler("f%d:1 a") + "x:1 t s:1",
	} {
		cuts, isOurs := CutSizes{Recent: 10, Idle: 2, Facts: 100, Open: 100}, func(v verdict.Verdict) bool { return v.Set == "ours" }
		ours := ruleSet("ours", "when: t; require: b")
		alone, _ := shownOf(t, compileSets(t, ours), cuts, script(events), isOurs)
		for _, mode := range []string{"", onTrial} {
			r := compileSets(t, ours, ruleSet("theirs", `when: u; assert: count("*") > 0`+mode))
			if beside, _ := shownOf(t, r, cuts, script(events), isOurs); !slices.Equal(beside, alone) || strings.HasSuffix(alone[0], "limit") {
				t.Errorf("%s%s: alone it gives %q, and beside them %q", name, mode, alone, beside)
			}
		}
	}
}

// The sources are retired under one order of the shares, and named under another.
func TestAnUncertainPastOutlastsAChangeOfTheShares(t *testing.T) {
	ours, theirs := ruleSet("ours", "when: t; require: b"), ruleSet("a", "when: u; require: a")
	for _, before := range []string{"", "; x:1 other old:1"} {
		m := load(t, compileSets(t, theirs, ours), nil)
		m.CutAt(CutSizes{Recent: 10, Facts: 100, Open: 100})
		foldAll(m, script("old:1 b"))
		for seq := range 60 {
			m.Fold(new(newEvent("s", seq+1, "a", "")), 0, timeout)
		}
		if foldAll(m, script("s:61 a"+before)); m.Adopt(compileSets(t, ours), 0) != Adopted {
			t.Fatal("it can't adopt the rules")
		}
		foldAll(m, script("x:1 other old:1; x:2 t"))
		wantVerdicts(t, m, "* limit", "ours0 x:2 limit")
	}
}

// Each open trigger of the others is a border, and splits the cohorts of our totals.
func TestTheOpenTriggersOfOthersTakeNoRoomFromATotal(t *testing.T) {
	var history []event.Event
	for n := range 200 {
		history = append(history, newEvent("s", n+1, "ab"[n%2:][:1], ""))
	}
	history = append(history, newEvent("s", 201, "t", ""))
	ours := ruleSet("ours", `when: t; assert: count("a") == 100; unordered: ignore`)
	for _, mode := range []string{"", onTrial} {
		r := compileSets(t, ours, ruleSet("theirs", "when: b; expect: c; within: 1h"+mode, "when: b; require: c; unlinked: {wait: 1h}"+mode))
		got, _ := shownOf(t, r, CutSizes{Recent: 10, Idle: 5, Facts: 30, Open: 35}, history, func(v verdict.Verdict) bool { return v.Set == "ours" })
		if !slices.Equal(got, []string{"ours0 s:201 satisfied"}) {
			t.Errorf("with %q it gives %q", mode, got)
		}
	}
}
