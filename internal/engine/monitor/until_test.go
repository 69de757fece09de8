package monitor

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

// The late part is folded first, so the state must still know of its lateness when a timely one completes the count.
func TestALateEventCountsOnlyForInstancesThatAllowIt(t *testing.T) {
	const s = time.Second
	for _, rewind := range []time.Duration{0, 50 * s} {
		m := load(t, compile(t, `when: t as t; until: count("p") >= 2; within: {expr: t.s}`), nil)
		events := script(`a:1 t {"s":2}; a:2 t {"s":9}; b:1 p a:2; c:1 p a:2; d:1 p a:2`)
		for i, arrived := range []time.Duration{100 * s, 100 * s, 105 * s} {
			events[i].Emitted = arrived
			m.Fold(&events[i], arrived, timeout)
		}
		m.Rewind(rewind)
		for i, want := range []string{"r0 a:2 satisfied", "r0 a:1 satisfied"} {
			m = load(t, m.rules, stateOf(m))
			events[3+i].Emitted = 101*s - rewind
			m.Fold(&events[3+i], 106*s-rewind, timeout)
			wantVerdicts(t, m, want)
		}
	}
}

func TestATimelyTryCountsAfterALateOne(t *testing.T) {
	const s = time.Second
	m := load(t, compile(t, `when: t; until: count("p") >= 2; within: 2s`, "when: t; expect: p[attrs.ok]; order: any; within: 2s", "when: t; expect: t; order: any; within: 2s"), nil)
	events := script(`a:1 t; b:1 p a:1 {"ok":true}; c:1 p a:1; a:1 t; b:1 p a:1 {"ok":true}`)
	for i, arrived := range []time.Duration{100 * s, 105 * s, 101 * s, 100 * s, 101 * s} {
		wantVerdicts(t, m)
		events[i].Emitted = arrived
		m.Fold(&events[i], 100*s+time.Duration(i)*5*s, timeout)
	}
	wantVerdicts(t, m, "r0 a:1 satisfied", "r1 a:1 satisfied")
}

func TestStatedDeadlinesFireEachAtItsTime(t *testing.T) {
	const s = time.Second
	m := load(t, compile(t, "when: t; expect: a; within: 4s", "when: t as t; expect: a; within: {expr: t.s, max: 4s}", "when: t; require: a; unlinked: {wait: 3s}"), nil)
	m.Fold(&script(`a:1 t {"s":1.5}`)[0], 100*s, timeout)
	m.Postpone(100*s, 110*s, timeout)
	for _, due := range []struct {
		at   time.Duration
		want string
	}{{111*s + s/2, "r1 a:1 overdue"}, {113 * s, "r2 a:1 violated"}, {114 * s, "r0 a:1 overdue"}} {
		if m = load(t, m.rules, stateOf(m)); m.Summary().Deadline != due.at {
			t.Fatalf("the next deadline is %v, want %v", m.Summary().Deadline, due.at)
		}
		m.Expire(due.at)
		wantVerdicts(t, m, due.want)
	}
}

func TestAMonitorThatLostEventsTakesNoMissingLinkForAViolation(t *testing.T) {
	m := load(t, compile(t, "when: t; require: a; unlinked: {wait: 3s}"), nil)
	m.Mark(verdict.StateLost, "lost")
	foldAll(m, script("a:1 t"))
	m.Expire(Forever)
	wantVerdicts(t, m, "* state_lost", "r0 a:1 missing_event")
}

// Most triggers stay open to the end of these logs.
func TestWaitingRulesDoNotTakeQuadraticWork(t *testing.T) {
	for spec, sources := range map[string]int{
		"expect: a as a; order: any; where: a.n == -t.n; within: 9d":   2,
		"expect: a; order: any; within: 1s":                            2,
		`until: count("a", attrs.pair == t.pair) > 1; within: 9d`:      1,
		`until: distinct("a", attrs.n) > 99; within: 10m`:              1,
		"given: a as a; where: a.n == -t.n; expect: a; within: 9d":     1,
		"require: a as a; where: a.n == -t.n; unlinked: {wait: 1s}":    2,
		"require: a, a as a; where: a.n == -t.n; unlinked: {wait: 1s}": 1,
		"require: a -> not t -> a; unlinked: {wait: 1s}":               1,
	} {
		effort := func(events int) int64 {
			m := load(t, compile(t, "when: t as t; "+spec), nil)
			for i := range events {
				m.Fold(new(sealed(event.Event{
					ID: event.ID{Source: fmt.Sprint("s", i%sources), Seq: uint64(1 + i/sources)}, Type: "ta"[i%2:][:1],
					Attrs: fmt.Appendf(nil, `{"n":%d,"pair":%d}`, i, i/2), Replayed: true, Time: fmt.Append(nil, 60*(1+i)),
				})), 0, timeout)
			}
			return m.work.Total()
		}
		if small, large := effort(500), effort(4000); large > 24*small {
			t.Errorf("%s: eight times the events take %d times the work", spec, large/small)
		}
	}
}

// untilGrowth returns an error if a rule's work grows much faster than a log in which every other event is its trigger.
// t.need grows with the log, and one trigger in ten has a t.few of 1.
func untilGrowth(t *testing.T, until string) error {
	effort := func(events int) int64 {
		m := load(t, compile(t, "when: t as t; within: 9d; until: '"+until+"'"), nil)
		for i := range events {
			attrs := fmt.Sprintf(`{"n":%d,"box":%d,"need":%d,"few":%d}`, i, i%7, events/8, 1+min(i%20, 1)*(events+i))
			m.Fold(new(newEvent("s", i+1, "ta"[i%2:][:1], attrs)), 0, timeout)
		}
		return m.work.Total()
	}
	small, large := effort(500), effort(4000)
	if t.Logf("%s: %d and %d", until, small, large); large > 24*small {
		return fmt.Errorf("%s: eight times the events take %d times the work", until, large/small)
	}
	return nil
}

func TestInstancesThatStayOpenDoNotMakeUntilQuadratic(t *testing.T) {
	for _, until := range []string{
		`count("a") > 99999`, `count("a") >= t.few`, `sum("a", attrs.n > 0 ? 0.5 : 0) >= t.few`,
		`distinct("a", attrs.box) > 7`, `distinct("a", attrs.n) >= t.few`, `max("a", attrs.box) > 6`, `max("a", attrs.n) >= t.few`, `min("a", attrs.n) < 0`,
		`count("a") > 0 && count("b") > 0`, `count("a") >= t.few || max("b", attrs.n) > 0`, `count("a") > t.absent`,
		`count("a", attrs.n == t.n + 1) > 1`, `count("a", attrs.n - t.n == 1) > 1`,
	} {
		if err := untilGrowth(t, until); err != nil {
			t.Error(err)
		}
	}
}

func TestInstancesThatEachNeedManyEventsDoNotMakeUntilQuadratic(t *testing.T) {
	known.Bug(t, untilGrowth(t, `count("a") >= t.need`), "times the work")
}

func TestAnElementThatReadsItsTriggerDoesNotMakeUntilQuadratic(t *testing.T) {
	known.Bug(t, untilGrowth(t, `max("a", attrs.n - t.n) > 99999`), "times the work")
}
