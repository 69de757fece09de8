package monitor

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

var someReference = event.Reference{Writer: "w", Call: 1, Mark: event.Unread}.ID()

// hide takes edges away from some events, and makes those unsure in one of the ways that there are.
func (g *generator) hide(history []event.Event) []event.Event {
	recorded, percent := slices.Clone(history), 1+g.IntN(30)
	for i, e := range recorded {
		if !g.chance(percent) {
			continue
		}
		e.After = slices.DeleteFunc(slices.Clone(e.After), func(event.ID) bool { return g.chance(70) })
		if e.Unsure = g.chance(30); !e.Unsure {
			e.After = append(e.After, []event.ID{event.Lost, someReference}[g.IntN(2)])
		}
		recorded[i] = sealed(e)
	}
	return recorded
}

// refer moves the doubt and some edges of events into what notes tell, at once or in a later answer.
func (g *generator) refer(history []event.Event) (events []event.Event) {
	var answers []event.Event
	for _, e := range history {
		if g.chance(40) && !slices.Contains(e.After, someReference) {
			told, n := &event.Told{Unsure: e.Unsure}, g.IntN(len(e.After)+1)
			if !slices.ContainsFunc(e.After, namesNoEvent) {
				told.After, e.After = e.After[n:], e.After[:n]
			}
			e.After, e.Unsure = append(slices.Clone(e.After), someReference), false
			e = sealed(e)
			if e.Told = told; g.chance(70) {
				answer := e // a repeat may bring the answer too
				if told.Answer = g.chance(70); told.Answer {
					answer = event.Event{ID: e.ID, Told: told}
				}
				e.Told, answers = &event.Told{Pending: true}, append(answers, answer)
			}
		}
		for events = append(events, e); len(answers) > 0 && g.chance(30); answers = answers[1:] {
			events = append(events, answers[0])
		}
	}
	return append(events, answers...)
}

// withoutCauses leaves out the reason of the "*" verdict, which may depend on the order of arrival.
func withoutCauses(verdicts []verdict.Verdict) []string {
	lines := outcomes(verdicts)
	for i, line := range lines {
		if strings.HasPrefix(line, "* ") {
			lines[i] = "*"
		}
	}
	return lines
}

func TestHiddenEdgesChangeNoVerdictUnmarked(t *testing.T) {
	t.Parallel()
	decided := map[string]int{}
	for seed := 0; seed < 2**seeds || len(decided) < 4 && seed < 5000; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 2)), values: 3, apart: seed%10 == 1}
		events, maxTerms := 2+g.IntN(15), 4
		if seed%100 == 0 {
			events, maxTerms = 150, 2
		}
		specs := []string{g.rule(maxTerms), g.rule(maxTerms)}[:1+g.IntN(2)]
		history := g.history(events, false)
		recorded := g.hide(history)
		truth, err := oracle.Evaluate(document(specs...), history)
		want, err2 := oracle.Evaluate(document(specs...), recorded)
		if err != nil || err2 != nil {
			t.Fatal(err, err2)
		}
		g.Shuffle(len(recorded), func(i, j int) { recorded[i], recorded[j] = recorded[j], recorded[i] })
		got := g.tour(t, compile(t, specs...), g.refer(recorded))
		if !slices.Equal(withoutCauses(got), withoutCauses(want)) {
			t.Fatalf("seed %d\n%sgot  %q\nwant %q", seed, document(specs...), outcomes(got), outcomes(want))
		}
		if wrong := oracle.Misleads(got, truth); wrong != nil {
			t.Fatalf("seed %d: %v\n%sgot  %q\ntrue %q", seed, wrong, document(specs...), outcomes(got), outcomes(truth))
		}
		for _, v := range got {
			if slices.ContainsFunc(recorded, func(e event.Event) bool { return e.ID == v.Trigger && e.Unsure }) && v.Outcome != verdict.Inconclusive {
				decided[compile(t, specs...).Rules[v.Rule[1]-'0'].Kind.String()]++
			}
		}
	}
	if len(decided) != 4 {
		t.Errorf("unsure triggers were decided only for %v", decided)
	}
}

func TestWhatAnUnsureEventStillDecides(t *testing.T) {
	const lost = " lost-context:1"
	for _, c := range []struct{ rule, events, want string }{
		{"when: t; require: a -> b", "s:1 a; s:2 b" + lost + "; s:3 t", "r0 s:3 satisfied"},
		{"when: t; require: a", "s:1 a; u:1 t" + lost, "r0 u:1 unsure"},
		{"when: t; require: a", "s:1 a" + lost + "; u:1 t", "r0 u:1 violated"},
		{"when: t; require: a -> not x -> b", "s:1 a; s:2 b; s:3 t" + lost, "r0 s:3 satisfied"},
		{"when: t; require: a -> not x -> b", "s:1 a; s:2 b" + lost + "; s:3 t", "r0 s:3 unsure"},
		{"when: t; require: a -> not x", "s:1 a; s:2 t" + lost, "r0 s:2 unsure"},
		{"when: t; forbid: a", "s:1 a; s:2 t" + lost, "r0 s:2 violated"},
		{"when: t; forbid: a", "s:1 t; u:1 a" + lost, "r0 s:1 satisfied, r0 unordered"},
		{"when: t; forbid: a -> b", "s:1 t; u:1 a; v:1 b" + lost, "* unsure, r0 s:1 satisfied"},
		{"when: t; expect: a; within: 1s", "s:1 t" + lost + "; s:2 a", "r0 s:1 satisfied"},
		{`when: t; assert: count("t") <= 1`, "s:1 t" + lost + "; s:2 t", "r0 s:1 unsure, r0 s:2 violated"},
		{`when: t; assert: max("t", attrs.n) > 1`, "s:1 t" + lost + ` {"n":2}`, "r0 s:1 satisfied"},
		{`when: t; assert: sum("t", attrs.n) > 1`, "s:1 t" + lost + ` {"n":2}`, "r0 s:1 unsure"},
		{"never: a, a", "s:1 a" + lost + "; u:1 a", "r0 violated"},
		{"never: a -> b", "s:1 a" + lost, ""},
		{"never: a -> b", "s:1 a; u:1 b" + lost, "* unsure"},
		{"never: a || b", "s:1 a; u:1 b" + lost, "* unsure"},
	} {
		m := load(t, compile(t, c.rule), nil)
		foldAll(m, script(c.events))
		m.Expire(Forever)
		if got := strings.Join(outcomes(m.Verdicts()), ", "); got != c.want {
			t.Errorf("%s on %s: got %q, want %q", c.rule, c.events, got, c.want)
		}
	}
}

func TestAnOpenQuestionHoldsLaterDeadlinesAndIsAskedAgain(t *testing.T) {
	m := load(t, compile(t, "when: t; expect: a; within: 1s"), nil)
	events := script("s:1 t; u:1 a ?w?1:1")
	events[1].Told = &event.Told{Pending: true}
	foldAll(m, events)
	var asked []time.Duration
	for range 3 {
		m = load(t, m.rules, stateOf(m))
		now := m.Summary().Deadline
		m.Expire(now)
		if due := m.DueQuestions(); len(due) != 1 || due[0].ID != events[1].ID || !slices.Equal(due[0].After, events[1].After) {
			t.Fatalf("at %v it asks %v", now, due)
		}
		wantVerdicts(t, m)
		asked = append(asked, now)
	}
	if want := []time.Duration{limits.AskAtHome, 2 * limits.AskAtHome, 4 * limits.AskAtHome}; !slices.Equal(asked, want) {
		t.Errorf("asked at %v, want %v", asked, want)
	}
	answer := event.Event{ID: events[1].ID, Told: &event.Told{Answer: true, After: []event.ID{events[0].ID}}}
	m.Fold(&answer, 9*time.Second, timeout)
	wantVerdicts(t, m, "r0 s:1 satisfied")
	state := stateOf(m)
	events[1].Told = &event.Told{Unsure: true}
	if m.Fold(&events[1], 9*time.Second, timeout) != Repeat || !slices.Equal(stateOf(m), state) || m.Summary().Deadline != 0 {
		t.Errorf("a repeat with another answer changed the monitor: %+v", m.Summary())
	}
}
