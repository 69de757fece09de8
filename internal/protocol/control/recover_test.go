package control_test

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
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

func (w *world) recover(m *machine) {
	w.t.Helper()
	w.run(5 * time.Second)
	if err := w.await(m.Recover); err != nil {
		w.t.Fatal(err)
	}
	w.run(3 * time.Second)
}

func TestALoneSurvivorFoundsNothingUntilItHasCompany(t *testing.T) {
	w := running(t, 1, 3, 16)
	m, identity := w.nodes[0], w.nodes[0].Cluster()
	kill(w.nodes[1:]...)
	w.run(5 * time.Second)
	if err := w.await(m.Recover); !errors.Is(err, request.ErrAlone) || m.Cluster() != identity {
		t.Fatalf("got %v", err)
	}
	newcomer := w.add()
	newcomer.start()
	w.recover(m)
	start(m, newcomer)
	if w.run(time.Minute); m.Leader() == 0 || m.Cluster() == identity {
		t.Errorf("after a restart, the survivor says %q", m.Why())
	}
}

func TestTwoRecoveriesAtOnceFoundOneCluster(t *testing.T) {
	for seed := range uint64(20) {
		w := running(t, seed+1, 7, 16)
		lost := w.voters()[:3]
		kill(lost...)
		w.run(5 * time.Second)
		left := w.alive()
		left[0].Recover(func(error) {})
		w.run(time.Duration(seed) * 100 * ms)
		left[3].Recover(func(error) {})
		w.lenient = true
		w.run(10 * time.Second)
		for _, m := range left {
			if m.Leader() == 0 || m.Cluster() != left[0].Cluster() {
				t.Fatalf("seed %d: %s says %q", seed, m.name, m.Why())
			}
		}
	}
}
