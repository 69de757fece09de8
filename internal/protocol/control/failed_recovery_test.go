package control_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

func TestARecoveryThatNeverServedLeavesAHealthyClusterItsLeader(t *testing.T) {
	w, lone := recoverAlone(t, 5)
	w.forked, w.lenient = true, true
	others := w.nodes[1:]
	kill(lone)
	start(others...)
	w.run(30 * time.Second)
	version, err := w.putRules(others[0], "kept")
	if err != nil {
		t.Fatal(err)
	}
	lone.start()
	w.run(time.Minute)
	var broken error
	if m := others[0]; m.Leader() == 0 {
		broken = errors.New(m.Why())
	} else if uint64(len(m.View().Rules)) != version {
		broken = errors.New("acknowledged rules are lost")
	}
	known.Bug(t, broken, "it needs 1 of its voters")
}

func TestARecoveryThatNeverServedTakesNoRulesAwayAfterACut(t *testing.T) {
	w, lone := recoverAlone(t, 5)
	w.forked, w.lenient = true, true
	others := w.nodes[1:]
	w.isolate(lone, true, true)
	start(others...)
	w.run(30 * time.Second)
	if _, err := w.putRules(others[0], "kept"); err != nil {
		t.Fatal(err)
	}
	w.isolate(lone, false, false)
	var broken error
	for _, m := range others {
		m.afterInput = func() {
			if err := m.Fatal(); err != nil {
				broken = err
				kill(m)
			}
		}
	}
	w.run(time.Minute)
	known.Bug(t, broken, "the cluster has gone on without rules that this node has used")
}

func TestASecondWordGoesOnFromAnUnfinishedRecovery(t *testing.T) {
	for asked := range 2 {
		w, lone := recoverAlone(t, 5)
		lone.start()
		start(w.nodes[1], w.add())
		w.run(20 * time.Second)
		w.recover(w.nodes[asked])
		w.recover(w.nodes[asked]) // for the shards that it then finds lost
		w.until("three nodes that serve", time.Minute, w.serving)
		if gaps := lone.View().Gaps; len(gaps) != 2 {
			t.Errorf("the second recovery does not follow the first: %+v", gaps)
		}
	}
}

// recoverTwice leaves a lone node that has served beside two others, and has been recovered again.
func recoverTwice(t *testing.T) (w *world, lone *machine, lost []*machine) {
	w, lone = recoverAlone(t, 5)
	w.forked = true
	lost = slices.Clone(w.nodes[1:])
	newcomers := []*machine{w.add(), w.add()}
	start(newcomers...)
	w.run(20 * time.Second)
	if _, err := w.putRules(lone, "kept"); err != nil {
		t.Fatal(err)
	}
	kill(newcomers...)
	w.recover(lone)
	return w, lone, lost
}

func TestLostMachinesJoinARecoveryThatServedBeforeASecondOne(t *testing.T) {
	w, lone, lost := recoverTwice(t)
	versions := len(lone.View().Rules)
	start(append(lost, lone)...)
	w.run(30 * time.Second)
	w.recover(lost[0])
	w.until("the survivor works", time.Minute, func() bool { return lone.Why() == "" && lost[0].Why() == "" })
	if got := len(lost[0].View().Rules); got < versions {
		t.Errorf("%d of %d versions of the rules are left", got, versions)
	}
}

func TestTwoSurvivorsThatWereEachRecoveredAloneGoOnTogether(t *testing.T) {
	for first := range 2 {
		w := running(t, 1, 5, 16)
		w.forked, w.lenient = true, true
		a, b := w.nodes[first], w.nodes[1-first]
		kill(w.nodes...)
		a.start()
		w.recover(a)
		kill(a)
		b.start()
		w.recover(b)
		a.start()
		w.recover(b)
		w.recover(b) // for the shards that it then finds lost
		w.until("two nodes that serve", time.Minute, w.serving)
	}
}

func TestARecoverUsesARunningNodeOnWhichAnEarlierOneFailed(t *testing.T) {
	w, lone := recoverAlone(t, 5)
	w.forked = true
	start(w.nodes...)
	w.run(30 * time.Second)
	w.recover(w.nodes[1])
	w.until("the lone node works", time.Minute, func() bool { return lone.Why() == "" })
}
