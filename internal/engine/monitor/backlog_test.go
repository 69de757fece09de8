package monitor

import (
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// The trigger comes from a backlog. The answer comes live or from a backlog, before the trigger or after it.
func TestALateAnswerNeverPassesBecauseOfWhenItsTriggerWasRead(t *testing.T) {
	const s, asked, within = time.Second, 100 * time.Second, 10 * time.Second
	specs := []string{"when: t; expect: a; within: 10s", "when: t; expect: a; within: 10s; order: any", `when: t; until: count("a") >= 1; within: 10s`}
	plain, connected := compile(t, specs...), besideALog(t, specs...)
	founded := time.Unix(1_700_000_000, 0)
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		delay := func() time.Duration { return time.Duration(random.IntN(20)) * s }
		events, answered := script("log#1:1 t; x:1 a log#1:1"), asked+delay()
		events[0].Emitted, events[1].Emitted = asked+delay(), answered
		if events[0].Backdate(founded.Add(asked), founded.Add(events[0].Emitted)); seed%2 == 0 {
			events[1].Emitted += delay()
			events[1].Backdate(founded.Add(answered), founded.Add(events[1].Emitted))
		}
		entity := []*rules.Entity{plain, connected, connected}[seed%3]
		if events[1].Emitted < events[0].Emitted {
			events = []event.Event{events[1], events[0]}
		}
		var state []byte
		passed := 0
		for _, e := range events {
			m := load(t, entity, state)
			m.Fold(&e, e.Emitted, time.Minute)
			for _, v := range m.Verdicts() {
				if passed++; v.Outcome != verdict.Satisfied {
					t.Fatalf("seed %d: %+v", seed, v)
				}
			}
			m.compact()
			state = stateOf(m)
		}
		if timely := answered <= asked+within; !timely && passed > 0 || timely && passed != len(entity.Rules) {
			t.Fatalf("seed %d: %d rules passed an answer after %v", seed, passed, answered-asked)
		}
	}
}

func TestAnEarlierAnswerCountsHoweverLateItsTriggerIsRead(t *testing.T) {
	entity, founded := besideALog(t, "when: t; expect: a; within: 10s; order: any"), time.Unix(1_700_000_000, 0)
	for _, backdated := range []bool{false, true} {
		events, m := script("x:1 a; log#1:1 t"), load(t, entity, nil)
		if events[0].Emitted, events[1].Emitted = 2*time.Minute, 4*time.Minute; backdated {
			events[0].Backdate(founded.Add(time.Minute), founded.Add(events[0].Emitted))
		}
		events[1].Backdate(founded.Add(3*time.Minute), founded.Add(events[1].Emitted))
		for _, e := range events {
			m.Fold(&e, e.Emitted, time.Minute)
		}
		if got := m.Verdicts(); len(got) != 1 || got[0].Outcome != verdict.Satisfied {
			t.Errorf("backdated %v: %+v", backdated, got)
		}
	}
}

func TestALiveConnectorsWaitAddsNothingToADeadline(t *testing.T) {
	const ms, asked = time.Millisecond, time.Minute
	entity, founded := besideALog(t, "when: t; expect: a; within: 1s", `when: t; until: count("a") >= 1; within: 1s`), time.Unix(1_700_000_000, 0)
	for held := 0 * ms; held <= 1500*ms; held += 50 * ms {
		for took := held; took < 2000*ms; took += 50 * ms {
			events, m := script("orders.0123abcd/0#1:1 t; x:1 a orders.0123abcd/0#1:1"), load(t, entity, nil)
			events[1].Emitted = asked + took
			events[0].NoteWait(founded.Add(asked), founded.Add(asked+min(held, 300*ms))) // a stalled node has it for the rest
			events[0].Emitted = asked + min(held, 300*ms)
			for _, e := range events {
				m.Fold(&e, max(e.Emitted, asked+held), time.Minute)
			}
			if got := m.Verdicts(); (len(got) == 2) != (took <= time.Second+limits.AnswerSlack) || len(got) == 1 {
				t.Fatalf("a trigger that was held for %v, and answered after %v, has %+v", held, took, got)
			}
		}
	}
}

func TestOnlyAnAnswerNearABackdatedTriggersTimeNeedsItsArrivalChecked(t *testing.T) {
	const s = time.Second
	m, founded := load(t, besideALog(t, "when: t; expect: a; within: 100s"), nil), time.Unix(1_700_000_000, 0)
	events := script("log#1:1 t; x:1 a log#1:1")
	events[0].Emitted = 60 * s
	events[0].Backdate(founded.Add(10*s), founded.Add(60*s))
	m.Fold(&events[0], 60*s, time.Minute)
	for arrived, want := range map[time.Duration]bool{61 * s: false, 110 * s: true, 120 * s: false} {
		answer := events[1]
		if answer.Emitted = arrived; m.MayTurnLate(arrived+s)(&answer) != want {
			t.Errorf("at %v it is not %v", arrived, want)
		}
		if answer.Backdate(founded.Add(20*s), founded.Add(arrived)); m.MayTurnLate(arrived + s)(&answer) {
			t.Errorf("at %v an answer with its own time is held", arrived)
		}
	}
}

func TestManyAnswersShareOneWalkOfTheOpenInstances(t *testing.T) {
	const s, triggers, answers = time.Second, 500, 100
	m, founded := load(t, besideALog(t, "when: t; expect: a; within: 1h"), nil), time.Unix(1_700_000_000, 0)
	for i := range triggers {
		e := newEvent("log#1", i+1, "t", "")
		e.Emitted = 60 * s
		e.Backdate(founded.Add(10*s), founded.Add(60*s))
		m.Fold(&e, 60*s, time.Minute)
	}
	work := workOf(m, func() {
		mayTurnLate := m.MayTurnLate(62 * s)
		for i := range answers {
			mayTurnLate(new(newEvent("x", i+1, "a", "")))
		}
	})
	if work < triggers || work > 3*triggers {
		t.Errorf("%d answers to %d triggers take %d steps", answers, triggers, work)
	}
}
