package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
)

func TestWideQuestionsLeaveRoomForAllEvents(t *testing.T) {
	const events = 700
	for name, form := range map[string]string{"sources": "%s%03d", "references": "?%s%03d?0"} {
		t.Run(name, func(t *testing.T) {
			after := []event.ID{someReference}
			for i := range 900 {
				after = append(after, event.ID{Source: fmt.Sprintf(form, strings.Repeat("s", 60), i), Seq: 1})
			}
			after = event.JoinIDs(after, nil)
			m := load(t, compile(t, "when: b; require: a"), nil)
			for i := range events + 2000 {
				e := newEvent("join", i+1, "b", "")
				if i < events {
					e.After, e.Told = after, &event.Told{Pending: true}
				}
				m.Fold(&e, time.Second, timeout)
			}
			if m.Waiting() != events+2000 || m.Summary().Forgetful || len(stateOf(m)) > maxBytes {
				t.Fatalf("%d events wait in %d bytes: %+v", m.Waiting(), len(stateOf(m)), m.Summary())
			}
			asked := 0
			for len(m.questions.open) > 0 {
				now := m.Summary().Deadline
				m.Expire(now)
				for _, q := range m.DueQuestions() {
					if asked++; !slices.Equal(q.After, after) {
						t.Fatalf("a question has %d of %d entries", len(q.After), len(after))
					}
					m.Fold(&event.Event{ID: q.ID, Told: &event.Told{Answer: true}}, now, timeout)
				}
			}
			if name == "sources" && asked != events {
				t.Errorf("the home asks about %d of %d events", asked, events)
			}
		})
	}
}

// The dropped event comes after all, so each of its followers must become ready, in whatever order they came.
func TestAQuestionStaysWithItsEventBehindADrop(t *testing.T) {
	rules := compile(t, "when: b; require: a")
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		m, events := load(t, rules, nil), script("pay:1 dropped; ship:1 b pay:1; door:1 b ship:1; door:2 c; desk:1 b door:2")
		random.Shuffle(len(events), func(i, k int) { events[i], events[k] = events[k], events[i] })
		var answers []event.Event
		for _, e := range events {
			if !e.Dropped && random.IntN(2) == 0 {
				e.After, e.Told = event.JoinIDs(append(e.After, someReference), nil), &event.Told{Pending: true}
				answers = append(answers, event.Event{ID: e.ID, Told: &event.Told{Answer: true}})
			}
			m.Fold(&e, time.Second, timeout)
		}
		for _, e := range append(answers, script("pay:1 a")...) {
			m.Fold(&e, time.Second, timeout)
		}
		if m.Waiting() != 0 || len(m.questions.open) > 0 {
			t.Fatalf("seed %d leaves %d events waiting", seed, m.Waiting())
		}
	}
}

// A new home knows of a question only from its next occasion.
func TestAQuestionHasAnOccasionWhenItsTimeIsUp(t *testing.T) {
	for _, pending := range []time.Duration{10 * time.Second, 80 * time.Second, 10 * time.Minute} {
		m, e := load(t, compile(t, "when: b; require: a"), nil), newEvent("s", 1, "b", "")
		e.After, e.Told = []event.ID{someReference}, &event.Told{Pending: true}
		m.Fold(&e, time.Second, pending)
		due := time.Second + pending/2
		for m.Summary().Deadline < due {
			m.Expire(m.Summary().Deadline)
		}
		if late := m.Summary().Deadline - due; late > time.Second {
			t.Errorf("under a timeout of %v, the occasion is %v late", pending, late)
		}
	}
}

// The trigger follows an event that has asked for a note 5 s before. The format may change while both wait.
func TestATriggerThatWaitsForAnotherEventsNoteKeepsItsWholeTime(t *testing.T) {
	const asked, emitted, told, within = 10 * time.Second, 15 * time.Second, 16 * time.Second, 2 * time.Second
	for name, c := range map[string]struct {
		waits, opens Setting
		timeout      time.Duration
	}{
		"in format 5":     {InFormat5, InFormat5, emitted + within},
		"across finalize": {InFormat5, InCluster, told + within},
		"in format 6":     {InCluster, InCluster, told + within},
	} {
		for answered, want := range map[time.Duration]int{emitted + within: 1, told + within: 0} {
			t.Run(fmt.Sprint(name, " with an answer at ", answered), func(t *testing.T) {
				rules := compile(t, "when: b; expect: c; within: 2s")
				m := load(t, rules, nil)
				m.RunIn(c.waits)
				first, trigger, answer := newEvent("s", 1, "a", ""), newEvent("s", 2, "b", ""), newEvent("s", 3, "c", "")
				first.After, first.Told = []event.ID{someReference}, &event.Told{Pending: true}
				first.Emitted, trigger.Emitted, answer.Emitted = asked, emitted, answered
				m.Fold(&first, asked, timeout)
				m.Fold(&trigger, emitted, timeout)

				m = load(t, rules, stateOf(m))
				m.RunIn(c.opens)
				m.Fold(&event.Event{ID: first.ID, Told: &event.Told{Answer: true}}, told, timeout)
				if got := m.Summary().Deadline; got != c.timeout {
					t.Errorf("the timeout is at %v, not %v", got, c.timeout)
				}
				if m.Fold(&answer, answered, timeout); len(m.Verdicts()) != want {
					t.Errorf("the answer should give %d verdicts", want)
				}
			})
		}
	}
}
