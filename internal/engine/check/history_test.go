package check

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
	"rove.example/rove/internal/verify/short"
)

const (
	rulesOfPasts = `entity: thing
rules:
  - {name: require, when: c, require: a -> b}
  - {name: forbid, when: c, forbid: a -> not b, unordered: ignore}
  - {name: assert, when: b, assert: 'count("a") <= 1', unordered: ignore}
  - {name: never, never: a || c}
`
	rulesWithTimeouts = rulesOfPasts + `  - {name: expect, when: a, expect: c, within: 25s}
  - {name: any, when: b, expect: a, order: any, within: 25s}
  - {name: unlinked, when: c, require: a, unlinked: {wait: 5s}}
  - {name: races, when: b, forbid: c}
`
)

var (
	dawn     = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	timeouts = cluster.Timeouts{Pending: 30 * time.Second, RetainIdle: 720 * time.Hour}
)

type timed struct {
	event.Event
	at time.Time
}

func (e timed) String() string { return fmt.Sprintln(e.at.Sub(dawn), e.Type, e.ID, e.After, e.Resumes) }

// randomKey has three processes, which hear of each other, forget the key and come back to it.
func randomKey(t *testing.T, r *rand.Rand, count int, doubts bool) (all []timed) {
	last, at := make([]event.ID, 3), dawn
	for i := range count {
		p := r.IntN(len(last))
		e := event.Event{Entity: "thing", Key: "k", Type: string(rune('a' + r.IntN(3))), ID: event.ID{Source: last[p].Source, Seq: last[p].Seq + 1}}
		if e.Seq == 1 || r.IntN(3) == 0 {
			e.Resumes, e.ID = e.Seq > 1, event.ID{Source: fmt.Sprintf("p%d#%d", p, i+1), Seq: 1}
		}
		if other := r.IntN(len(last)); other != p && last[other].Seq > 0 && r.IntN(3) > 0 {
			e.After = []event.ID{last[other]}
		}
		if doubts && r.IntN(6) == 0 {
			e.After = append(e.After, event.Lost)
		}
		if err := e.Seal(); err != nil {
			t.Fatal(err)
		}
		last[p], at = e.ID, at.Add(time.Duration(1+r.IntN(12_000))*time.Millisecond)
		all = append(all, timed{e, at})
	}
	return all
}

func compile(t *testing.T, text string) *rules.Set {
	set, err := rules.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return set
}

// judged gives each verdict's outcome and reason, and under Against what it was.
func judged(t *testing.T, b Backtest, c *Coverage, all []timed) map[verdict.Instance]string {
	b.Timeouts = timeouts
	got := map[verdict.Instance]string{}
	h := NewHistory(t.Context(), b, func(now, was *verdict.Verdict) {
		text, v := "none", was
		if now != nil {
			text, v = describe(now), now
		}
		if was != nil {
			text += " was " + describe(was)
		}
		got[v.Clone().Instance] = text
	})
	defer h.Close()
	err := h.Begin("thing", "k", c)
	for i := 0; i < len(all) && err == nil; i++ {
		err = h.Add(&all[i].Event, Arrival{At: all[i].at})
	}
	if _, endErr := h.End(); err != nil || endErr != nil {
		t.Fatal(err, endErr)
	}
	return got
}

func describe(v *verdict.Verdict) string { return v.Outcome.String() + " " + v.ReasonCode() }

func whole() *Coverage { return NewCoverage(dawn.AddDate(1, 0, 0)) }

func TestAWholeHistoryGetsTheOraclesVerdicts(t *testing.T) {
	set := compile(t, rulesOfPasts)
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 1))
		all := randomKey(t, r, 1+r.IntN(14), false)
		var events []event.Event
		for _, e := range all {
			events = append(events, e.Event)
		}
		right, err := oracle.Evaluate([]byte(rulesOfPasts), events)
		want := map[verdict.Instance]string{}
		for _, v := range right {
			want[v.Instance] = describe(&v)
		}
		for i := 1; i < len(all); i++ { // nodes whose clocks differ
			if all[i].at.Sub(all[i-1].at) < clockSlack {
				all[i].Event, all[i-1].Event = all[i-1].Event, all[i].Event
				i++
			}
		}
		if got := judged(t, Backtest{Rules: set}, whole(), all); err != nil || !maps.Equal(got, want) {
			t.Fatalf("seed %d: %v\n got %v\nwant %v", seed, err, got, want)
		}
	}
}

func TestAGapOrAnEarlyEndNeitherPassesNorAccuses(t *testing.T) {
	set, decided, dropped := compile(t, rulesWithTimeouts), 0, 0
	for seed := range short.Or[uint64](2_000, 8_000) {
		r := rand.New(rand.NewPCG(seed, 2))
		all := randomKey(t, r, 2+r.IntN(12), true)
		from, to := all[r.IntN(len(all))].at, all[len(all)-1].at
		coverage := NewCoverage(from.Add(-time.Millisecond))
		if seed%3 > 0 {
			coverage, to = whole(), from.Add(time.Duration(r.IntN(15))*time.Second)
			coverage.AddGap(from, to)
		}
		left := slices.DeleteFunc(slices.Clone(all), func(e timed) bool { return !e.at.Before(from) && !e.at.After(to) && r.IntN(4) > 0 })
		if len(left) == 0 {
			continue
		}
		want := judged(t, Backtest{Rules: set}, whole(), all)
		for instance, got := range judged(t, Backtest{Rules: set}, coverage, left) {
			switch got {
			case "inconclusive dropped":
				dropped++
			case "inconclusive unordered", "inconclusive unsure":
			default:
				if decided++; got != want[instance] {
					t.Fatalf("seed %d: %v is %s, and with all events %q\n%v\n%v", seed, instance, got, want[instance], all, left)
				}
			}
		}
	}
	if dropped == 0 || decided < dropped/2 {
		t.Errorf("%d verdicts were decided, and %d dropped", decided, dropped)
	}
}

func TestAStartEndsTheDoubtOfEarlierGaps(t *testing.T) {
	coverage, trigger := whole(), event.ID{Source: "p#7", Seq: 2}
	coverage.AddGap(time.Time{}, dawn.Add(-time.Minute))
	all := []timed{
		{event.Event{Type: "b", ID: event.ID{Source: "p#7", Seq: 1}, Resumes: true}, dawn},
		{event.Event{Type: "c", ID: trigger}, dawn},
	}
	for starts, want := range map[string]string{"": "inconclusive dropped", "starts: [b]\n": "violated no_match"} {
		if got := judged(t, Backtest{Rules: compile(t, starts+rulesOfPasts)}, coverage, all)[verdict.Instance{Rule: "require", Trigger: trigger}]; got != want {
			t.Errorf("with %q: %s", starts, got)
		}
	}
}

// The last key has more events than a window, and than a monitor keeps whole.
func TestSinceAndAgainstOnlyPickVerdicts(t *testing.T) {
	const oldRules = `entity: thing
rules:
  - {name: require, when: c, require: b -> a}
  - {name: expect, when: (a | b), expect: c, within: 9s}
  - {name: gone, when: a, require: c}
`
	set, old := compile(t, rulesWithTimeouts), compile(t, oldRules)
	for seed, count := range append(slices.Repeat([]int{12}, 300), 4*windowEvents) {
		r := rand.New(rand.NewPCG(uint64(seed), 3))
		all := randomKey(t, r, count, count < 100)
		since, arrived := all[r.IntN(count)].at, map[event.ID]time.Time{}
		for _, e := range all {
			arrived[e.ID] = e.at
		}
		now, was := judged(t, Backtest{Rules: set}, whole(), all), judged(t, Backtest{Rules: old}, whole(), all)
		want := maps.Clone(now)
		for instance, text := range was {
			if want[instance] = fmt.Sprint(now[instance], " was ", text); now[instance] == "" {
				want[instance] = "none was " + text
			} else if now[instance] == text {
				delete(want, instance)
			}
		}
		if got := judged(t, Backtest{Rules: set, Against: old}, whole(), all); !maps.Equal(got, want) {
			t.Fatalf("seed %d: %d differences, want %d", seed, len(got), len(want))
		}
		got := judged(t, Backtest{Rules: set, Since: since}, whole(), all)
		maps.DeleteFunc(got, func(i verdict.Instance, _ string) bool { return i.Trigger.Seq == 0 })
		if maps.DeleteFunc(now, func(i verdict.Instance, _ string) bool { return arrived[i.Trigger].Before(since) }); !maps.Equal(got, now) {
			t.Fatalf("seed %d: %d verdicts since %v, want %d", seed, len(got), since, len(now))
		}
	}
}
