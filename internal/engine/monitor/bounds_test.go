package monitor

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/short"
)

func numbered(n int, spec func(i int) string) (specs []string) {
	for i := range n {
		specs = append(specs, spec(i))
	}
	return specs
}

func TestTheVerdictsOfOneTriggerComeInPortions(t *testing.T) {
	const count, portion = 300, 100_000
	r, source := compile(t, slices.Repeat([]string{"when: t; require: a"}, count)...), noise(60_000)
	gap := event.ID{Source: "gap", Seq: 1}
	for name, events := range map[string][]event.Event{
		"ready":    {newEvent(source, 1, "t", "")},
		"released": {newEvent(source, 1, "t", "", gap), newEvent("gap", 1, "a", "")},
		"dropped":  {newEvent(source, 1, "t", "", gap), sealed(event.Event{ID: gap, Dropped: true})},
		"timeout":  {newEvent(source, 1, "t", "", gap)},
	} {
		// The home must finish the work if the event is never folded again.
		for _, refolds := range []bool{true, false} {
			m, given := load(t, r, nil), map[string]int{}
			step := func(work func() bool) (more bool) {
				m = load(t, r, stateOf(m))
				m.Portion(portion)
				more = work()
				verdicts := m.Verdicts()
				if len(verdicts) > portion/len(source)+2 {
					t.Fatalf("%s: %d verdicts at once", name, len(verdicts))
				}
				for _, v := range verdicts {
					if v.Trigger.Source == source {
						given[v.Rule]++
					}
				}
				return more
			}
			for i := range events {
				for more := true; more; {
					more = step(func() bool { return m.Fold(&events[i], 0, timeout) == Unfinished && refolds })
				}
			}
			if refolds && name != "timeout" && len(given) != count {
				t.Errorf("%s: the event was acknowledged after %d verdicts", name, len(given))
			}
			for m.Summary().Deadline != 0 {
				step(func() bool { m.Expire(Forever); return false })
			}
			for _, rule := range r.Rules {
				if given[rule.Name] != 1 {
					t.Fatalf("%s: %s has %d verdicts", name, rule.Name, given[rule.Name])
				}
			}
		}
	}
}

// A supervisor gets a question for each fraction of a millisecond. Each of these takes far longer than a hundred.
func TestLongWorkOnOneEventCanBeStopped(t *testing.T) {
	const patience = 100
	list := func(item string, n int) string { return `{"v":[` + strings.Repeat(item+",", n) + "1]}" }
	for name, c := range map[string]struct {
		rules []string
		attrs string
	}{
		"exponents in a guard": {[]string{"never: a[1 in attrs.v]"}, list("1e-999", 8500)},
		"exponents in where":   {[]string{"never: a as x, a as y; where: x.v == y.v"}, list("1e-999", 8500)},
		"many guards":          {numbered(200, func(i int) string { return fmt.Sprintf("never: a[has(attrs.n%d)]", i) }), list("1", 30_000)},
		"a match":              {[]string{`never: a[attrs.v.matches(r"\pL{1,500}@")]`}, `{"v":"` + noise(60_000) + `"}`},
		"a sender's pattern":   {[]string{`never: a["".matches(attrs.v)]`}, `{"v":"(?i)` + strings.Repeat("[B-\U0001E942]", 100) + `"}`},
	} {
		m, questions := load(t, compile(t, c.rules...), nil), 0
		m.Supervise(func() bool { questions++; return questions < patience })
		if got := m.Fold(new(newEvent("s", 1, "a", c.attrs)), 0, timeout); got != Abandoned {
			t.Errorf("%s: result %d after %d questions", name, got, questions)
		}
	}
}

func wideClock(sources int) (clock []event.ID) {
	for i := range sources {
		clock = append(clock, event.ID{Source: fmt.Sprint("w", i), Seq: 1})
	}
	return clock
}

// workOf returns the work that f counts, which includes each edge that it reads.
func workOf(m *Monitor, f func()) int64 {
	before := m.work.Total()
	f()
	return m.work.Total() - before
}

func TestAGapIsLookedIntoOnceForAllItsWaiters(t *testing.T) {
	const sources, waiters = 900, 2000
	m, clock := load(t, compile(t, "when: t; require: a"), nil), wideClock(sources)
	for _, id := range clock {
		m.Fold(new(newEvent(id.Source, 1, "x", "")), 0, timeout)
	}
	for i := range maxGapHops - 1 {
		m.Fold(new(newEvent(fmt.Sprint("z", i), 1, "x", "", append(slices.Clone(clock), event.ID{Source: fmt.Sprint("z", i+1), Seq: 1})...)), 0, timeout)
	}
	for seq := range waiters {
		m.Fold(new(newEvent("z0", seq+2, "t", "")), 0, timeout)
	}
	if work := workOf(m, func() { m.Expire(Forever) }); work > waiters*sources || len(m.Verdicts()) != waiters+1 {
		t.Errorf("the work was %d, or verdicts are missing", work)
	}
}

func TestDroppedEventsThatArriveDoNotRereadEveryEdge(t *testing.T) {
	const sources, waiters, late = 200, 500, 100
	m := load(t, compile(t, "when: t; require: a"), nil)
	for seq := range waiters {
		m.Fold(new(newEvent("hub", seq+1, "x", "", wideClock(sources)...)), 0, timeout)
	}
	for seq := range uint64(late + 1) {
		m.Fold(new(sealed(event.Event{ID: event.ID{Source: "van", Seq: seq + 2}, Dropped: true})), 0, timeout)
	}
	work := workOf(m, func() {
		for seq := range late {
			m.Fold(new(newEvent("van", seq+2, "x", "")), 0, timeout)
		}
	})
	if work > 10*sources*waiters {
		t.Errorf("the work was %d", work)
	}
	// Only the last is still missing.
	m.Fold(new(newEvent("p", 1, "t", "", event.ID{Source: "van", Seq: late + 1})), 0, timeout)
	m.Fold(new(newEvent("q", 1, "t", "", event.ID{Source: "van", Seq: late + 2})), 0, timeout)
	wantVerdicts(t, m, "* dropped", "r0 q:1 dropped")
}

// The state of a tenth of the promised events must stay under a tenth of its limit.
func TestManyRulesLeaveRoomForThePromisedEvents(t *testing.T) {
	short.Skip(t)
	const events, count = promisedEvents / 10, 200
	guarded := func(i int) string {
		return "when: t; require: " + strings.Join(numbered(20, func(k int) string { return fmt.Sprintf("a[attrs.n == %d]", 20*i+k) }), " -> not b -> ")
	}
	awaited := func(i int) string { return fmt.Sprintf("when: a; expect: t; within: %dh", i+1) }
	for name, c := range map[string]struct {
		rule            func(int) string
		first           int
		replayed        bool
		want, satisfied int
	}{
		"guards": {guarded, 1, false, count, events / 20}, "unready": {guarded, 2, false, count, events / 20},
		"open": {awaited, 1, false, count * events, count * events}, "replayed": {awaited, 1, true, count * events, count * events},
	} {
		var home pieceStore
		m := load(t, compile(t, numbered(count, c.rule)...), nil)
		fold := func(seq int, typ string) {
			e := event.Event{Type: typ, ID: event.ID{Source: "s", Seq: uint64(seq)}, Attrs: fmt.Appendf(nil, `{"n":%d}`, seq-1)}
			e.Replayed, e.Time = c.replayed, []byte(`"2026-02-02T09:00:00.123Z"`)
			m.Fold(new(sealed(e)), 1<<60, timeout)
		}
		for seq := c.first; seq <= events; seq++ {
			fold(seq, "a")
		}
		if size := len(stateOf(m)); size > promisedBytes/10/3 {
			t.Errorf("%s: the state has %d bytes", name, size)
		}
		home.save(m)
		m.compact()
		m = load(t, m.rules, stateOf(m))
		home.serve(m)
		fold(1, "a")
		fold(events+1, "t")
		verdicts := m.Verdicts()
		satisfied := len(slices.DeleteFunc(slices.Clone(verdicts), func(v verdict.Verdict) bool { return v.Outcome != verdict.Satisfied }))
		if len(verdicts) != c.want || satisfied != c.satisfied {
			t.Errorf("%s: %d verdicts, of which %d are satisfied", name, len(verdicts), satisfied)
		}
	}
}

func TestInstancesThatShareARecordKeepTheirDeadlines(t *testing.T) {
	m := load(t, compile(t, "when: t; expect: a; within: 3s", "when: t; expect: b; within: 1s", "when: t; expect: c; within: 2s", "when: t; expect: d; within: 2562047h"), nil)
	const now = Forever / 2
	m.Fold(new(newEvent("s", 1, "t", "")), now, timeout)
	m.Fold(new(newEvent("s", 2, "b", "")), now, timeout)
	wantVerdicts(t, m, "r1 s:1 satisfied")
	for _, want := range []struct {
		rule string
		at   int64
	}{{"r2", int64(now + 2e9)}, {"r0", int64(now + 3e9)}, {"r3", int64(Forever)}} {
		m.compact()
		deadline := m.Summary().Deadline
		if int64(deadline) != want.at {
			t.Fatalf("%s is due at %d", want.rule, deadline)
		}
		m.Expire(deadline)
		wantVerdicts(t, m, want.rule+" s:1 overdue")
	}
}
