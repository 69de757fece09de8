package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
)

// copiesSince reports whether any later view has a seat to fill.
func (w *world) copiesSince(index uint64) bool {
	for i, v := range w.byIndex {
		for _, s := range v.Shards {
			if i > index && slices.ContainsFunc(s.Members, func(m cluster.Member) bool { return m.Has < m.Wants }) {
				return true
			}
		}
	}
	return false
}

func (w *world) stopForRestart(m *machine) {
	w.t.Helper()
	m.Restart()
	w.until("stopping", time.Second, m.Left)
	if h := m.Handover(); !h.Restart || h.Err != nil || slices.ContainsFunc(w.newest.Shards, func(s cluster.Shard) bool { return s.Home() == m.Self() }) {
		w.t.Fatalf("%s stops with homes, or with %+v", m.name, h)
	}
	kill(m)
}

func TestAnnouncedRestartsCopyNothing(t *testing.T) {
	for _, n := range []int{3, 5, 9} {
		w := running(t, uint64(n), n, 64)
		first := w.newest.Index
		for i, m := range w.nodes {
			w.stopForRestart(m)
			w.run([]time.Duration{time.Second, 20 * time.Second}[i%2])
			m.start()
			w.settle()
		}
		w.run(11 * time.Second)
		if w.checkBalance(); w.copiesSince(first) {
			t.Fatalf("%d nodes: shards were copied", n)
		}
	}
}

func TestANodeThatDoesNotComeBackIsReplaced(t *testing.T) {
	w := running(t, 1, 5, 16)
	first := w.newest.Index
	w.stopForRestart(w.nodes[4])
	if w.run(placement.RestartGrace - time.Second); w.copiesSince(first) {
		t.Fatal("it was not waited for")
	}
	w.run(15 * time.Second)
	w.settle()
	w.checkBalance()
}

func TestNodesThatAllAskToRestartTakeTurns(t *testing.T) {
	w := running(t, 2, 5, 16)
	first, restarts := w.newest.Index, 0
	for _, m := range w.nodes {
		m.Restart()
	}
	w.until("five restarts", 30*time.Second, func() bool {
		for _, m := range w.alive() {
			if m.Left() {
				kill(m)
				w.after(time.Second, m.start)
				restarts++
			}
		}
		if len(w.alive()) < 4 {
			t.Fatal("two nodes have stopped at once")
		}
		return restarts == 5
	})
	if w.run(2 * time.Second); w.copiesSince(first) {
		t.Fatal("shards were copied")
	}
}

func TestARestartThatCannotBeSparedBecomesADeparture(t *testing.T) {
	w := running(t, 3, 6, 16)
	members := w.newest.Shards[0].Members
	first, second := w.process(w.newest, members[0].Node), w.process(w.newest, members[1].Node)
	w.stopForRestart(first)
	second.Restart()
	w.until("leaving", 2*time.Minute, second.Left)
	if h := second.Handover(); h.Restart || h.Err != nil || h.Shards > 0 || w.newest.UnderReplicated() > 0 {
		t.Fatalf("%+v, with %d under-replicated", h, w.newest.UnderReplicated())
	}
}

func TestAPlannedRestartWaitsForAVoterThatFallsSilent(t *testing.T) {
	w := running(t, 1, 3, 8)
	survivor, restarted, silent := w.nodes[0], w.nodes[1], w.nodes[2]
	w.stopForRestart(restarted)
	silent.paused = true
	restarted.start()
	w.run(30 * time.Second)
	if _, err := w.putRules(survivor, "text"); err == nil || !strings.Contains(restarted.Why(), silent.name) {
		t.Errorf("a put gives %v, and the restarted voter says %q", err, restarted.Why())
	}
	silent.resume()
	w.settle()
	if _, err := w.putRules(survivor, "text"); err != nil {
		t.Error(err)
	}
}
