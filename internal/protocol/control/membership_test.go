package control_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/verify/short"
)

// manyShards is the default of the earlier releases, which their clusters keep.
const manyShards = 1024

func TestFoundingNeedsEverySeed(t *testing.T) {
	w := newWorld(t, 1, 5, 64)
	start(w.nodes[0], w.nodes[1], w.nodes[3], w.nodes[4])
	if w.run(10 * time.Second); w.newest != nil || !strings.Contains(w.nodes[1].Why(), "n3:1") {
		t.Fatalf("view %v; a founder says %q", w.newest, w.nodes[1].Why())
	}
	w.nodes[2].start()
	w.settle()
	w.checkBalance()
}

func TestAFounderThatCrashesWhileFoundingLeavesOneCluster(t *testing.T) {
	for seed := range uint64(200) {
		w := newWorld(t, seed, 3, 4)
		w.loss, w.delay, w.syncTime, w.lenient = 0.2, 40*ms, 100*ms, true
		start(w.nodes...)
		w.run(time.Second + w.upTo(500*ms))
		start(w.nodes[:1+seed%3]...)
		w.run(3 * time.Second)
		w.loss = 0
		w.settle()
	}
}

func TestNodesWithoutShardsWaitForHoldersAndYieldTheirVotes(t *testing.T) {
	w := newWorld(t, 2, 9, 64)
	for _, m := range w.nodes[:3] {
		m.holds = false
		m.start()
	}
	if w.run(3 * time.Second); !strings.Contains(w.nodes[0].Why(), "hold shards") {
		t.Fatal(w.nodes[0].Why())
	}
	start(w.nodes[3:]...)
	w.settle()
	w.checkBalance()
	for _, m := range w.voters()[1:] {
		if !m.holds {
			t.Errorf("%s holds no shards, and votes", m.name)
		}
	}
}

// leave stops the machines as SIGTERM would, and returns how long the last took.
func (w *world) leave(machines ...*machine) time.Duration {
	w.t.Helper()
	for _, m := range machines {
		m.Leave()
	}
	return w.until("leaving", 3*time.Second, func() bool {
		for _, m := range machines {
			if m.Control != nil && m.Left() {
				if err := m.Handover().Err; err != nil {
					w.t.Fatalf("%s: %v", m.name, err)
				}
				kill(m)
			}
		}
		return !slices.ContainsFunc(machines, func(m *machine) bool { return m.Control != nil })
	})
}

func TestRollingRestartKeepsEveryShardFullyCopied(t *testing.T) {
	t.Parallel()
	w := running(t, 3, 5, manyShards)
	first := w.newest.Index
	for _, m := range w.nodes {
		id, drained := m.Self(), w.leave(m)
		if n := w.newest.Node(id); n.State != cluster.Left || n.Voter || !w.evicted(m, id) {
			t.Fatalf("left as %+v", n)
		}
		m.start()
		t.Log("drained in", drained, "and rebalanced in", w.settle())
		w.checkBalance()
	}
	for index := first; index <= w.newest.Index; index++ {
		if n := w.byIndex[index].UnderReplicated(); n > 0 || w.deaths > 0 {
			t.Fatalf("view %d has %d under-replicated shards; %d deaths", index, n, w.deaths)
		}
	}
}

func TestAClusterStopsAndStartsAgain(t *testing.T) {
	for _, n := range []int{3, 5, 9} {
		w := running(t, 4, n, 256)
		t.Log(n, "at once:", w.leave(w.nodes...))
		start(w.nodes...)
		w.settle()
		for i, m := range w.nodes {
			if w.leave(m); i == n-3 {
				if _, err := w.putRules(w.nodes[n-1], "two holders"); err != nil || !w.well() && w.settle() > time.Second {
					t.Fatalf("two nodes do not carry on: %v", err)
				}
			}
		}
		start(w.nodes...)
		w.settle()
		w.run(11 * time.Second)
		w.checkBalance()
	}
}

func TestFoundersCanAllBeReplaced(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	w := running(t, 5, 7, 64)
	w.leave(w.nodes[:3]...)
	w.settle()
	start(w.nodes[3:]...)
	w.settle()
	w.checkBalance()
	if w.run(61 * time.Minute); len(w.newest.Nodes) != 4 {
		t.Fatalf("nodes that left are not forgotten: %+v", w.newest.Nodes)
	}
	w.nodes[0].disk = nil
	w.nodes[0].start()
	if w.settle(); w.nodes[0].Self() != 8 {
		t.Fatalf("a forgotten name got id %d", w.nodes[0].Self())
	}
}

func TestBothHoldersDieAndTheWitnessLeads(t *testing.T) {
	w := running(t, 6, 5, 16)
	was := w.newest.Shards[0].Members
	kill(w.process(w.newest, was[0].Node), w.process(w.newest, was[1].Node))
	w.until("failover", time.Second, func() bool { return w.newest.Shards[0].Home() == was[2].Node })
	s := w.newest.Shards[0]
	if s.Members[0].Has != cluster.Keys || len(s.Present().Acceptors) != 3 || !s.Member(was[0].Node).Away || !s.Member(was[1].Node).Away {
		t.Fatalf("%+v", s)
	}
	if w.settle(); w.newest.Shards[0].Former != nil || len(w.newest.Shards[0].Members) != 3 {
		t.Fatalf("former members are kept: %+v", w.newest.Shards[0])
	}
}

func TestASecondProcessWithTheSameNameEndsTheFirst(t *testing.T) {
	w := running(t, 7, 5, 16)
	w.lenient = true
	first, second := w.nodes[4], w.add()
	first.paused, second.name = true, first.name
	second.start()
	w.run(2 * time.Second)
	first.resume()
	if w.run(2 * time.Second); first.Fatal() == nil || second.Why() != "" || second.Self() != first.Self() {
		t.Fatalf("first: %v; second: %q", first.Fatal(), second.Why())
	}
}

func TestADiskFromAnotherClusterIsRefused(t *testing.T) {
	w, other := running(t, 8, 4, 16), running(t, 9, 4, 16)
	w.lenient = true
	m := w.nodes[3]
	m.disk = other.nodes[3].disk
	m.start()
	if w.run(time.Second); m.Fatal() == nil || !strings.Contains(m.Fatal().Error(), "belong to another") {
		t.Fatal(m.Fatal())
	}
}

func TestAllNodesMoveToNewAddresses(t *testing.T) {
	w := running(t, 10, 5, 16)
	kill(w.nodes...)
	clear(w.byAddr)
	for _, m := range w.nodes {
		w.byAddr[m.addr] = &machine{}
		m.addr += "0"
		w.byAddr[m.addr] = m
	}
	w.seeds = []string{"n1:10", "n2:10", "n3:10"}
	start(w.nodes...)
	w.settle()
}

func TestVotersThatAreNoSeedsFindEachOtherAtNewAddresses(t *testing.T) {
	for seedVoters := range 3 {
		w := running(t, 10, 8, 16)
		voters := w.voters()
		others := slices.DeleteFunc(slices.Clone(w.nodes), func(m *machine) bool { return slices.Contains(voters, m) })
		kill(w.nodes...)
		for _, m := range w.nodes {
			w.byAddr[m.addr] = &machine{}
			m.addr += "0"
			w.byAddr[m.addr] = m
		}
		w.seeds = nil
		for _, m := range slices.Concat(voters[:seedVoters], others[seedVoters:]) {
			w.seeds = append(w.seeds, m.addr)
		}
		start(w.nodes...)
		w.settle()
	}
}

func TestEachDeadNodeNeedsANewOneToBeReplaced(t *testing.T) {
	w := running(t, 1, 7, 16)
	dead := []cluster.NodeID{w.nodes[5].Self(), w.nodes[6].Self()}
	kill(w.nodes[5:]...)
	for added := range 3 {
		w.run(10 * time.Second)
		for _, id := range dead {
			if replaced := w.newest.HasReplaced(w.newest.Node(id)); replaced != (added == 2) {
				t.Fatalf("after %d new nodes, node %d is replaced: %v", added, id, replaced)
			}
		}
		w.add().start()
	}
}

func TestASeedReplaysTheSameHistory(t *testing.T) {
	history := func() *world {
		w := running(t, 11, 40, 64)
		w.loss, w.lenient = 0.1, true
		for range 20 {
			w.randomFault()
			w.run(400 * ms)
		}
		return w
	}
	if a, b := history(), history(); a.bytes != b.bytes || !reflect.DeepEqual(a.newest, b.newest) {
		t.Fatalf("two runs differ: %d and %d bytes", a.bytes, b.bytes)
	}
}

func TestAThousandNodes(t *testing.T) {
	t.Parallel()
	for _, n := range short.Or([]int{400}, []int{400, 1000}) {
		w := newWorld(t, 12, n, manyShards)
		measure := func(what string, f func() time.Duration) {
			w.messages, w.bytes = 0, 0
			took := f()
			t.Logf("%d nodes, %s: %v, %d messages and %d bytes a node", n, what, took, w.messages/n, w.bytes/n)
		}
		start(w.nodes[:3]...)
		w.settle()
		start(w.nodes[3:]...)
		measure("joining", w.settle)
		w.checkBalance()
		index := w.newest.Index
		measure("idle", func() time.Duration { w.run(5 * time.Second); return 5 * time.Second })
		if w.newest.Index != index || w.deaths != 0 {
			t.Fatalf("an idle cluster changed; %d deaths", w.deaths)
		}
		for _, victim := range []*machine{w.nodes[n/2], w.leader()} {
			id := victim.Self()
			victim.paused = true
			measure("failover", func() time.Duration {
				return w.until("failover", 900*ms, func() bool { return w.evicted(victim, id) })
			})
			w.run(time.Second)
		}
		if w.deaths != 2 {
			t.Fatalf("%d deaths", w.deaths)
		}
	}
}

func TestANodeThatARecoverGaveUpCanBeReplaced(t *testing.T) {
	w := running(t, 1, 5, 16)
	survivor, lost := w.nodes[0], []cluster.NodeID{w.nodes[2].Self(), w.nodes[3].Self(), w.nodes[4].Self()}
	kill(w.nodes[2:]...)
	w.run(5 * time.Second)
	survivor.Recover(func(error) {})
	w.run(10 * time.Second)
	for range lost {
		w.add().start()
	}
	w.run(10 * time.Second)
	for _, id := range lost {
		if v := survivor.View(); !v.HasReplaced(v.Node(id)) {
			t.Errorf("node %d is not replaced", id)
		}
	}
}

func TestANodeStaysReplacedOnceItsReplacementHasBeen(t *testing.T) {
	w := running(t, 1, 5, 16)
	var dead []cluster.NodeID
	for range 2 {
		last := w.nodes[len(w.nodes)-1]
		dead = append(dead, last.Self())
		kill(last)
		w.run(10 * time.Second)
		if w.newest.HasReplaced(w.newest.Node(dead[0])) {
			t.Errorf("four nodes are up, and node %d is replaced", dead[0])
		}
		w.add().start()
		w.run(10 * time.Second)
	}
	for _, id := range dead {
		if !w.newest.HasReplaced(w.newest.Node(id)) {
			t.Errorf("node %d is not replaced", id)
		}
	}
}

func TestTwoThatStayRestartAsSoonAsTheThirdHasLeft(t *testing.T) {
	for seed := range uint64(12) {
		w := running(t, seed, 3, 16)
		w.run(5 * time.Second)
		leaver := w.nodes[seed%3]
		leaver.Leave()
		var h control.Handover
		w.until("the node has left", time.Minute, func() bool { h = leaver.Handover(); return h.Over })
		if h.Err != nil || h.LastNodes {
			t.Fatalf("seed %d: the handover is %+v", seed, h)
		}
		kill(w.nodes...)
		start(slices.DeleteFunc(slices.Clone(w.nodes), func(m *machine) bool { return m == leaver })...)
		w.until("the two have a leader", time.Minute, func() bool { return w.leader() != nil })
	}
}

// The disks of the two hang as soon as the third has lost its vote, so that neither saves that.
func TestTheThirdStaysUntilTheTwoCanRestartWithoutIt(t *testing.T) {
	for seed := range uint64(12) {
		w := running(t, seed, 3, 16)
		w.run(5 * time.Second)
		leaver := w.nodes[seed%3]
		two := slices.DeleteFunc(slices.Clone(w.nodes), func(m *machine) bool { return m == leaver })
		w.syncTime = 100 * ms
		leaver.Leave()
		w.until("the node has lost its vote", time.Minute, func() bool {
			return slices.ContainsFunc(two, func(m *machine) bool { return !m.View().Node(leaver.Self()).Voter })
		})
		two[0].stuck, two[1].stuck = true, true
		w.run(300 * ms)
		kill(two...)
		var h control.Handover
		w.until("the node has stopped", time.Minute, func() bool { h = leaver.Handover(); return h.Over })
		kill(leaver)
		if h.Err != nil {
			start(leaver) // it has said that its disk is needed
		}
		start(two...)
		w.until("there is a leader", time.Minute, func() bool { return w.leader() != nil })
	}
}
