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
