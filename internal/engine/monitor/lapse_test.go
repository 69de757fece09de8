package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/oracle"
)

// ageingKey is a monitor with a home and a clock.
type ageingKey struct {
	*Monitor
	t     *testing.T
	home  pieceStore
	clock time.Duration
	given map[verdict.Instance]verdict.Verdict
}

func newAgeingKey(t *testing.T, cuts CutSizes, specs ...string) *ageingKey {
	k := &ageingKey{Monitor: load(t, compile(t, specs...), nil), t: t, home: pieceStore{cuts: cuts}, given: map[verdict.Instance]verdict.Verdict{}}
	k.home.serve(k.Monitor)
	return k
}

func (k *ageingKey) collect() {
	for _, v := range k.Verdicts() {
		v.Trigger.Source, v.Message = strings.Clone(v.Trigger.Source), strings.Clone(v.Message)
		if _, again := k.given[v.Instance]; again {
			k.t.Fatalf("%v has two verdicts", v.Instance)
		}
		k.given[v.Instance] = v
	}
	k.home.save(k.Monitor)
}

func (k *ageingKey) send(events ...event.Event) (last Result) {
	for i := range events {
		last = k.Fold(&events[i], k.clock, timeout)
		k.collect()
	}
	return last
}

func (k *ageingKey) pass(d time.Duration) {
	k.clock += d
	k.Expire(k.clock)
	k.collect()
}

func (k *ageingKey) hop() {
	before := k.Summary()
	k.Monitor = load(k.t, k.rules, stateOf(k.Monitor))
	if k.home.serve(k.Monitor); k.Summary() != before {
		k.t.Fatalf("the copy differs: %+v and %+v", k.Summary(), before)
	}
}

func (k *ageingKey) want(source string, seq uint64, reason verdict.Reason) {
	k.t.Helper()
	if v, ok := k.given[verdict.Instance{Rule: "r0", Trigger: event.ID{Source: source, Seq: seq}}]; !ok || v.Reason != reason {
		k.t.Fatalf("%s:%d has a verdict: %t, with %v (%s), want %v", source, seq, ok, v.Reason, v.Message, reason)
	}
}

// visit makes a short flow through two new sources. Every other one has an event that is lost, dropped or very late.
func (g *generator) visit(n int) (timely, late []event.Event) {
	names, resumes := [2]string{fmt.Sprint("p", n/40*4+n%4, "#", n), fmt.Sprint("desk", n)}, g.chance(15)
	var seqs [2]uint64
	var after []event.ID
	for i := range 2 + g.IntN(4) {
		side := min(i, g.IntN(2))
		seqs[side]++
		e := event.Event{Type: g.oneOf("a", "b", "c", "c"), ID: event.ID{Source: names[side], Seq: seqs[side]}, Resumes: resumes && i == 0}
		e.After = slices.DeleteFunc(after, func(id event.ID) bool { return id.Source == e.Source })
		timely, after = append(timely, sealed(e)), []event.ID{e.ID}
	}
	switch gap, fate := g.IntN(len(timely)-1), g.IntN(8); {
	case fate < 4:
	case fate < 6, timely[gap].Source == names[0] && timely[gap].Seq == seqs[0]: // what resumes follows only those that it knows of
		timely = slices.Delete(timely, gap, gap+1)
	case fate == 6:
		timely[gap] = sealed(event.Event{ID: timely[gap].ID, Dropped: true})
	default:
		late = append(late, timely[gap])
		timely = slices.Delete(timely, gap, gap+1)
	}
	g.Shuffle(len(timely), func(i, j int) { timely[i], timely[j] = timely[j], timely[i] })
	return timely, late
}

func truthOf(t *testing.T, specs []string, events []event.Event) map[verdict.Instance]verdict.Verdict {
	// With no notices, which take the oracle long, it says "missing_event" for "dropped".
	verdicts, err := oracle.Evaluate(document(specs...), slices.DeleteFunc(slices.Clone(events), func(e event.Event) bool { return e.Dropped }))
	if err != nil {
		t.Fatal(err)
	}
	truth := map[verdict.Instance]verdict.Verdict{}
	for _, v := range verdicts {
		truth[v.Instance] = v
	}
	return truth
}

func TestAKeyAgesThroughThousandsOfGaps(t *testing.T) {
	t.Parallel()
	ageThroughGaps(t, 0, 4000)
	for seed := *firstSeed + 1; seed <= *firstSeed+*seeds/20; seed++ {
		ageThroughGaps(t, seed, 120)
	}
}

// ageThroughGaps requires one verdict for each trigger, in bounded space. It must be the oracle's, unless the trigger's past came too late.
// Then it may be inconclusive. One that resumes may also be limited, as in any cut.
func ageThroughGaps(t *testing.T, seed, visits int) {
	specs := []string{"when: c; require: a", "when: c; forbid: b; unordered: ignore", `when: c; assert: count("a") < 2; unordered: ignore`}
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 9))}
	cuts := CutSizes{Recent: 12 + g.IntN(30), Idle: 1 + g.IntN(6), Facts: 1000, Open: 1000, Gaps: 1 + g.IntN(6)}
	k := newAgeingKey(t, cuts, specs...)
	var timely, sent, held []event.Event
	resumed := map[string]bool{}
	for n := range visits {
		events, late := g.visit(n)
		for _, e := range events {
			resumed[e.Source] = slices.ContainsFunc(events, func(e event.Event) bool { return e.Resumes })
		}
		if timely = append(timely, events...); len(held) > 0 && g.chance(12) {
			i := g.IntN(len(held))
			events = append(events, held[i])
			held = slices.Delete(held, i, i+1)
		}
		held = append(held, late...)
		for _, e := range events {
			if g.chance(20) {
				k.hop()
			}
			if sent = append(sent, e); seed%3 == 1 {
				k.WriteAtMost(EverythingApart)
			}
			k.send(e)
			if again := sent[g.IntN(len(sent))]; !again.Dropped && k.send(again) != Repeat {
				t.Fatalf("seed %d: %v passes for new", seed, again.ID)
			}
		}
		k.pass(timeout / time.Duration(1+g.IntN(3)))
		if sources, steps := len(k.history.sources), len(k.history.steps); sources > 250 || steps > 400 || len(k.log)-k.garbage > 32<<10 {
			t.Fatalf("seed %d: after %d visits it has %d sources, %d steps and %d bytes", seed, n, sources, steps, len(k.log))
		}
	}
	k.pass(timeout)
	inTime, truth := truthOf(t, specs, timely), truthOf(t, specs, sent)
	if len(k.given) != len(truth) {
		t.Errorf("seed %d: %d verdicts, want %d", seed, len(k.given), len(truth))
	}
	for in, want := range truth {
		got, ok := k.given[in]
		first, wasTimely := inTime[in]
		excused := !wasTimely || first.Outcome == verdict.Inconclusive || got.Reason == verdict.Limit && resumed[in.Trigger.Source]
		if !ok || got.Outcome != want.Outcome && (got.Outcome != verdict.Inconclusive || !excused) {
			t.Fatalf("seed %d, %+v: %v is %v (%t, %s), want %v", seed, cuts, in, got.Outcome, ok, got.Message, want.Outcome)
		}
	}
}

func TestOldWaitersLeaveRoomForNewEvents(t *testing.T) {
	t.Parallel()
	for name, attrs := range map[string]string{"many": "", "large": fmt.Sprintf(`{"s":"%s","u":"%s"}`, noise(60), noise(60))} {
		t.Run(name, func(t *testing.T) {
			k := newAgeingKey(t, CutSizes{}, "when: c as t; require: a as x; where: x.s < t.s && x.u < t.s")
			for seq := 2; seq < maxWaiting+500; seq++ {
				k.send(newEvent("old", seq, "a", attrs))
			}
			k.pass(timeout)
			k.send(script(`pay:1 c desk:1 {"s":"z"}; desk:1 a {"s":"a","u":"a"}; pay:2 c {"s":"z"}`)...)
			k.want("pay", 1, verdict.Match)
			k.want("pay", 2, verdict.Match)
		})
	}
}

func TestATriggerWithNoRoomToWaitGetsOneVerdict(t *testing.T) {
	t.Parallel()
	k := newAgeingKey(t, CutSizes{}, "when: c; require: a")
	for seq := range maxWaiting {
		k.send(newEvent("old", seq+2, "other", ""))
	}
	trigger := script("pay:1 c desk:1")
	k.send(trigger[0], script("app:1 dropped")[0])
	k.want("pay", 1, verdict.Limit)
	if k.hop(); k.send(trigger...) != Repeat || k.Summary().Forgetful {
		t.Errorf("the trigger is forgotten: %+v", k.Summary())
	}
}

func TestAWriterBehindAnOldGapTakesNoRoom(t *testing.T) {
	t.Parallel()
	k := newAgeingKey(t, CutSizes{Recent: 100, Idle: 10, Facts: 100, Open: 100, Gaps: 10}, "when: c; require: a")
	for seq := 2; seq <= 5000; seq++ {
		if k.send(newEvent("old", seq, "c", "")); seq%10 == 0 {
			k.pass(timeout)
		}
	}
	k.want("old", 5000, verdict.MissingEvent)
	if k.compact(); len(k.log) > 4<<10 || len(k.given) != 5000 || k.Summary().Events != 4999 {
		t.Errorf("it has %d bytes, %d verdicts and %+v", len(k.log), len(k.given), k.Summary())
	}
	if k.send(script("old:1 c")...); k.send(script("old:2000 a")...) != Conflict {
		t.Error("a reused identity passes")
	}
	k.want("old", 1, verdict.NoMatch)
}

func TestAnEventAmongTooManyGapsMarksItsKey(t *testing.T) {
	t.Parallel()
	k := newAgeingKey(t, CutSizes{Recent: 1000, Gaps: 1}, "when: c; require: a")
	for n := 1; n < maxRuns+100; n++ {
		k.send(newEvent("lossy", 2*n, "other", ""))
		k.pass(timeout)
	}
	k.RenewMark(Forever)
	k.Fold(&script("lossy:3 c")[0], k.clock, timeout)
	wantVerdicts(t, k.Monitor, "* limit")
}

func TestGenerationsBehindADropTakeLinearRoom(t *testing.T) {
	t.Parallel()
	const generations = 2000
	k := newAgeingKey(t, CutSizes{}, "when: c; require: a")
	k.send(script("web#0:1 a; web#0:2 dropped")...)
	for n := 1; n <= generations; n++ {
		k.send(script(fmt.Sprint("web#", n, ":1 c resumes"))...)
	}
	k.want(fmt.Sprint("web#", generations), 1, verdict.Dropped)
	if size := len(k.log) + k.pieces.Bytes(); size > 100*generations {
		t.Errorf("they take %d bytes", size)
	}
}

func TestAFloodOfSourcesLeavesAKeyAbleToJudge(t *testing.T) {
	t.Parallel()
	k := newAgeingKey(t, CutSizes{}, "when: c; require: a", "never: closed, closed")
	for n := range maxSources + 20_000 {
		k.send(script(fmt.Sprint("w", n, "#1:1 other root:1"))...)
	}
	k.send(script("pay:1 c desk:1; root:1 other")...)
	k.hop()
	for seq := range 40_000 {
		k.send(newEvent("root", seq+2, "other", ""))
	}
	k.send(script("desk:1 a; pay:1 c desk:1; new#1:1 a; new#2:1 c resumes")...)
	k.want("pay", 1, verdict.Limit)
	k.want("new#2", 1, verdict.Match)
	k.RenewMark(Forever)
	foldAll(k.Monitor, script("desk:2 closed"))
	wantVerdicts(t, k.Monitor, "* limit")
}

// overflowedInFormat4 returns a key as that format stored it, whose mark has expired since.
func overflowedInFormat4(t *testing.T) *ageingKey {
	k := newAgeingKey(t, CutSizes{}, "when: c; require: a", "never: closed, closed")
	for seq := range maxWaiting {
		k.send(newEvent("old", seq+2, "other", ""))
	}
	k.mark(verdict.Limit, "")
	k.raise(forgetful) // which was all that it noted of the next event
	k.pass(timeout)
	k.BlameOverflow()
	k.RenewMark(Forever)
	clear(k.given)
	return k
}

func TestAnOverflowInFormat4IsNoLostState(t *testing.T) {
	t.Parallel()
	k := overflowedInFormat4(t)
	foldAll(k.Monitor, script("desk:1 closed"))
	wantVerdicts(t, k.Monitor, "* limit")
}

func TestANewProcessResumesAfterAnOverflowInFormat4(t *testing.T) {
	t.Parallel()
	k := overflowedInFormat4(t)
	k.send(script("new#1:1 a; new#2:1 c resumes")...)
	k.pass(timeout)
	var err error
	if v := k.given[verdict.Instance{Rule: "r0", Trigger: event.ID{Source: "new#2", Seq: 1}}]; v.Outcome != verdict.Satisfied {
		err = fmt.Errorf("the trigger is %v", v.Reason)
	}
	known.Bug(t, err, "missing_event")
}
