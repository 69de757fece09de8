package monitor

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// asking returns an event whose past is in a note, and the answer that tells it.
func asking(e event.Event) (question, answer event.Event) {
	answer = event.Event{ID: e.ID, Type: event.AnswerType, Told: &event.Told{After: e.After, Answer: true}}
	e.After, e.Told = []event.ID{event.Reference{Writer: "w", Mark: event.Unread}.ID()}, &event.Told{Pending: true}
	return e, answer
}

func arriving(e event.Event, seconds int) event.Event {
	e.Emitted = time.Duration(100+seconds) * time.Second
	return e
}

// runTimed folds each event as it arrives, on a monitor that is loaded anew each time, and fires the deadlines between.
func runTimed(t *testing.T, m *Monitor, portion int, events []event.Event) []string {
	t.Helper()
	var all []verdict.Verdict
	reload := func() {
		all = append(all, m.Verdicts()...)
		if len(all)%2 == 1 {
			m.compact()
		}
		m = load(t, m.rules, stateOf(m))
		m.Portion(portion)
	}
	slices.SortStableFunc(events, func(a, b event.Event) int { return cmp.Compare(a.Emitted, b.Emitted) })
	for _, e := range events {
		m.Expire(e.Emitted - time.Second)
		for reload(); m.Fold(&e, e.Emitted, time.Hour) == Unfinished; {
			reload()
		}
	}
	m.Portion(0)
	m.Expire(Forever)
	return outcomes(append(all, m.Verdicts()...))
}

func TestDelayingNotesChangesNoVerdict(t *testing.T) {
	r := compile(t, "when: a; expect: b; within: 2500ms", "when: a; expect: c; order: any; within: 1500ms", `when: a; until: count("b") >= 2; within: 4500ms`, "when: b; require: a")
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var plain, delayed []event.Event
		seqs, came := map[string]int{}, map[event.ID]int{}
		for i := range 2 + random.IntN(10) {
			source := fmt.Sprint("s", random.IntN(4))
			var after []event.ID
			if other := random.IntN(i + 1); other < i && plain[other].Source != source {
				after = []event.ID{plain[other].ID}
			}
			seqs[source]++
			e, at := newEvent(source, seqs[source], string("aabbcx"[random.IntN(6)]), "", after...), random.IntN(12)
			whole := came[event.ID{Source: source, Seq: e.Seq - 1}]
			for _, id := range after {
				whole = max(whole, came[id])
			}
			if came[e.ID] = max(whole, at); e.Type == "b" || e.Type == "c" { // a timely answer with a late past may or may not count
				at = came[e.ID]
			}
			if plain = append(plain, arriving(e, at)); random.IntN(2) == 0 {
				question, answer := asking(e)
				delayed = append(delayed, arriving(question, at), arriving(answer, at+random.IntN(15)))
			} else {
				delayed = append(delayed, plain[i])
			}
		}
		want := runTimed(t, load(t, r, nil), 0, plain)
		if got := runTimed(t, load(t, r, nil), int(seed%2), delayed); !slices.Equal(got, want) {
			t.Fatalf("seed %d: the verdicts are %q, and %q with no notes", seed, got, want)
		}
	}
}

func TestTheHomeGoesOnWithWhatANoteHasReleased(t *testing.T) {
	const triggers = 20
	m := load(t, compile(t, "when: b; require: a"), nil)
	question, answer := asking(newEvent("s", 1, "a", ""))
	m.Fold(&question, time.Second, timeout)
	for i := range triggers {
		m.Fold(new(newEvent("s", i+2, "b", "")), time.Second, timeout)
	}
	m.Portion(1)
	if m.Fold(&answer, 2*time.Second, timeout) != Unfinished {
		t.Fatal("one portion has had room for all")
	}
	satisfied := len(m.Verdicts())
	for m = load(t, m.rules, stateOf(m)); m.Summary().Deadline != 0; {
		now := m.Summary().Deadline
		m.Expire(now)
		for _, q := range m.DueQuestions() {
			answer.ID = q.ID
			m.Fold(&answer, now, timeout)
		}
		satisfied += len(slices.DeleteFunc(m.Verdicts(), func(v verdict.Verdict) bool { return v.Outcome != verdict.Satisfied }))
	}
	if satisfied != triggers {
		t.Errorf("%d of %d triggers are satisfied", satisfied, triggers)
	}
}

func TestAQuestionHoldsADeadlineOnlyIfAnAnswerWaits(t *testing.T) {
	for typ, want := range map[string][]string{"x": {"r0 s:1 overdue"}, "b": nil} {
		m := load(t, compile(t, "when: a; expect: b; within: 1s"), nil)
		m.Fold(new(newEvent("s", 1, "a", "")), time.Second, timeout)
		question, _ := asking(newEvent("t", 1, "x", ""))
		m.Fold(&question, time.Second, timeout)
		m.Fold(new(newEvent("t", 2, typ, "")), time.Second, timeout)
		m.Expire(m.Summary().Deadline)
		wantVerdicts(t, m, want...)
	}
}

func TestAnEarlierTryCountsAfterAFoldInPortions(t *testing.T) {
	events := script("s:2 c; s:3 c; s:1 x; t:1 a; t:2 b; t:2 b")
	m := load(t, compile(t, "when: a; expect: b; within: 1s", "when: c; require: x"), nil)
	for i, e := range events {
		e = arriving(e, []int{0, 0, 0, 0, 3, 1}[i])
		m.Verdicts()
		for m.Portion(1); m.Fold(&e, arriving(e, i/4*3).Emitted, timeout) == Unfinished; {
			m.Verdicts()
		}
	}
	wantVerdicts(t, m, "r0 t:1 satisfied")
}

func TestTheExtensionsOfAWaitHaveABoundOnABusyKey(t *testing.T) {
	m := load(t, compile(t, "when: b; require: a"), nil)
	m.Fold(new(newEvent("s", 2, "b", "")), time.Second, time.Second)
	for i := 1; i <= 10; i++ {
		wantVerdicts(t, m)
		now := time.Duration(i+1) * time.Second
		m = load(t, m.rules, stateOf(m))
		m.Fold(new(newEvent("t", i, "x", "")), now, time.Second)
		m.ExtendWaits(0, now+time.Second, 9*time.Second)
		m.Expire(now)
	}
	wantVerdicts(t, m, "* missing_event", "r0 s:2 missing_event")
}
