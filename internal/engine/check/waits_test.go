package check

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/short"
)

// beat parts all arrivals, so that none is at a deadline's edge.
const beat = 7 * time.Second

// delayedKey has events that are lost, and others that come up to two minutes old.
func delayedKey(t *testing.T, r *rand.Rand) (all []timed) {
	for i, e := range randomKey(t, r, 2+r.IntN(10), false) {
		e.at = dawn.Add(time.Duration(i) * beat)
		for late := r.IntN(3) / 2 * r.IntN(18); late > 0 || slices.ContainsFunc(all, func(other timed) bool { return other.at.Equal(e.at) }); late-- {
			e.at, e.Age = e.at.Add(beat), e.Age+beat
		}
		if i == 0 || r.IntN(12) > 0 {
			all = append(all, e)
		}
	}
	return inOrder(all)
}

func inOrder(all []timed) []timed {
	slices.SortStableFunc(all, func(a, b timed) int { return a.at.Compare(b.at) })
	return all
}

// patientCluster extends its waits at random, as a home does in a backlog. It returns its verdicts, and the events that stand for them.
func patientCluster(t *testing.T, r *rand.Rand, set *rules.Set, all []timed) (got map[verdict.Instance]string, marks []timed) {
	var m monitor.Monitor
	if err := m.Load(set.Entity("thing"), "k", nil); err != nil {
		t.Fatal(err)
	}
	m.RunIn(monitor.InCluster)
	got = map[verdict.Instance]string{}
	give := func(now time.Duration) {
		for _, v := range m.Verdicts() {
			v = v.Clone()
			if got[v.Instance] = describe(&v); v.Reason == verdict.MissingEvent {
				marks = append(marks, timed{event.Event{Type: GaveUpType, After: []event.ID{v.Trigger}}, epoch.Add(now)})
			}
		}
	}
	expire := func(until time.Duration) {
		for m.TakeLate(); m.Summary().Deadline != 0 && m.Summary().Deadline <= until; m.TakeLate() {
			due := m.Summary().Deadline
			m.ExtendWaits(0, due+time.Duration(r.IntN(4))*beat, 12*beat)
			m.Expire(due)
			give(due + timeoutLag)
		}
	}
	for _, e := range all {
		now := clockOf(e.at)
		expire(now - timeoutLag)
		e.Emitted = now - e.Age
		m.Fold(&e.Event, now, timeouts.Pending)
		give(now)
	}
	expire(monitor.Forever)
	return got, marks
}

func TestABacktestWaitsAsLongAsTheClusterDid(t *testing.T) {
	set, mattered := compile(t, rulesWithTimeouts), 0
	for seed := range short.Or[uint64](2_000, 8_000) {
		r := rand.New(rand.NewPCG(seed, 4))
		all := delayedKey(t, r)
		want, marks := patientCluster(t, r, set, all)
		if got := judged(t, Backtest{Rules: set, InForce: set}, whole(), inOrder(slices.Concat(all, marks))); !maps.Equal(got, want) {
			t.Fatalf("seed %d:\n got %v\nwant %v\n%v\n%v", seed, got, want, all, marks)
		}
		if !maps.Equal(judged(t, Backtest{Rules: set}, whole(), all), want) {
			mattered++
		}
	}
	if mattered < 200 {
		t.Errorf("the cluster's patience changed the verdicts of only %d keys", mattered)
	}
}

// An archive that has none of the cluster's verdicts makes each wait as long as can be.
func TestALongerWaitPassesNoLateAnswer(t *testing.T) {
	set, passed, late := compile(t, rulesWithTimeouts), 0, 0
	for seed := range short.Or[uint64](2_000, 8_000) {
		r := rand.New(rand.NewPCG(seed, 5))
		all := delayedKey(t, r)
		got := judged(t, Backtest{Rules: set, InForce: set}, whole(), all)
		for _, e := range all {
			rule, answer := map[string]string{"a": "expect", "b": "any"}[e.Type], map[string]string{"a": "c", "b": "a"}[e.Type]
			switch got[verdict.Instance{Rule: rule, Trigger: e.ID}] {
			case "inconclusive overdue":
				late++
			case "satisfied match":
				if passed++; !slices.ContainsFunc(all, func(x timed) bool {
					return x.Type == answer && x.at.Add(-x.Age).Sub(e.at.Add(-e.Age)) <= 25*time.Second
				}) {
					t.Fatalf("seed %d: %v passes with no answer in time\n%v", seed, e, all)
				}
			}
		}
	}
	if min(passed, late) < 200 {
		t.Errorf("%d passed, and %d were late", passed, late)
	}
}

func TestATriggerFromBeforeSinceIsLeftOutHoweverLongItWaits(t *testing.T) {
	set, missing := compile(t, rulesOfPasts), event.ID{Source: "p", Seq: 1}
	trigger := verdict.Instance{Rule: "require", Trigger: event.ID{Source: "q", Seq: 1}}
	all := []timed{
		{event.Event{Type: "c", ID: trigger.Trigger, After: []event.ID{missing}}, dawn},
		{event.Event{Type: "a", ID: missing, Age: time.Hour}, dawn.Add(time.Hour)},
	}
	for since, want := range map[time.Duration]string{0: "violated no_match", 30 * time.Minute: ""} {
		if got := judged(t, Backtest{Rules: set, InForce: set, Since: dawn.Add(since)}, whole(), all)[trigger]; got != want {
			t.Errorf("since %v: %q", since, got)
		}
	}
}

// The missing event comes several windows after the first timeout.
func TestABusyKeyWaitsAsTheClusterDid(t *testing.T) {
	const triggers, givenUp = 4 * windowEvents, 1000
	set, missing := compile(t, "entity: thing\nrules:\n  - {name: require, when: c, require: a}\n"), event.ID{Source: "p", Seq: 1}
	all := []timed{{event.Event{Type: "a", ID: missing, Age: 80 * time.Second}, dawn.Add(80 * time.Second)}}
	for i := range uint64(triggers) {
		id, at := event.ID{Source: "q", Seq: i + 1}, dawn.Add(time.Duration(i)*4*time.Millisecond)
		if all = append(all, timed{event.Event{Type: "c", ID: id, After: []event.ID{missing}}, at}); i < givenUp {
			all = append(all, timed{event.Event{Type: GaveUpType, After: []event.ID{id}}, at.Add(time.Minute)})
		}
	}
	got := map[string]int{}
	for _, text := range judged(t, Backtest{Rules: set, InForce: set}, whole(), inOrder(all)) {
		got[text]++
	}
	if want := map[string]int{"satisfied match": triggers - givenUp, "inconclusive missing_event": givenUp + 1}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
