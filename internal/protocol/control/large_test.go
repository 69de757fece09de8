package control_test

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func (w *world) allHaveRules(version uint64) func() bool {
	return func() bool {
		return !slices.ContainsFunc(w.nodes, func(m *machine) bool { return !m.paused && uint64(len(m.View().Rules)) < version })
	}
}

func TestALargeClustersLeaderTellsFewNodesOfAChange(t *testing.T) {
	w := running(t, 31, 144, 256)
	leader := w.leader()
	leader.sent = 0
	version, err := w.putRules(leader, "one")
	if err != nil {
		t.Fatal(err)
	}
	w.until("all have the rules", 20*ms, w.allHaveRules(version))
	if leader.sent > len(w.nodes)/3 {
		t.Errorf("the leader sent %d messages, with %d nodes", leader.sent, len(w.nodes))
	}
}

func TestAChangeGoesRoundANodeThatDoesNotPassItOn(t *testing.T) {
	w := running(t, 32, 49, 64)
	// Each node that the leader could choose is paused in turn, too briefly for it to notice.
	for _, m := range w.nodes {
		if slices.Contains(w.voters(), m) {
			continue
		}
		m.paused = true
		version, err := w.putRules(w.leader(), m.name)
		if err != nil {
			t.Fatal(err)
		}
		w.until("the others have the rules", 300*ms, w.allHaveRules(version))
		m.resume()
		w.run(time.Second)
	}
}

func TestALargeNewClusterSpreadsItsShardsWhileNodesFail(t *testing.T) {
	w := newWorld(t, 33, 64, 256)
	start(w.nodes[:3]...)
	w.settle()
	kill(w.nodes[2])
	w.run(time.Second)
	start(w.nodes[2:]...)
	w.until("the seeds have given most homes away", 5*time.Second, func() bool {
		atSeeds := 0
		for _, s := range w.newest.Shards {
			if s.Home() <= 3 {
				atSeeds++
			}
		}
		return atSeeds < w.shards/2
	})
}

func TestReservesTakeTheSeatsOfHoldersThatDie(t *testing.T) {
	w := newWorld(t, 34, 40, 64)
	w.reserves = true
	start(w.nodes...)
	seated := func() (all []*machine) {
		for _, n := range w.newest.Nodes {
			if slices.ContainsFunc(w.newest.Shards, func(s cluster.Shard) bool { return s.Member(n.ID) != nil }) {
				all = append(all, w.byAddr[n.Addr])
			}
		}
		return all
	}
	for range 4 {
		w.settle()
		w.run(2 * time.Minute)
		if len(seated()) != 12 || !w.well() {
			t.Fatalf("%d nodes have seats", len(seated()))
		}
		kill(seated()[0])
	}
	before := seated()[1:]
	kill(w.nodes...)
	start(w.nodes...)
	w.settle()
	w.run(2 * time.Minute)
	if after := seated(); len(after) != 12 || slices.ContainsFunc(before, func(m *machine) bool { return !slices.Contains(after, m) }) {
		t.Errorf("after a restart of all, %d nodes have seats, or others than before", len(after))
	}
}
