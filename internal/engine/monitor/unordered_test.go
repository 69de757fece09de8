package monitor

import (
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/model/event"
)

func TestUnorderedInEveryOrder(t *testing.T) {
	for _, c := range []struct {
		rule, history string
		unordered     bool
	}{
		{"when: t; forbid: a", "s:1 a; x:1 t; y:1 t", true},
		{"when: t; forbid: a; unordered: ignore", "s:1 a; x:1 t", false},
		{"when: t; forbid: a", "x:1 t; s:1 a x:1", false},
		{"when: t; forbid: a", "s:1 a; x:1 t s:1", false},
		{"when: t; forbid: a", "s:1 a; s:2 a; x:1 t s:1", true},
		{"when: t; forbid: a", "x:1 t; x:2 t; s:1 a x:1", true},
		{"when: t; forbid: a[attrs.gone]", "s:1 a; x:1 t", false},
		{"when: t; forbid: a -> not b", "s:1 a; s:2 b; x:1 t", true},
		{"when: t; forbid: a -> not b -> c", "s:1 a; s:2 b; s:3 c; x:1 t", false},
		{"when: t; forbid: a, b", "s:1 a; x:1 t; u:1 b x:1", false},
		{"when: t; forbid: a, b", "s:1 a; u:1 b; x:1 t u:1", true},
		{"when: t; forbid: a, b -> not c", "s:1 a; u:1 b; u:2 c; x:1 t u:2", false},
		{"when: t as t; forbid: a as a; where: a.n == t.n", `s:1 a {"n":1}; x:1 t {"n":2}; x:2 t s:1 {"n":1}`, false},
		{`when: t; assert: count("a", false) == 0`, "s:1 a; x:1 t", true},
		{`when: t; assert: count("t") < 5`, "s:1 t; x:1 t", true},
		{`when: t; assert: count("a") < 5`, "s:1 a; x:1 t s:1; s:2 a x:1; u:1 b", false},
	} {
		r := compile(t, c.rule)
		inEveryOrder(script(c.history), 0, func(events []event.Event) {
			m := load(t, r, nil)
			foldAll(m, events)
			got := slices.DeleteFunc(outcomes(m.Verdicts()), func(line string) bool { return line != "r0 unordered" })
			if len(got) > 1 || (len(got) == 1) != c.unordered {
				t.Fatalf("%s on %s: got %q", c.rule, c.history, got)
			}
		})
	}
}

func inEveryOrder(events []event.Event, from int, try func([]event.Event)) {
	if from == len(events) {
		try(events)
	}
	for i := from; i < len(events); i++ {
		events[from], events[i] = events[i], events[from]
		inEveryOrder(events, from+1, try)
		events[from], events[i] = events[i], events[from]
	}
}

func TestTriggersAloneMeetNoLimit(t *testing.T) {
	t.Parallel()
	const n = 40_000
	m := load(t, compile(t, "when: t; forbid: a"), nil)
	for seq := 1; seq <= n; seq++ {
		e := newEvent("s", seq, "t", "")
		m.Fold(&e, 0, timeout)
	}
	if got := len(m.Verdicts()); got != n || m.Summary().Marked {
		t.Fatalf("%d verdicts, %+v", got, m.Summary())
	}
	foldAll(m, script(fmt.Sprintf("x:1 a s:%d", n-1)))
	wantVerdicts(t, m, "r0 unordered")
}

func TestDigestsThatCollideIn32Bits(t *testing.T) {
	var first, second event.Event
	for seen, n := map[uint32]int{}, 1; first.Seq == 0; n++ {
		second = newEvent("s", 1, "a", fmt.Sprintf(`{"n":%d}`, n))
		if earlier := seen[uint32(second.Digest)]; earlier != 0 {
			first = newEvent("s", 1, "a", fmt.Sprintf(`{"n":%d}`, earlier))
		}
		seen[uint32(second.Digest)] = n
	}
	r := compile(t, "when: t; require: a")
	m := load(t, r, nil)
	m.Fold(&first, 0, timeout)
	m.compact()
	m = load(t, r, stateOf(m))
	if m.Fold(&first, 0, timeout) != Repeat || m.Fold(&second, 0, timeout) != Conflict {
		t.Errorf("%s and %s are not told apart", first.Attrs, second.Attrs)
	}
}

// Every a races with every trigger, and every b follows them all.
func TestManyTriggersThatFailAlike(t *testing.T) {
	const n = 600
	m := load(t, compile(t, "when: t; forbid: a, b"), nil)
	for i := range 3 * n {
		e := newEvent("s", i+1, []string{"t", "b", "a"}[i/n], "")
		if e.Type == "a" {
			e = newEvent("x", i-2*n+1, "a", "")
		}
		m.Fold(&e, 0, timeout)
	}
	if got, work := len(m.Verdicts()), m.work.Charged(); got != n || work > 20*n*n {
		t.Errorf("%d verdicts, for %d units of work", got, work)
	}
	foldAll(m, script(fmt.Sprintf("y:1 b s:%d", n-1)))
	wantVerdicts(t, m, "r0 unordered")
}
