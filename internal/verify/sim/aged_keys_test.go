package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/env"
)

// wantMark requires that the key shows one, and returns it.
func (k *endlessKey) wantMark(reason verdict.Reason) verdict.Verdict {
	k.t.Helper()
	_, marks := k.verdicts()
	if len(marks) != 1 || marks[0].Reason != reason {
		k.t.Fatalf("the marks are %v, want one for %v", marks, reason)
	}
	return marks[0]
}

func (k *endlessKey) wantNoMark() {
	k.t.Helper()
	if _, marks := k.verdicts(); len(marks) > 0 {
		k.t.Fatalf("the key has the marks %v", marks)
	}
}

// idleAlong is age for a key that may have lost its flow. It sends events that no rule names.
func (k *endlessKey) idleAlong() {
	for _, wait := range []time.Duration{k.Retain * 3 / 4, k.Retain / 2} {
		k.JumpClocks(wait)
		k.Run(5 * time.Second)
		k.ack(k.AnyReady(), ev("k", "other", fmt.Sprint("idler-", k.Now), 1))
	}
}

func TestEachRestoreMarksALongKeyOnce(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, 0)
	k.goOn(30)
	for range 2 {
		k.restoreInPlace()
		k.Run(markWithin)
		k.wantMark(verdict.StateLost)
		k.idleAlong()
		k.wantNoMark()
	}
}

func TestTheRowsOfALongKeyOutliveTheOnlyHolderThatSawItsLastHop(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, 0)
	k.goOn(90)
	k.Run(5 * time.Second)
	k.stopForRestart(k.backup)
	k.goOn(3)
	destroy(k.home, k.backup)
	k.Run(k.Pending + 2*time.Minute)
	k.ack(k.AnyReady(), k.sent...)
	k.goOn(3)
	k.wantNoMark()
	k.wantMonitor(k.AnyReady(), "k", request.Live, 96)
}

func TestTombstonesFollowARaisedRetention(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("early", "a", "s", 1), ev("afresh", "a", "s", 1))
	s.expire()
	s.putRules(edition(1), cluster.Retention{Entity: Entity, RetainIdle: 10 * s.RetainIdle}, cluster.Retention{Entity: "other", RetainIdle: 100 * s.RetainIdle})
	s.JumpClocks(9 * s.RetainIdle)
	s.Run(5 * time.Second)
	s.ack(s.home, ev("early", "b", "s", 2))
	s.wantVerdicts("early * inconclusive expired")
	s.JumpClocks(2 * s.RetainIdle)
	s.Run(5 * time.Second)
	if n := s.tombstones(s.home); n != 0 {
		t.Errorf("%d tombstones are left past their time", n)
	}
	s.ack(s.home, ev("afresh", "b", "s", 1))
	s.wantVerdicts("early * inconclusive expired")
}

func TestACauseBehindAnOldMarkGivesTheNext(t *testing.T) {
	t.Parallel()
	for reason, lost := range map[verdict.Reason]event.Event{
		verdict.Dropped:      {Entity: Entity, Key: "k", ID: event.ID{Source: "app", Seq: 1}, Dropped: true},
		verdict.MissingEvent: ev("k", "other", "app", 2),
	} {
		k := newEndlessKey(t, 0)
		k.goOn(30)
		k.reuse(29, request.Conflict)
		k.JumpClocks(k.Retain * 3 / 4)
		k.Run(5 * time.Second)
		k.ack(k.AnyReady(), lost)
		k.Run(k.Pending + 5*time.Second)
		k.wantMark(verdict.Conflict)
		k.JumpClocks(k.Retain / 2)
		k.Run(5 * time.Second)
		k.wantMark(reason)
		k.idleAlong()
		k.wantNoMark()
		if m, err := k.lookup(k.AnyReady(), "k"); err != nil || m.Status != request.Inconclusive {
			t.Errorf("after %v the key is %v (%v)", reason, m.Status, err)
		}
	}
}

func TestARuleIsBrokenAgainOnceItsVerdictHasExpired(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, 0)
	k.putRules("entity: job\nrules: [{name: once, never: 'paid, paid'}, {name: thawed, when: sent, forbid: frozen}]")
	k.ack(k.home, ev("k", "paid", "bank", 1), ev("k", "frozen", "desk", 1))
	ids := map[verdict.Instance]bool{}
	for seq := range uint64(3) {
		k.ack(k.home, ev("k", "paid", "bank", seq+2), ev("k", "sent", "app", seq+1))
		k.wantVerdicts("k once violated", "k thawed satisfied", "k thawed inconclusive unordered")
		for _, v := range k.verdictsAt(k.home) {
			ids[v.Instance] = true
		}
		k.goOn(30)
		k.idleAlong()
		k.wantVerdicts()
	}
	if len(ids) != 9 {
		t.Errorf("the verdicts are those of %v", ids)
	}
}

func TestALostStateGivesNoExpiredVerdictAgain(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, 0)
	k.goOn(60)
	k.idleAlong()
	k.wantVerdicts()
	k.ack(k.home, ev("k", "other", "web", 1), ev("k", "other", "web", 2))
	k.Run(time.Minute) // so that no log has its whole state
	destroy(k.home, k.backup)
	k.Run(k.Pending + 2*time.Minute)
	k.ack(k.AnyReady(), k.sent[2], k.sent[5], k.sent[59], ev("k", "c", "regular", 32))
	k.Run(k.Pending + 5*time.Second)
	k.wantVerdicts("k * inconclusive state_lost", "k in-order inconclusive missing_event", "k enough inconclusive missing_event")
}

func TestARecoveredStateGivesNoExpiredVerdictAgain(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, 0)
	k.goOn(60)
	k.idleAlong()
	k.wantVerdicts()
	k.stopForRestart(k.backup)
	k.ack(k.home, ev("k", "other", "web", 1)) // so that the witness's log has its whole state
	destroy(k.home, k.backup)
	k.Run(k.Pending + 2*time.Minute)
	k.ack(k.AnyReady(), k.sent[2], k.sent[5], k.sent[59], ev("k", "c", "regular", 32))
	k.Run(k.Pending + 5*time.Second)
	k.wantVerdicts("k * inconclusive missing_event", "k in-order inconclusive missing_event", "k enough inconclusive missing_event")
}

// Each event comes to any node, which must fetch the rows of the sources that have retired.
func TestLapsedTriggersKeepTheirOneVerdictOnEveryMachine(t *testing.T) {
	t.Parallel()
	sizes := env.Sizes{Cuts: monitor.CutSizes{Recent: 8, Idle: 1, Facts: 100, Open: 100, Gaps: 1}}
	s := stageOn(t, New(Options{Seed: 1, Nodes: 7, Shards: 1, Timeouts: Timeouts, Sizes: sizes}))
	s.WatchDisks()
	s.putRules("entity: job\nrules: [{name: r, when: c, require: a}]")
	var sent []event.Event
	want := []string{"k * inconclusive missing_event"}
	for n := range 40 {
		source := fmt.Sprint("visitor", n)
		sent = append(sent, ev("k", "a", source, 1), ev("k", "c", source, 2), ev("k", "c", source, 4))
		want = append(want, "k r satisfied", "k r inconclusive missing_event")
		if s.ack(s.AnyReady(), sent[3*n:]...); n%10 == 9 {
			s.Run(s.Pending + 5*time.Second)
		}
	}
	s.failOver()
	for _, e := range append(sent, ev("k", "c", "visitor0", 3), ev("k", "c", "visitor1", 5)) {
		s.ack(s.AnyReady(), e)
	}
	s.wantVerdicts(append(want, "k r inconclusive limit", "k r inconclusive missing_event")...) // a cut has taken the past of the one that fills its gap
}

func TestALostStateKeepsTheIdentityOfAVerdictWithNoTrigger(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, 0)
	k.putRules("entity: job\nrules: [{name: once, never: 'paid, paid'}]")
	k.ack(k.home, ev("k", "paid", "bank", 1), ev("k", "paid", "bank", 2))
	k.goOn(30)
	k.idleAlong()
	again := []event.Event{ev("k", "paid", "desk", 1), ev("k", "paid", "desk", 2)}
	k.ack(k.home, again...)
	k.wantVerdicts("k once violated")
	destroy(k.home, k.backup)
	k.Run(k.Pending + 2*time.Minute)
	k.ack(k.AnyReady(), again...)
	k.wantVerdicts("k once violated", "k * inconclusive state_lost")
}

func TestAnInstanceOfARebornKeyMayOutlastItsTriggersOtherVerdict(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, 0)
	k.putRules(fmt.Sprintf("entity: job\nrules: [{name: now, when: asked, require: met}, {name: later, when: asked, expect: told, within: %v}]", 10*k.Retain))
	k.goOn(30)
	destroy(k.home, k.backup)
	k.Run(k.Pending + 2*time.Minute)
	k.wantMark(verdict.StateLost)
	k.ack(k.AnyReady(), ev("k", "met", "desk", 1), ev("k", "asked", "desk", 2))
	for seq := range uint64(30) {
		k.ack(k.AnyReady(), ev("k", "other", "web", seq+1))
	}
	k.idleAlong()
	k.wantVerdicts()
	k.ack(k.AnyReady(), ev("k", "told", "desk", 3))
	k.wantVerdicts("k later satisfied")
}

func TestAKeyWithManyRowsWaitsForNoCopyOfThem(t *testing.T) {
	t.Parallel()
	const sources = 20_000
	sizes := env.Sizes{Cuts: monitor.CutSizes{Recent: 500, Idle: 1, Facts: 100, Open: 100}}
	s := stageOn(t, New(Options{Seed: 1, Nodes: 7, Shards: 1, Timeouts: Timeouts, Sizes: sizes}))
	for _, n := range s.Nodes { // the usual background lets a few folds outlast their senders' patience
		n.Do(func(c *core.Core) { c.UseBackground(slowBackground{n, 0}) })
	}
	visit := func(n int) event.Event { return ev("k", "other", fmt.Sprint("visitor-", n), 1) }
	s.ackMany(sources, visit)
	s.Run(5 * time.Second)
	holder, copied := s.View().Shards[0].Members[1].Node, s.home.Core.Stats().CopyBytes
	s.stopForRestart(s.backup)
	s.ack(s.home, visit(sources))
	if m := s.View().Shards[0].Member(holder); m == nil || m.Wants != cluster.States || s.home.Core.Stats().CopyBytes > copied {
		t.Errorf("the holder that restarts has got a successor: %+v", s.View().Shards[0].Members)
	}
	destroy(s.home, s.backup)
	s.Run(s.Pending + 2*time.Minute)
	s.ack(s.AnyReady(), visit(0), visit(sources/2))
	s.wantVerdicts()
	s.wantMonitor(s.AnyReady(), "k", request.Live, sources+1)
}

// ackMany sends the home so many events, a few hundred at a time, each until it is acknowledged.
func (s *stage) ackMany(events int, nth func(int) event.Event) {
	s.t.Helper()
	acked := 0
	var send func(e event.Event)
	send = func(e event.Event) {
		s.home.Submit(e, func(r request.Result) {
			if r == request.Retry {
				send(e)
			}
			if r == request.Acked {
				acked++
			}
		})
	}
	for n := range events {
		if send(nth(n)); n%200 == 199 || n == events-1 {
			s.await(time.Minute, "the events are acknowledged", func() bool { return acked == n+1 })
		}
	}
}

func TestATriggerThatItsMonitorForgotGetsOneVerdict(t *testing.T) {
	t.Parallel()
	k := &endlessKey{stage: newStage(t, 3, 1)}
	k.putRules("entity: job\nrules: [{name: first, when: c, require: a}]")
	k.Run(time.Minute)
	k.ackMany(1<<16, func(n int) event.Event { return ev("k", "other", "old", uint64(n+2)) })
	trigger := ev("k", "c", "bank", 1, event.ID{Source: "desk", Seq: 1})
	late := ev("k", "c", "shop", 1, trigger.After...)
	k.ack(k.home, trigger, late, ev("k", "a", "desk", 1), trigger)
	k.wantVerdicts("k * inconclusive limit", "k first inconclusive limit", "k first inconclusive limit")
	k.idleAlong()
	k.ack(k.home, late)
	if satisfied, _ := k.verdicts(); satisfied > 0 {
		t.Error("an instance whose verdict has expired has another")
	}
}

func TestALostStateLeavesATriggerThatWasNeverJudgedItsVerdicts(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, 0)
	k.goOn(60)
	k.ack(k.home, ev("k", "c", "gapped", 2), ev("k", "c", "gapped", 200))
	k.Run(k.Pending + 5*time.Second)
	k.idleAlong()
	k.wantVerdicts()
	k.ack(k.home, ev("k", "other", "web", 1), ev("k", "other", "web", 2))
	k.Run(time.Minute) // so that no log has its whole state
	destroy(k.home, k.backup)
	k.Run(k.Pending + 2*time.Minute)
	k.ack(k.AnyReady(), ev("k", "c", "gapped", 2), ev("k", "c", "gapped", 3), ev("k", "c", "gapped", 200))
	k.Run(k.Pending + 5*time.Second)
	k.wantVerdicts("k * inconclusive state_lost", "k in-order inconclusive missing_event", "k enough inconclusive missing_event")
}
