package monitor

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// largeCases mostly have no match, so that a search cannot stop early.
var largeCases = []struct {
	name, rule string
	shape      shape
}{
	{"chain", "when: t; require: a -> b", line},
	{"chain-backward", "when: t; require: a -> b", backward(line)},
	{"chain-shuffled", "when: t; require: a -> b", shuffled(web)},
	{"chain-apart", "when: t; require: a -> b", apart},
	{"long-chain", "when: t; require: z -> a -> b -> a -> b -> a -> b", web},
	{"not-between", "when: t; require: a -> not b -> t -> not a", web},
	{"not-blocks-all", "when: t; forbid: a -> not (a | b | t) -> b -> not (a | b | t)", line},
	{"concurrent", "when: t; forbid: a || b", line},
	{"concurrent-where", "when: t; forbid: a as x || b as y; where: x.id == y.id", web},
	{"commas", "never: a, a, a, b, b, b, t -> t, z", web},
	{"duplicate", "never: (a | b) as x, (a | b) as y; where: x.id == y.id", web},
	{"join-trigger", "when: t as t; require: a as x -> b; where: x.id == t.id", web},
	{"join-ends", "never: a as x -> b -> t as y; where: x.id == y.id", line},
	{"join-chains", "when: t; require: a as x, b as y; where: x.id == y.id", web},
	{"inequality", "when: t; require: a as x -> b as y; where: x.id > y.id", line},
	{"same-user", "never: a as x -> a as y; where: x.site != y.site", line},
	{"three-users", "never: a as x, a as y, a as z; where: x.user != y.user && y.user != z.user && x.user != z.user", web},
	{"last-not", "when: t; require: a -> not b", web},
	{"never-concurrent", "never: a as x || b as y; where: x.site != y.site", web},
	{"join-old", "when: t as t; require: a as x; where: x.id * 2 == t.id", line},
	{"tied-not", "when: t; require: z, a as x -> not b[attrs.id == x.id]", web},
	{"tied-not-blocks-all", "when: t; forbid: a as x -> not *[attrs.id == x.id + 1] -> t -> not *", line},
	{"any", "when: t; require: z -> not *", web},
	{"unlinked-where", "when: t as t; forbid: a as x; where: x.id == t.id", apart},
	{"total", `when: t; assert: sum("t", attrs.id) <= sum("a", attrs.id)`, line},
	{"total-trigger", `when: t as t; assert: count("t", attrs.id == t.id) == 1`, line},
	{"expect", "when: t; expect: a; within: 1h", web},
	{"expect-unanswered", "when: t as t; expect: a as x; within: 1h; where: x.id == t.id", line},
}

func TestNoLimitWithinPromisedSizes(t *testing.T) {
	for _, c := range largeCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			m := load(t, compile(t, c.rule), nil)
			events := c.shape(tenEach(promisedEvents), "a", "b", "t")
			foldAll(m, events)
			m.Expire(Forever)
			want := 0
			for _, e := range events {
				if e.Type == "t" && strings.HasPrefix(c.rule, "when") {
					want++
				}
			}
			if s, got := m.Summary(), len(m.Verdicts()); s != (Summary{Events: promisedEvents}) || got != want {
				t.Errorf("%+v with %d verdicts, want %d", s, got, want)
			}
			if size := len(stateOf(m)); size > 400<<10 {
				t.Errorf("the state has %d bytes", size)
			}
		})
	}
}

func TestRunOfScansIsOneEntry(t *testing.T) {
	for _, rule := range []string{
		"when: t; require: a", "when: t; require: scan -> scan", "when: t; require: scan -> not a", "never: scan || a", "when: scan; forbid: a",
	} {
		for _, order := range []string{"forward", "backward"} {
			m := load(t, compile(t, rule), nil)
			for i := range promisedEvents {
				seq := i + 1
				if order == "backward" {
					seq = promisedEvents - i
				}
				e := newEvent("depot", seq, "scan", "")
				m.Fold(&e, 0, timeout)
			}
			if size := len(stateOf(m)); size > 4<<10 {
				t.Errorf("%s, %s: the state has %d bytes", rule, order, size)
			}
		}
	}
}

func TestLateEventMayNameAnyOldSeq(t *testing.T) {
	r := compile(t, "when: t; require: scan, scan, scan -> not x", "when: t; require: mark")
	m := load(t, r, nil)
	for seq := 1; seq <= 2000; seq++ {
		e := newEvent("depot", seq, map[bool]string{true: "mark", false: "scan"}[seq == 1000], "")
		m.Fold(&e, 0, timeout)
	}
	m = load(t, r, stateOf(m))
	foldAll(m, script("a:1 t depot:2; b:1 t depot:999; c:1 t depot:1000"))
	wantVerdicts(t, m, "r0 a:1 violated", "r0 b:1 satisfied", "r0 c:1 satisfied", "r1 a:1 violated", "r1 b:1 violated", "r1 c:1 satisfied")
}

// Each event follows every event of the round before, so no edge implies another.
func TestDenseClocks(t *testing.T) {
	t.Parallel()
	const sources, rounds = 200, 10
	r := compile(t, "when: a; require: a -> a")
	var events []event.Event
	for round := range rounds {
		for s := range sources {
			var after []event.ID
			for _, e := range events[max(0, round-1)*sources : round*sources] {
				after = append(after, e.ID)
			}
			events = append(events, newEvent(fmt.Sprint("s", s), round+1, "a", "", after...))
		}
	}
	slices.Reverse(events)
	m := load(t, r, nil)
	foldAll(m, events)
	violated := slices.DeleteFunc(m.Verdicts(), func(v verdict.Verdict) bool { return v.Outcome == verdict.Satisfied })
	if s := load(t, r, stateOf(m)).Summary(); len(violated) != 2*sources || s != (Summary{Events: sources * rounds}) {
		t.Errorf("%d violated, %+v", len(violated), s)
	}
}

// AbridgedValues allows no cut.
func TestFarPastTheSizes(t *testing.T) {
	big := strings.Repeat("x", 60_000)
	for _, c := range []struct {
		name, rule string
		events     int
		event      func(i int) event.Event
		maxSize    int
		// each says that every event is remembered, and so gets a verdict.
		each     bool
		encoding Encoding
	}{
		{"facts", "when: a; require: a -> not b", 60_000, func(i int) event.Event { return newEvent("s", i, "a", "") }, 8 << 20, true, AbridgedValues},
		{"sources", "when: t; require: a", 70_000, func(i int) event.Event { return newEvent(fmt.Sprint("s", i), 1, "x", "") }, 8 << 20, false, AbridgedValues},
		{"unready", "when: t; require: a", 70_000, func(i int) event.Event { return newEvent("s", i+1, "x", "") }, 8 << 20, false, Pieces},
		{"names", "when: t; require: a", 700, func(i int) event.Event { return newEvent(fmt.Sprint(big, i), 1, "a", "") }, 31 << 20, false, AbridgedValues},
		{"attributes", "when: a as t; require: a as x; where: x.v < t.v", 12_000, func(i int) event.Event {
			return newEvent("s", i, "a", fmt.Sprintf(`{"v":"%d%s"}`, i, noise(4000)))
		}, 31 << 20, true, AbridgedValues},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := compile(t, c.rule)
			m := load(t, r, nil)
			m.WriteAtMost(c.encoding)
			for i := range c.events {
				e := c.event(i + 1)
				m.Fold(&e, 0, timeout)
			}
			got := outcomes(m.Verdicts())
			if len(got) == 0 || got[0] != "* limit" || c.each && len(got) != c.events+1 {
				t.Errorf("%d verdicts, starting with %q", len(got), got[:min(len(got), 1)])
			}
			if state := stateOf(m); len(state) > c.maxSize || load(t, r, state).Summary() != m.Summary() {
				t.Errorf("the state has %d bytes, or does not load", len(state))
			}
		})
	}
}

func TestWorkOfOneFoldIsBounded(t *testing.T) {
	t.Parallel()
	m := load(t, compile(t, "when: t as t; require: a as x, a as y, a as z; where: x.n + y.n + z.n == t.n", "when: t; require: a"), nil)
	const n = promisedEvents + 500
	for seq := 1; seq <= n; seq++ {
		e := newEvent("s", seq, map[bool]string{true: "a", false: "other"}[seq <= 500], fmt.Sprintf(`{"n":%d}`, seq))
		m.Fold(&e, 0, timeout)
	}
	foldAll(m, script(`x:1 t s:500 {"n":0}; y:1 t s:500 {"n":1497}; z:1 t s:3 {"n":0}`))
	wantVerdicts(t, m, "* limit", "r0 x:1 limit", "r0 y:1 satisfied", "r0 z:1 violated", "r1 x:1 satisfied", "r1 y:1 satisfied", "r1 z:1 satisfied")
}

func TestAllPairsWithinPromisedSizes(t *testing.T) {
	t.Parallel()
	m := load(t, compile(t, "when: t as t; require: a as x -> b as y; where: x.id + y.id == t.id"), nil)
	events := line(tenEach(promisedEvents-10), "a", "b")
	foldAll(m, append(events, newEvent("x", 1, "t", `{"id":-1}`, events[len(events)-1].ID)))
	wantVerdicts(t, m, "r0 x:1 violated")
}

func TestSumOfThreeWithinPromisedSizes(t *testing.T) {
	t.Parallel()
	m := load(t, compile(t, "when: t as t; require: a as x, b as y, c as z; where: x.id + y.id + z.id == t.id"), nil)
	events := line(tenEach(4000), "a", "b", "c")
	foldAll(m, append(events, newEvent("x", 1, "t", `{"id":-1}`, events[len(events)-1].ID)))
	wantVerdicts(t, m, "r0 x:1 violated")
}

// No index serves this rule, and CEL's loop makes each pair count as a great deal of work.
func TestWorkIsUnboundedWithinPromisedSizes(t *testing.T) {
	t.Parallel()
	m := load(t, compile(t, "when: t as t; require: a as x, b as y; where: x.list.exists(i, i == y.n * t.n)"), nil)
	const n = 50
	for seq := 1; seq <= n; seq++ {
		e := newEvent("s", seq, []string{"a", "b"}[seq%2], fmt.Sprintf(`{"list":[%s-%d],"n":%[2]d}`, strings.Repeat("0,", 1000), seq))
		m.Fold(&e, 0, timeout)
	}
	before := m.work.Charged()
	foldAll(m, script(fmt.Sprintf(`x:1 t s:%d {"n":1}`, n)))
	wantVerdicts(t, m, "r0 x:1 violated")
	if work := m.work.Charged() - before; work < 10*effort.Search {
		t.Errorf("the search took only %d units of work", work)
	}
}

func TestDeepValuesAreCompared(t *testing.T) {
	deep := func(n string) string {
		return `{"v":` + strings.Repeat("[", 32_700) + n + strings.Repeat("]", 32_700) + "}"
	}
	m := load(t, compile(t, "when: t as t; require: a as x; where: x.v == t.v && [x.v] == [t.v]"), nil)
	foldAll(m, []event.Event{newEvent("s", 1, "a", deep("1")), newEvent("s", 2, "t", deep("1.0")), newEvent("s", 3, "t", deep("2"))})
	wantVerdicts(t, m, "r0 s:2 satisfied", "r0 s:3 violated")
}

// These histories have several bands of facts. Few events are triggers, for the sake of the brute force.
func TestLongHistoriesEqualBruteForce(t *testing.T) {
	specs := []string{
		"when: t; require: a -> not b", "when: t; forbid: c -> not (a | b)", "when: t; require: c || b",
		"when: t as t; require: a as x; where: x.id * 2 == t.id", "never: c as x || c as y; where: x.id < 300 && y.id > 1200",
		"when: t; require: c as x, c as y; where: x.id + 300 < y.id && x.user != y.user", "when: t; forbid: c -> not t, c",
		"when: c; expect: t; within: 1h", "when: c as c; expect: t as t; within: 1h; where: c.user == t.user",
	}
	types := append(slices.Repeat([]string{"a", "b"}, 30), "c", "t")
	for name, shape := range scalingShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			events := shape(tenEach(1700), types...)
			want, err := oracle.Evaluate(document(specs...), events)
			if err != nil {
				t.Fatal(err)
			}
			m := load(t, compile(t, specs...), nil)
			foldAll(m, events)
			m.Expire(Forever)
			wantVerdicts(t, m, outcomes(want)...)
		})
	}
}

func TestSupervisorStopsALongRelease(t *testing.T) {
	m := load(t, compile(t, "when: t; require: a"), nil)
	var events []event.Event
	var clock []event.ID
	for i := range 300 {
		events = append(events, newEvent(fmt.Sprint("s", i), 1, "other", "", slices.Clone(clock)...))
		clock = append(clock, events[i].ID)
	}
	foldAll(m, events[1:])
	m.Supervise(func() bool { return false })
	if result := m.Fold(&events[0], 0, timeout); result != Abandoned {
		t.Errorf("got result %d", result)
	}
}

func TestSupervisorStopsALongGuard(t *testing.T) {
	m := load(t, compile(t, "when: t[attrs.a.all(x, !(x in attrs.b))]; require: a"), nil)
	e := newEvent("s", 1, "t", `{"a":[`+strings.Repeat("1,", 2000)+`1],"b":[`+strings.Repeat("2,", 2000)+`2]}`)
	asked := 0
	m.Supervise(func() bool { asked++; return asked < 10 })
	if result := m.Fold(&e, 0, timeout); result != Abandoned || asked != 10 {
		t.Errorf("got result %d after %d questions", result, asked)
	}
}

// No turn of these loops reads an attribute.
func TestSupervisorStopsAnEndlessGuard(t *testing.T) {
	m := load(t, compile(t, "when: t[[attrs.a].all(l, l.all(x, l.all(y, l.all(z, x == z))))]; require: a"), nil)
	e := newEvent("s", 1, "t", `{"a":[`+strings.Repeat("1,", 30_000)+`1]}`)
	asked := 0
	m.Supervise(func() bool { asked++; return asked < 10 })
	if result := m.Fold(&e, 0, timeout); result != Abandoned {
		t.Errorf("got result %d after %d questions", result, asked)
	}
}

func TestNestedLoopsGetTheirAnswer(t *testing.T) {
	t.Parallel()
	m := load(t, compile(t,
		"when: t as t; require: a as x; where: x.v.all(i, t.v.exists(j, i == j))", "when: t[attrs.v.all(i, attrs.v.all(j, i + j > 0))]; require: a",
	), nil)
	ones := strings.Repeat("1,", 700)
	foldAll(m, []event.Event{newEvent("s", 1, "a", `{"v":[`+strings.Repeat("2,", 700)+`2]}`), newEvent("s", 2, "t", `{"v":[`+ones+`2]}`)})
	wantVerdicts(t, m, "r0 s:2 satisfied", "r1 s:2 satisfied")
}

func TestAllPairsOfTextsWithinPromisedSizes(t *testing.T) {
	t.Parallel()
	m := load(t, compile(t, "when: t; require: a as x, b as y; where: x.path.startsWith(y.path)"), nil)
	for seq := 1; seq < promisedEvents; seq++ {
		e := newEvent("s", seq, []string{"a", "b"}[seq%2], fmt.Sprintf(`{"path":"/%d/"}`, seq))
		m.Fold(&e, 0, timeout)
	}
	foldAll(m, script(fmt.Sprintf("x:1 t s:%d", promisedEvents-1)))
	wantVerdicts(t, m, "r0 x:1 violated")
}

func TestForgottenEdgeGivesNoVerdict(t *testing.T) {
	t.Parallel()
	m := load(t, compile(t, "when: t; require: b", "when: t; forbid: a -> not c; unordered: ignore"), nil)
	m.WriteAtMost(AbridgedValues) // which allows no cut
	seq := 0
	for !m.Summary().Marked {
		seq++
		e := newEvent("s", seq, "a", "")
		m.Fold(&e, 0, timeout)
	}
	foldAll(m, script(fmt.Sprintf("s:%d b; x:1 other s:%d; y:1 t x:1; y:1 t x:1; z:1 t", seq+1, seq+1)))
	wantVerdicts(t, m, "* limit", "r0 y:1 limit", "r0 z:1 violated", "r1 y:1 limit", "r1 z:1 satisfied")

	m.WriteAtMost(Pieces)
	foldAll(m, script("y:2 other; y:3 t; y:4 c; y:5 t; y:6 a; y:7 b; y:8 t"))
	wantVerdicts(t, m, "r0 y:3 limit", "r0 y:5 limit", "r0 y:8 satisfied", "r1 y:3 limit", "r1 y:5 satisfied", "r1 y:8 violated")
}

// BenchmarkHop is the work for one event in a cluster: load the state, fold, and take the results.
func BenchmarkHop(b *testing.B) {
	r, events := compile(b, parcelRules...), parcel()
	var m Monitor
	var state []byte
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if i%len(events) == 0 {
			state = state[:0]
		}
		if err := m.Load(r, "k", state); err != nil {
			b.Fatal(err)
		}
		m.Fold(&events[i%len(events)], 0, timeout)
		m.Verdicts()
		m.Summary()
		next, keep := m.State()
		state = append(state[:keep], next[keep:]...)
	}
	m2 := load(b, r, nil)
	foldAll(m2, events)
	b.ReportMetric(float64(len(stateOf(m2))), "state-bytes")
}

// BenchmarkLoadLarge loads the state of 10,000 events from 1,000 sources.
func BenchmarkLoadLarge(b *testing.B) {
	r := compile(b, "when: t; require: a -> b")
	m := load(b, r, nil)
	foldAll(m, web(tenEach(promisedEvents), "a", "b", "t"))
	state := stateOf(m)
	for b.Loop() {
		if err := m.Load(r, "k", state); err != nil {
			b.Fatal(err)
		}
	}
}
