package control_test

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/known"
)

func TestNoRecoveryGivesUpNodesThatRefuseThisOne(t *testing.T) {
	for _, knownAfter := range []time.Duration{0, time.Second} {
		w := running(t, 1, 5, 16)
		m := w.voters()[4]
		w.cutAll(true, m)
		w.run(5 * time.Second)
		w.after(knownAfter, func() { m.refuses = errors.New("its cluster key differs") })
		w.run(ms)
		if err := w.await(m.Recover); !errors.Is(err, request.ErrNotLost) {
			t.Errorf("got %v", err)
		}
		if w.run(5 * time.Second); m.Leader() != 0 {
			t.Error("the node has founded a group")
		}
	}
}

func TestARecoveryThatFailedInAPauseIsNotCarriedOut(t *testing.T) {
	w := running(t, 1, 3, 16)
	m := w.nodes[0]
	kill(w.nodes[1:]...)
	w.run(5 * time.Second)
	var err error
	m.Recover(func(e error) { err = e })
	m.paused = true
	w.run(time.Minute)
	m.resume()
	if w.run(5 * time.Second); err == nil || m.Leader() != 0 {
		t.Errorf("the call got %v, and the leader is %d", err, m.Leader())
	}
}

func recoverAlone(t *testing.T, nodes int) (*world, *machine) {
	w := running(t, 1, nodes, 16)
	m := w.nodes[0]
	kill(w.nodes[1:]...)
	w.recover(m)
	return w, m
}

func (w *world) recover(m *machine) {
	w.t.Helper()
	w.run(5 * time.Second)
	if err := w.await(m.Recover); err != nil {
		w.t.Fatal(err)
	}
	w.run(3 * time.Second)
}

func TestALoneSurvivorLeadsAgainAfterARestart(t *testing.T) {
	w, m := recoverAlone(t, 3)
	m.start()
	var broken error
	if w.run(time.Minute); m.Leader() == 0 {
		broken = errors.New(m.Why())
	}
	known.Bug(t, broken, "it needs 1 of its voters")
}

func TestALoneSurvivorsOldDiskDoesNotOverruleTheGroupThatGrewFromIt(t *testing.T) {
	w, m := recoverAlone(t, 3)
	old, others := m.disk, []*machine{w.add(), w.add(), w.add(), w.add()}
	start(others...)
	w.run(20 * time.Second)
	version, err := w.putRules(m, "kept")
	if err != nil {
		t.Fatal(err)
	}
	kill(append(others, m)...)
	m.disk = old
	m.start()
	w.run(15 * time.Second)
	start(others...)
	if w.run(30 * time.Second); m.View() == nil || uint64(len(m.View().Rules)) != version {
		t.Error("acknowledged rules are lost")
	}
}

func TestAShorterRetentionDoesNotEndTheMarking(t *testing.T) {
	w := newWorld(t, 1, 3, 4)
	restartWith := func(retention time.Duration) {
		for _, m := range w.nodes {
			m.timeouts = cluster.Timeouts{Pending: time.Second, Retain: retention, RetainIdle: retention}
			m.start()
		}
		w.settle()
	}
	restartWith(time.Minute)
	if err := w.await(func(done func(error)) { w.nodes[0].DeclareRestore(0, done) }); err != nil {
		t.Fatal(err)
	}
	w.run(10 * time.Second)
	before := w.newest.Memory()
	if restartWith(time.Second); w.newest.Timeouts.RetainIdle != time.Second || w.newest.Memory() != before {
		t.Errorf("under %+v, new keys are marked for %v in place of %v", w.newest.Timeouts, w.newest.Memory(), before)
	}
	if err := w.await(w.nodes[0].StopMarking); err != nil {
		t.Fatal(err)
	}
	if w.run(2 * time.Second); w.newest.Memory() >= before {
		t.Errorf("once the marking has ended, the next would last %v", w.newest.Memory())
	}
}
