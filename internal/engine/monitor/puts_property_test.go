package monitor

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// These test that after a put each wait follows the new rules, and each debt has an heir or belongs to the key.

// put gives the key other rules. Its last event came at lastFold.
func (l *live) put(text []byte, lastFold time.Duration) {
	next := parsed(l.tb, text).Entity("thing")
	l.step(func(m *Monitor) { m.SetTimeout(timeout); m.Adopt(next, lastFold) })
}

// file is a rules file whose parts a put can change one at a time.
type file struct {
	settle string
	specs  map[string]string
}

func (f file) text() []byte {
	text := "entity: thing\nends: [end]\nrules:"
	if len(f.specs) == 0 {
		text = "entity: thing\nrules: []"
	}
	for _, name := range slices.Sorted(maps.Keys(f.specs)) {
		text += fmt.Sprintf("\n  - name: %s\n    %s", name, strings.ReplaceAll(f.specs[name], "; ", "\n    "))
	}
	if f.settle != "" {
		text += "\nsettle: " + f.settle
	}
	return []byte(text + "\n")
}

// wait is that of a library's doubt, or 0 if it never settles.
func (f file) wait() time.Duration {
	wait, _ := time.ParseDuration(cmp.Or(f.settle, rules.DefaultSettle.String()))
	return wait
}

var anyWait = regexp.MustCompile(`(within|wait): [\w.]+`)

// untimedRule gives one whose time does not run out while events come.
func (g *generator) untimedRule() string {
	if spec := g.anyRule(2); g.chance(50) && !strings.Contains(spec, "expr") {
		return anyWait.ReplaceAllString(spec, "$1: 50h")
	}
	return "when: " + g.oneOf("a", "b") + g.oneOf("; require: ", "; forbid: ") + g.oneOf("a", "b", "c")
}

func (g *generator) anySettle() string { return g.oneOf("", "", "1s", "1s", "20s", "10m", "never") }

// amended renames, changes or removes a rule, or changes "settle".
func (g *generator) amended(f file) file {
	f.specs = maps.Clone(f.specs)
	name, other := g.oneOf("p", "q"), g.oneOf("p", "q", "r")
	switch spec := f.specs[name]; {
	case g.chance(40):
		f.settle = g.anySettle()
	case g.chance(10):
		clear(f.specs)
	case spec == "" || g.chance(30):
		f.specs[name] = g.untimedRule()
	default:
		if delete(f.specs, name); g.chance(70) {
			f.specs[other] = spec
		}
	}
	return f
}

// overtaken has a few events come much later than they were emitted.
func (g *generator) overtaken(events []event.Event) []event.Event {
	for range g.IntN(3) {
		i := g.IntN(len(events))
		late := events[i]
		events = slices.Delete(events, i, i+1)
		events = slices.Insert(events, min(i+g.IntN(10), len(events)), late)
	}
	return events
}

// laggingFlow returns one flow and its events as they arrive. One has lost its context, and those before it come late.
func (g *generator) laggingFlow(events int) (history, arrivals []event.Event) {
	for i, e := range g.soManyFlows(1, events, 0) {
		e.ID, e.After, e.Unsure, e.Resumes = event.ID{Source: fmt.Sprint("p", i), Seq: 1}, nil, false, false
		if i > 0 {
			e.After = []event.ID{history[i-1].ID}
		}
		history = append(history, sealed(e))
	}
	lost := 1 + g.IntN(events-1)
	arrivals = slices.Clone(history[lost:])
	arrivals[0].After = []event.ID{event.Lost}
	arrivals[0] = sealed(arrivals[0])
	return history, slices.Insert(arrivals, 1+g.IntN(len(arrivals)), history[:lost]...)
}

func TestNoPutHidesAWrongSettledVerdictOrKeepsAnOldWait(t *testing.T) {
	t.Parallel()
	var settled, excused int
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 72)), values: 3}
		now := file{g.anySettle(), map[string]string{"p": g.untimedRule(), "q": g.untimedRule()}}
		l, events := newLive(t, now.text()), 2+g.IntN(12)
		if seed%20 == 0 {
			events, l.pieces.cuts = 40, CutSizes{Recent: 4 + g.IntN(12), Idle: g.IntN(4), Facts: 4 + g.IntN(100), Open: 100}
		}
		history, recorded := g.laggingFlow(events)
		if g.chance(30) {
			history, recorded = g.doubtfulHistory(events)
		}
		story := string(now.text())
		fail := func(problem ...any) { t.Fatalf("seed %d: %s\n%s", seed, fmt.Sprint(problem...), story) }
		var doubted time.Duration
		var wrong []verdict.Instance
		marked := false
		// check is due before the rules change.
		check := func() {
			truth, err := oracle.Evaluate(now.text(), history)
			if err != nil {
				fail(err)
			}
			for _, v := range l.verdicts {
				marked = marked || isMark(v)
				if i := slices.IndexFunc(truth, func(w verdict.Verdict) bool { return w.Instance == v.Instance }); v.Settled {
					if settled++; now.wait() == 0 || v.UnixMilli < (doubted+now.wait()).Milliseconds() {
						fail(v.Instance, " has settled too soon")
					}
					if oracle.Misleads([]verdict.Verdict{v}, truth[max(i, 0):i+1]) != nil {
						wrong = append(wrong, v.Instance)
					}
				}
			}
			l.verdicts = nil
		}
		for _, e := range g.overtaken(recorded) {
			if _, doubt := pastOfEvent(&e); doubt.source != noDoubt {
				doubted = cmp.Or(doubted, l.now)
			}
			l.fold(e)
			lastFold := l.now
			l.pass(time.Duration(g.oneOfInts(10, 2000, 8000)) * time.Millisecond)
			if story += string(linesOf([]event.Event{e})); g.IntN(events) < 3 {
				check()
				now = g.amended(now)
				l.put(now.text(), lastFold)
				story += string(now.text())
			}
		}
		if l.pass(now.wait() + timeout + 2*rollCall); l.step(func(*Monitor) {}).Settling {
			fail("a doubt still waits")
		}
		if check(); len(wrong) > 0 && !marked {
			fail(wrong, " settled wrongly, and the key has no mark")
		}
		excused += len(wrong)
	}
	if t.Logf("%d verdicts have settled, %d of them wrongly", settled, excused); settled < *seeds/20 || excused == 0 {
		t.Error("too few")
	}
}

// timed is a trigger and its two answers, each with the time of its emit.
func (g *generator) timed(from time.Duration) []event.Event {
	events := script("s:1 t; u:1 a s:1; v:1 a s:1")
	for i := range events {
		events[i].Emitted = from + time.Duration(min(i, 1)*g.IntN(12))*time.Second
	}
	return events
}

func timedRules(until, expect int) []byte {
	return document(fmt.Sprintf(`when: t; until: count("a") >= 2; within: %ds`, until), fmt.Sprintf("when: t; expect: a; within: %ds", expect))
}

// Deadlines fire only at the end, as while a backlog is delivered.
func TestNoPutPassesALateAnswerOrForgetsIt(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 73))}
		within := map[string]int{"r0": 1 + g.IntN(12), "r1": 1 + g.IntN(12)}
		l := newLive(t, timedRules(within["r0"], within["r1"]))
		events, shortest, story := g.timed(l.now), maps.Clone(within), fmt.Sprint(within)
		timely := func(seconds int) (n int) {
			for _, e := range events[1:] {
				if !isLate(e.Emitted, events[0].Emitted+time.Duration(seconds)*time.Second) {
					n++
				}
			}
			return n
		}
		check := func() {
			for _, v := range l.verdicts {
				needs := map[string]int{"r0": 2, "r1": 1}[v.Rule]
				switch seen[v.Reason.String()]++; {
				case v.Outcome == verdict.Satisfied && timely(within[v.Rule]) < needs:
					t.Fatalf("seed %d: %s passes with a late answer: %s", seed, v.Rule, story)
				case v.Reason == verdict.Overdue && !slices.Contains(l.late, v.Instance):
					t.Fatalf("seed %d: %s is not resolved, though it has all its answers: %s", seed, v.Rule, story)
				case v.Reason == verdict.Overdue && shortest[v.Rule] == within[v.Rule] && !strings.Contains(story, "shorter "+v.Rule) && timely(within[v.Rule]) >= needs:
					t.Fatalf("seed %d: %s is overdue, though its answers were in time: %s", seed, v.Rule, story)
				}
			}
			l.verdicts = nil
		}
		for _, e := range events {
			l.now = max(l.now, e.Emitted) + time.Duration(g.oneOfInts(0, 0, 3))*time.Second
			l.fold(e)
			story += fmt.Sprintf("; %s of %v at %v", e.Source, e.Emitted, l.now)
			if check(); g.chance(50) {
				name, next := g.oneOf("r0", "r0", "r1"), 1+g.IntN(12)
				if next < within[name] {
					story += "; shorter " + name
				}
				within[name], shortest[name] = next, min(shortest[name], next)
				l.put(timedRules(within["r0"], within["r1"]), l.now)
				story += fmt.Sprint("; put ", within)
			}
		}
		l.pass(time.Minute)
		check()
	}
	if seen["match"] == 0 || seen["overdue"] == 0 {
		t.Errorf("that tests too little: %v", seen)
	}
}

func TestAPutOfTheSameRulesChangesNothing(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/12; seed++ {
		run := func(puts bool) (lines []string) {
			g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 74)), values: 3}
			text := anyWait.ReplaceAll(file{g.anySettle(), map[string]string{"p": g.anyRule(2), "q": g.untimedRule()}}.text(), []byte("$1: 3s"))
			l := newLive(t, text)
			_, recorded := g.doubtfulHistory(2 + g.IntN(12))
			for _, e := range g.overtaken(recorded) {
				e.Emitted = l.now - time.Duration(g.oneOfInts(0, 0, 4))*time.Second
				if l.fold(e); puts {
					l.put(text, l.now)
				}
				l.pass(time.Duration(g.oneOfInts(10, 2000, 8000)) * time.Millisecond)
			}
			l.pass(time.Hour)
			for _, v := range l.verdicts {
				lines = append(lines, fmt.Sprint(v.Instance, v.Outcome, v.Reason, v.Settled, v.UnixMilli, slices.Contains(l.late, v.Instance)))
			}
			slices.Sort(lines)
			return lines
		}
		if got, want := run(true), run(false); !slices.Equal(got, want) {
			t.Fatalf("seed %d:\nwith puts %q\nwithout   %q", seed, got, want)
		}
	}
}
