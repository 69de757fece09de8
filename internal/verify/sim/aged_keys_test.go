package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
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
