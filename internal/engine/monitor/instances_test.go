package monitor

import (
	"os"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
)

// A node loads a monitor on its loop, and does so again for each portion of its verdicts.
func TestOpenInstancesAreLightToLoad(t *testing.T) {
	const count, triggers = 200, 1000
	m := load(t, compile(t, slices.Repeat([]string{"when: t; expect: a; within: 1h"}, count)...), nil)
	for seq := range triggers {
		m.Fold(new(newEvent("s", seq+1, "t", "")), 0, timeout)
	}
	m.Portion(1)
	m.Fold(new(newEvent("x", 1, "a", "", event.ID{Source: "s", Seq: triggers})), 0, timeout)
	state := stateOf(m)
	m = load(t, m.rules, state)
	if len(state) > 4*count*triggers || m.instances.Size() > count*triggers || m.instances.Timers() > 2*triggers {
		t.Errorf("%d bytes give %d instances and %d timers", len(state), m.instances.Size(), m.instances.Timers())
	}
}

// Release 160ee38 wrote the state after "s:1 t; s:2 t; s:3 a", when it had put off all four verdicts.
func TestAnswersThatAnEarlierReleasePutOffAreGiven(t *testing.T) {
	state, err := os.ReadFile("testdata/answered-160ee38.state")
	if err != nil {
		t.Fatal(err)
	}
	for _, compacted := range []bool{false, true} {
		m := load(t, compile(t, "when: t; expect: a; within: 1h", "when: t; expect: a; within: 2h", "when: t; expect: b; within: 3h"), state)
		if compacted {
			m.compact()
		}
		m.Expire(atOnce)
		wantVerdicts(t, m, "r0 s:1 satisfied", "r0 s:2 satisfied", "r1 s:1 satisfied", "r1 s:2 satisfied")
		m.Expire(Forever)
		wantVerdicts(t, m, "r2 s:1 overdue", "r2 s:2 overdue")
	}
}

func TestInstancesThatStateTheSameTimeShareARecord(t *testing.T) {
	const count = 200
	m := load(t, compile(t, slices.Repeat([]string{"when: held as t; expect: done; within: {expr: t.seconds}"}, count)...), nil)
	foldAll(m, script(`s:1 held {"seconds":60}; s:2 held {"seconds":90}`))
	if m.compact(); len(m.log) > 4*count {
		t.Errorf("the state has %d bytes", len(m.log))
	}
	for _, deadline := range []time.Duration{60 * time.Second, 90 * time.Second} {
		if got := m.Summary().Deadline; got != deadline {
			t.Fatalf("the next deadline is %v, want %v", got, deadline)
		}
		if m.Expire(deadline); len(m.Verdicts()) != count {
			t.Errorf("not just one trigger's instances ended at %v", deadline)
		}
	}
}
