package monitor

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/verify/known"
)

func TestAWaitingEventThatIsNoTriggerGetsNoVerdictFromANewRule(t *testing.T) {
	m := load(t, compile(t, "when: x; require: y"), nil)
	foldAll(m, script("s:2 b"))
	m.Adopt(compile(t, "when: t; require: a -> not b"), 0)
	foldAll(m, script("s:1 c; s:3 a; s:4 t"))
	m.Expire(Forever)
	var broken error
	for _, v := range m.Verdicts() {
		if v.Trigger.Seq == 2 {
			broken = fmt.Errorf("it gets %v", v.Reason)
		}
	}
	known.Bug(t, broken, "it gets no_start")
}

func TestATimedOutTriggerHasOneVerdictFromANewRule(t *testing.T) {
	const rule = "when: t; require: a"
	m := load(t, compile(t, rule), nil)
	foldAll(m, script("s:2 t"))
	m.Expire(Forever)
	m.Verdicts()
	m.Adopt(compile(t, rule, rule), 0)
	wantVerdicts(t, m, "r1 s:2 no_start")
	m.Adopt(compile(t, rule), 0)
	m.Adopt(compile(t, rule, rule), 0)
	foldAll(m, script("s:1 b"))
	wantVerdicts(t, m)
}

func TestATimedOutTriggerHasAVerdictFromTheRuleOfASecondPut(t *testing.T) {
	const rule = "when: t; require: a"
	m := load(t, compile(t, rule), nil)
	m.Adopt(compile(t, rule, rule), 0)
	foldAll(m, script("s:2 t"))
	m.Expire(Forever)
	m.RenewMark(Forever)
	m.Verdicts()
	m.Adopt(compile(t, rule, rule, rule), 0)
	got := m.Verdicts()
	if len(got) != 1 || got[0].Reason.String() != "no_start" {
		t.Fatalf("a key whose mark has expired gets %v", got)
	}
	var broken error
	if got[0].Rule != "r2" {
		broken = fmt.Errorf("it gets only %s", got[0].Rule)
	}
	known.Bug(t, broken, "it gets only *")
}

func TestAWaitingTriggerHasARecordAfterThatIsChanged(t *testing.T) {
	recordAfter := func(record string) string {
		const rule = "when: t; require: a; record: "
		m := load(t, compile(t, rule+"{v: attrs.a}"), nil)
		foldAll(m, script(`s:2 t {"a":1,"b":2}`))
		m.Adopt(compile(t, rule+record), 0)
		foldAll(m, script("s:1 b"))
		return m.Verdicts()[0].Finding.Unpack().Record
	}
	if got := recordAfter("{w: attrs.a}"); got != `{"w":1}` {
		t.Fatalf("a kept attribute gives the record %q", got)
	}
	var broken error
	if got := recordAfter("{v: attrs.b}"); got == "" {
		broken = fmt.Errorf("the record is %q", got)
	}
	known.Bug(t, broken, `the record is ""`)
}
