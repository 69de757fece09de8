package monitor

import (
	"bytes"
	"fmt"
	"testing"

	"rove.example/rove/internal/engine/rules"
)

// withdrawFirst returns the rules as they are before r0 is withdrawn, and after.
func withdrawFirst(t *testing.T, specs ...string) (before, after *rules.Entity) {
	t.Helper()
	set, err := rules.Parse(document(specs...))
	if err != nil {
		t.Fatal(err)
	}
	return set.Entity("thing"), set.Withdraw(func(_, rule string) bool { return rule == "r0" }).Entity("thing")
}

func TestAWithdrawnRuleKeepsNothing(t *testing.T) {
	for _, rule := range []string{
		"when: t as t; require: a as x; where: x.card == t.card", "when: t as t; forbid: b -> not a[attrs.card == t.card]",
		`when: t; assert: min("a", attrs.card) > 0`, "when: a as x; expect: t as t; within: 1h; where: x.card == t.card", "never: a || b",
	} {
		_, r := withdrawFirst(t, rule, "when: t; require: b")
		m := load(t, r, nil)
		m.Fold(new(newEvent("s", 2, "a", `{"card":"s3cret"}`)), 0, timeout)
		if bytes.Contains(stateOf(m), []byte("s3cret")) {
			t.Errorf("%s: an unready event keeps its card", rule)
		}
		for seq := 1; seq <= 30_000; seq++ {
			if seq != 2 {
				m.Fold(new(newEvent("s", seq, []string{"a", "b"}[seq/15_000%2], fmt.Sprintf(`{"card":"s3cret%d"}`, seq))), 0, timeout)
			}
		}
		m.Fold(new(newEvent("s", 30_001, "t", "")), 0, timeout)
		if state := stateOf(m); len(state) > 10_000 || bytes.Contains(state, []byte("s3cret")) {
			t.Errorf("%s: the state has %d bytes, or a card", rule, len(state))
		}
		wantVerdicts(t, m, "r1 s:30001 satisfied")
	}
}

func TestAWithdrawnGuardIsNotEvaluated(t *testing.T) {
	_, r := withdrawFirst(t, "never: a[attrs.l.all(x, attrs.l.all(y, x == y))]")
	m := load(t, r, nil)
	m.Supervise(func() bool { return false })
	if got := m.Fold(new(newEvent("s", 1, "a", `{"l":[`+string(bytes.Repeat([]byte("1,"), 1000))+`1]}`)), 0, timeout); got != Taken {
		t.Errorf("got %d", got)
	}
}

// The state lacks the event that satisfies the rule, so that node would find a violation.
func TestANodeThatLacksAWithdrawalLearnsItFromTheState(t *testing.T) {
	before, after := withdrawFirst(t, "when: t; require: a")
	m := load(t, after, nil)
	foldAll(m, script("s:1 a"))
	m.compact()
	m = load(t, before, stateOf(m))
	foldAll(m, script("s:2 t"))
	wantVerdicts(t, m)
}
