package monitor

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

func firstInconclusive(m *Monitor) error {
	for _, v := range m.Verdicts() {
		if v.Outcome == verdict.Inconclusive {
			return fmt.Errorf("a verdict is inconclusive: %s", v.Reason)
		}
	}
	return nil
}

// Release bb9736ec judged all of these.
func TestOneLongLogAfterAnotherIsJudgedWhole(t *testing.T) {
	const each = 11_000
	m := load(t, compile(t, `when: b; assert: 'count("b") <= count("a")'; unordered: ignore`), nil)
	for seq := range each {
		m.Fold(new(newEvent("shop", seq+1, "a", "")), time.Second, timeout)
	}
	for seq := range each {
		e := newEvent("depot", seq+1, "b", "")
		e.After = []event.ID{{Source: "shop", Seq: e.Seq}}
		m.Fold(&e, time.Second, timeout)
	}
	known.Bug(t, firstInconclusive(m), "inconclusive: limit")
}

// Release bb9736ec stored a time in a second's last nanosecond as it was, and that now stands for a whole day.
func TestAStoredLastNanosecondIsNoWholeDay(t *testing.T) {
	m := load(t, compile(t, "when: a; expect: b; within: 2h"), nil)
	fold := func(seq int, typ, at string) {
		e := newEvent("s", seq, typ, "")
		e.Replayed, e.Time = true, fmt.Appendf(nil, "%q", at)
		m.Fold(&e, time.Second, timeout)
	}
	fold(1, "a", "2026-01-01T23:59:59.999999998Z")
	before, last := codec.Uint(nil, 999_999_998), codec.Uint(nil, 999_999_999)
	if bytes.Count(stateOf(m), before) != 1 {
		t.Fatal("the state does not have the time once")
	}
	m = load(t, m.rules, bytes.Replace(stateOf(m), before, last, 1))
	fold(2, "b", "2026-01-02T00:30:00Z")
	m.Expire(Forever)
	known.Bug(t, firstInconclusive(m), "inconclusive: overdue")
}
