package monitor

import (
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/known"
)

func TestManyFlowsThatNeverMeetAreJudgedExactly(t *testing.T) {
	t.Parallel()
	judge := func(flows int) error {
		m := load(t, compile(t, `when: paid; assert: count("paid") == count("login"); unordered: ignore`), nil)
		m.CutAt(tenthCuts)
		for i := range 6000 {
			source, seq := fmt.Sprint("p", i%flows), i/flows*2
			foldAll(m, []event.Event{newEvent(source, seq+1, "login", ""), newEvent(source, seq+2, "paid", "")})
		}
		return firstInconclusive(m)
	}
	if err := judge(100); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, judge(3000), "inconclusive: limit")
}

func TestWhatAForbiddenMatchBlamesDoesNotDependOnArrival(t *testing.T) {
	r := compile(t, "when: c; forbid: a")
	one := findingsAfterHops(t, r, script("A:1 a; B:1 a; C:1 c A:1 B:1"), 0)
	other := findingsAfterHops(t, r, script("B:1 a; A:1 a; C:1 c A:1 B:1"), 0)
	var broken error
	if !slices.Equal(one, other) {
		broken = fmt.Errorf("one order blames %q, and the other %q", one, other)
	}
	known.Bug(t, broken, "one order blames")
}
