package monitor

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
)

// The trigger's clock is ahead. The answer has the same clock, or is a program's and has only its arrival.
func TestAFastClockPassesNoLateAnswer(t *testing.T) {
	t.Parallel()
	const s, asked = time.Second, time.Minute
	entity, founded := besideALog(t, "when: t; expect: a; within: 10s; order: any"), time.Unix(1_700_000_000, 0)
	for _, c := range []struct {
		lead, delay, took time.Duration
		sameClock, passes bool
	}{
		{4 * s, 3 * s, 12 * s, true, false}, {s, 3 * s, 10*s + s/2, true, false}, {s, 3 * s, 9 * s, true, true}, {s, 0, 8 * s, true, true},
		{s, 0, 10*s + s/2, false, false}, {s, 0, 9 * s, false, true}, {time.Hour, 0, 11 * s, false, false}, {time.Hour, 0, s, true, false},
	} {
		events, m := script("log#1:1 t; x:1 a"), load(t, entity, nil)
		events[0].Emitted, events[1].Emitted = asked+c.delay, asked+c.took
		if events[0].Backdate(founded.Add(asked+c.lead), founded.Add(asked+c.delay)); c.sameClock {
			events[1].Backdate(founded.Add(asked+c.took+c.lead), founded.Add(asked+c.took))
		}
		for _, e := range events {
			m.Fold(&e, e.Emitted, time.Minute)
		}
		if got := m.Verdicts(); (len(got) == 1 && got[0].Outcome == verdict.Satisfied) != c.passes {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}

// Under "within: 1s", the trigger is sent at once by a clock that is 1.5 s ahead.
func TestAnAnswerMayShareItsTriggersLead(t *testing.T) {
	t.Parallel()
	const ms, asked, lead = time.Millisecond, time.Minute, 1500 * time.Millisecond
	founded := time.Unix(1_700_000_000, 0)
	for _, rule := range []string{"when: t; expect: a; within: 1s", "when: t; expect: a; within: 1s; order: any", `when: t; until: count("a") >= 1; within: 1s`} {
		for _, c := range []struct {
			stated, arrived time.Duration
			passes          bool
		}{
			{lead + 100*ms, 0, true}, {lead + 900*ms, 900 * ms, true}, {900 * ms, 3000 * ms, true},
			{lead + 1200*ms, 500 * ms, false}, {1400 * ms, 1400 * ms, false}, {2400 * ms, 2400 * ms, false},
		} {
			entity := besideALog(t, rule)
			events, m := script("log#1:1 t; log#1:2 a"), load(t, entity, nil)
			events[0].Emitted, events[1].Emitted = asked, asked+c.arrived
			events[0].Backdate(founded.Add(asked+lead), founded.Add(asked))
			events[1].Backdate(founded.Add(asked+c.stated), founded.Add(asked+c.arrived))
			m.Fold(&events[0], asked, time.Minute)
			state, _ := m.State()
			m = load(t, entity, state)
			m.Fold(&events[1], events[1].Emitted, time.Minute)
			if got := m.Verdicts(); (len(got) == 1 && got[0].Outcome == verdict.Satisfied) != c.passes {
				t.Errorf("under %s, %+v gives %+v", rule, c, got)
			}
		}
	}
}
