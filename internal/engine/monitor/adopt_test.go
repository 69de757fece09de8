package monitor

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
)

func TestANewRuleUsesWhatOldOnesKept(t *testing.T) {
	const tries, first = `when: a; assert: count("a") <= 9`, "when: t; require: b"
	for next, want := range map[string]string{
		`when: a; assert: count("a") <= 2`: "violated", `when: a; assert: count("a") <= 3`: "satisfied", "when: a; require: b -> not a": "no_start",
		"when: a; require: b": "satisfied", "when: a; require: a -> b": "violated", "when: a; forbid: c": "no_start", `when: a; assert: count("b") < 3`: "no_start",
	} {
		t.Run(next, func(t *testing.T) {
			m := load(t, compile(t, tries, first), nil)
			foldAll(m, script("s:1 b; s:2 b; s:3 b; s:4 a; s:5 c; s:6 a"))
			if m.Verdicts(); m.Adopt(compile(t, next), 0) != Adopted {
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
	m.Adopt(compile(t, "when: t; expect: a; within: 3h", "when: t; expect: b; within: 1h"), 0)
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
	m.Adopt(compile(t, spec), 0)
	wantVerdicts(t, m, "* no_start")
}

// adoptAll gives a key each list of rules in turn, and loads it afresh after each.
func adoptAll(t *testing.T, m *Monitor, editions ...[]string) *Monitor {
	t.Helper()
	for _, specs := range editions {
		if m.Adopt(compile(t, specs...), 0) != Adopted {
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
	m.Adopt(compile(t, "never: b"), 0)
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
	m.Adopt(besideALog(t, append(old, "when: e; forbid: a -> not r -> b; unordered: ignore")...), 0)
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
		if m.Adopt(next.Entity("thing"), 0) != Adopted || m.Summary().Open {
			t.Error("the instance is still open")
		}
		wantVerdicts(t, m)
	}
}

// compileWith is compile with more of the entity's fields.
func compileWith(t *testing.T, fields string, specs ...string) *rules.Entity {
	t.Helper()
	set, err := rules.Parse(append(document(specs...), fields...))
	if err != nil {
		t.Fatal(err)
	}
	return set.Entity("thing")
}

func TestNoRulePassesOnEventsThatItDidNotSee(t *testing.T) {
	const (
		other, twice, narrowed = "when: x; require: y", "never: a, a", "never: a[attrs.n > 0], a[attrs.n > 0]"
		capped, guarded, all   = `when: t; assert: sum("a", attrs.n) < `, `when: t; assert: count("a", attrs.n > 0.5) < `, `when: t; assert: count("*") < `
		beside                 = "when: t as t; forbid: a as a; where: a.n > t.n - "
	)
	for name, c := range map[string]struct {
		old, before, next, after string
		want                     []string
	}{
		"a narrowed never rule":      {twice, `s:1 a {"n":1}`, narrowed, `s:2 a {"n":1}`, []string{"* no_start"}},
		"on a key without its type":  {twice, "s:1 b", narrowed, `s:2 a {"n":1}`, nil},
		"a namesake of a spent rule": {"never: b", "s:1 b", "never: a", "s:2 a", []string{"* no_start"}},
		"a total beside a trigger":   {capped + "9", "s:1 t", capped + "8", `x:1 a {"n":1}`, []string{"r0 unordered"}},
		"a match beside a trigger":   {beside + "9", `s:1 t {"n":1}`, beside + "8", `x:1 a {"n":1}`, []string{"r0 unordered"}},
		"beside a former trigger":    {"when: t; forbid: a", "s:1 t", "when: t[attrs.ok]; forbid: a", "x:1 a", []string{"* no_start"}},
		"half a match beside one":    {"when: t; forbid: a", "s:1 t; x:1 b", "when: t; forbid: b -> a", "x:2 a", []string{"* no_start"}},
		"a guarded count":            {guarded + "9", `s:1 a {"n":1}`, guarded + "1", "s:2 t", []string{"r0 s:2 violated"}},
		"a count of all":             {all + "9", "s:1 a", all + "3", "s:2 t", []string{"r0 s:2 satisfied"}},
		"a guard that rounds alike": {
			guarded + "9", `s:1 a {"n":1}`, strings.Replace(guarded, "0.5", "0.50000000000000000001", 1) + "9", "s:2 t", []string{"r0 s:2 no_start"},
		},
		"a match beside a waiter":  {other, "w:2 c", twice, "s:1 a; s:2 a; w:1 c", []string{"r0 violated"}},
		"a waiting trigger":        {capped + "9", "s:2 t", capped + "1", `s:1 a {"n":1}`, []string{"r0 s:2 violated"}},
		"that of another rule":     {"when: t; require: a", "s:2 t", "when: t[attrs.ok]; require: a", "s:1 a", []string{"r0 s:2 no_start"}},
		"one that was no trigger":  {"when: t[attrs.n > 9]; require: a", `s:2 t {"n":5}`, "when: t[attrs.n > 1]; require: a", "s:1 b", []string{"r0 s:2 no_start"}},
		"one of an unnamed type":   {other, "s:2 t", "when: t; require: y", "s:1 b", []string{"r0 s:2 no_start"}},
		"one that another use saw": {other, "s:2 y", "when: y; require: y", "s:1 b", []string{"r0 s:2 violated"}},
		"a waiter may end a match": {other, "s:2 b", "never: a -> b", "s:1 a", []string{"* no_start"}},
		"a waiter may undo one":    {other, "s:2 b", "when: t; require: a -> not b", "s:1 a; s:3 t", []string{"r0 s:2 no_start", "r0 s:3 no_start"}},
		"but not a later one":      {other, "s:2 b", "when: t; require: a -> not b", "s:1 c; s:3 a; s:4 t", []string{"r0 s:2 no_start", "r0 s:4 satisfied"}},
		"a waiter may answer": {
			other, "s:2 a", "when: t; expect: a; within: 1h", "s:1 t; s:3 t", []string{"r0 s:1 no_start", "r0 s:2 no_start", "r0 s:3 overdue"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := load(t, compile(t, c.old), nil)
			foldAll(m, script(c.before))
			m.Verdicts()
			m.Adopt(compile(t, c.next), 0)
			foldAll(m, script(c.after))
			m.Expire(Forever)
			wantVerdicts(t, m, c.want...)
		})
	}
}

func TestOnlyAKeptStartCountsForNewStarts(t *testing.T) {
	specs := []string{"when: t; require: a", "when: x; require: opened"}
	m := load(t, compile(t, specs...), nil)
	foldAll(m, script("old:1 c; s:1 opened; next:1 c s:1"))
	m.Adopt(compileWith(t, "starts: [opened]", specs...), 0)
	foldAll(m, script("old:2 t; next:2 t"))
	wantVerdicts(t, m, "r0 next:2 violated", "r0 old:2 no_start")
}

func TestACutDuringATrialHidesNoLaterMatch(t *testing.T) {
	const spec, other = "never: closed -> paid", "when: t; require: a"
	m, store := load(t, compile(t, spec+onTrial, other), nil), pieceStore{cuts: CutSizes{Recent: 4, Idle: 1000, Facts: 1000, Open: 1000}}
	store.serve(m)
	foldAll(m, script("s:1 closed; s:2 paid"))
	for seq := 3; seq < 50; seq++ {
		foldAll(m, script(fmt.Sprintf("s:%d c; x%[1]d:1 a s:%[1]d", seq)))
	}
	m.Verdicts()
	m.Adopt(compile(t, spec, other), 0)
	foldAll(m, script("s:50 paid"))
	m.Expire(Forever)
	wantVerdicts(t, m, "* no_start")
}

func TestRulesThatAStateCannotTakeLeaveNoReplacedOne(t *testing.T) {
	for _, next := range []*rules.Entity{nil, {Name: "thing"}} {
		m := load(t, compile(t, "when: t; forbid: a", "when: a; expect: b; within: 1h"), nil)
		foldAll(m, script("s:1 a"))
		m.Adopt(next, 0)
		m = load(t, m.Rules(), stateOf(m))
		foldAll(m, script("s:2 t"))
		m.Expire(Forever)
		wantVerdicts(t, m)
	}
}

func TestAKeyWhoseValuesAreTooLargeToRewriteIsMarked(t *testing.T) {
	const reads = "when: t as t; require: a as a; where: a.%s < t.text"
	m := load(t, compile(t, "when: t; require: b", fmt.Sprintf(reads, "text")), nil)
	for seq := range 2 * adoptionBytes >> 15 {
		foldAll(m, script(fmt.Sprintf(`s:%d a {"text":"%[1]d%s"}`, seq+1, strings.Repeat("x", 1<<15))))
	}
	m.Adopt(compile(t, fmt.Sprintf(reads, "other"), fmt.Sprintf(reads, "text")), 0)
	foldAll(m, script(`x:1 t s:1 {"text":"z"}`))
	wantVerdicts(t, m, "* no_start", "r1 x:1 satisfied")
}

func TestAStateOfTheFirstFormatTakesNewRules(t *testing.T) {
	m := load(t, compile(t, "when: t; forbid: a"), []byte{byte(untrackedFormat)})
	foldAll(m, script("s:1 a; s:3 t"))
	m = adoptAll(t, m, []string{"when: t; require: a", "when: a; forbid: a"})
	foldAll(m, script("s:2 a"))
	wantVerdicts(t, m, "r0 s:3 satisfied", "r1 s:2 violated")
}

func TestAnAdoptionKeepsATriggersInstancesTogether(t *testing.T) {
	specs := slices.Repeat([]string{"when: t; expect: a; within: 1h"}, 50)
	m := load(t, compile(t, specs...), nil)
	for seq := range 100 {
		foldAll(m, script(fmt.Sprintf("s:%d t", seq+1)))
	}
	before := len(stateOf(m))
	if after := len(stateOf(adoptAll(t, m, append(specs, "never: b")))); after > before*11/10 {
		t.Errorf("the state has grown from %d to %d bytes", before, after)
	}
}

func TestAnEndlessWithinThatIsShortenedCountsFromTheLastEvent(t *testing.T) {
	const now = 1000 * time.Hour
	m := load(t, compile(t, "when: t; expect: a; within: 2562047h"), nil)
	m.Fold(&script("s:1 t")[0], now, timeout)
	if m.Adopt(compile(t, "when: t; expect: a; within: 1h"), now); m.Summary().Deadline != now+time.Hour {
		t.Errorf("the deadline is %v", m.Summary().Deadline)
	}
}

func TestALongerWithinCallsNoSkippedAnswerOverdue(t *testing.T) {
	m, events := load(t, compile(t, "when: t; expect: a; within: 1s"), nil), script("s:1 t; s:2 a")
	events[1].Emitted = 5 * time.Second
	m.Fold(&events[0], 0, timeout)
	m.Fold(&events[1], events[1].Emitted, timeout)
	m.Adopt(compile(t, "when: t; expect: a; within: 1h"), events[1].Emitted)
	m.Expire(Forever)
	wantVerdicts(t, m, "r0 s:1 no_start")
}

func TestARenamedRuleJudgesAWaitingTrigger(t *testing.T) {
	const rule = "when: t; require: a"
	m := load(t, compile(t, rule), nil)
	foldAll(m, script("s:2 t"))
	m.Adopt(compile(t, "when: a; require: a", rule), 0)
	foldAll(m, script("s:1 b"))
	wantVerdicts(t, m, "r1 s:2 violated")
}

func TestATriggerThatWaitsThroughAdoptionsHasOneVerdict(t *testing.T) {
	for earlier, want := range map[string][]string{"s:1 b": {"r0 s:2 no_start"}, "x:1 b": {"* missing_event", "r0 s:2 no_start"}} {
		m := load(t, compile(t, "when: t[attrs.n > 9]; require: a"), nil)
		foldAll(m, script(`s:2 t {"n":5}`))
		for _, rule := range []string{"when: t[attrs.n > 1]; require: a", "when: t[attrs.n > 1]; require: c"} {
			m.Adopt(compile(t, rule), 0)
		}
		foldAll(m, script(earlier))
		m.Expire(Forever)
		wantVerdicts(t, m, want...)
	}
}

func TestALateAnswerOutlivesItsRule(t *testing.T) {
	const stays = "when: a; require: b"
	m, events := load(t, compile(t, stays, `when: t; until: 'count("z") > 0'; within: 2s`), nil), script("s:1 t; s:2 z")
	m.Fold(&events[0], time.Second, timeout)
	events[1].Emitted = 5 * time.Second
	m.Fold(&events[1], events[1].Emitted, timeout)
	m.Expire(Forever)
	m.Verdicts()
	adoptAll(t, m, []string{stays})
}
