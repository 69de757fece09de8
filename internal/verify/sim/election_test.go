package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/known"
)

// If voters stood again before an election had time to end, none ever would.
func TestLeaderIsReplacedOnASlowNetwork(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{30 * ms, 60 * ms, 100 * ms, 150 * ms} {
		s := newStage(t, 5, 2)
		s.Net.Delay = delay
		s.Run(time.Second)
		lost := s.home.Core.Control().Leader()
		s.Node(lost).PowerOff()
		leaderless := func(n *Node) bool {
			return n.Core != nil && (n.Core.Control().Leader() == 0 || n.Core.Control().Leader() == lost)
		}
		s.await(10*time.Second, "all follow a new leader, "+delay.String()+" away", func() bool { return !slices.ContainsFunc(s.Nodes, leaderless) })
	}
}

// killDistant kills the leader or a follower. It returns the longest wait of events that are sent meanwhile, among nodes whose round trips take 200 ms. An event usually takes two.
func killDistant(t *testing.T, seed uint64, pick func(*stage) *Node) (longest time.Duration) {
	t.Helper()
	s := stageOn(t, New(Options{Seed: seed, Nodes: 5, Shards: 32, Timeouts: Timeouts}))
	s.Net.Delay = 100 * ms
	s.Run(15 * time.Second)
	lost := pick(s)
	well := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n == lost })
	s.After(3*time.Second, lost.Kill)
	for i := range 400 {
		sent := s.Now
		well[i%len(well)].Submit(ev(fmt.Sprint("k", i), "a", "s", 1), func(r request.Result) {
			if longest = max(longest, s.Now-sent); r != request.Acked {
				t.Errorf("an event got result %d after %v", r, s.Now-sent)
			}
		})
		s.Run(15 * ms)
	}
	s.Run(clientTimeout)
	return longest
}

func killDistantLeader(t *testing.T, seed uint64) time.Duration {
	t.Helper()
	return killDistant(t, seed, func(s *stage) *Node { return s.Node(s.Nodes[0].Core.Control().Leader()) })
}

func TestDistantVotersLetEachOthersElectionsEnd(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if longest := killDistantLeader(t, seed+1); longest > 2200*ms {
			t.Errorf("an event waited %v", longest)
		}
	}
}

// The leader's distance says nothing of that between the others, and the first in line may go with it.
func TestNearVotersDoNotWaitLongForOneThatIsGoneWithADistantLeader(t *testing.T) {
	t.Parallel()
	for second := range 4 {
		s := newStage(t, 5, 2)
		id := s.home.Core.Control().Leader()
		lost := s.Node(id)
		s.distance(lost, 300*ms, func(*Node, []byte) time.Duration { return 0 })
		if s.home.Core.Control().Leader() != id {
			t.Fatal("the leader has changed")
		}
		well := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n == lost })
		lost.PowerOff()
		well[second].PowerOff()
		witness, began := well[(second+1)%len(well)].Core.Control(), s.Now
		s.await(5*time.Second, "there is a new leader", func() bool { return witness.Leader() != 0 && witness.Leader() != id })
		if took := s.Now - began; took > 1200*ms {
			t.Errorf("the election ended after %v", took)
		}
	}
}

func TestKeysWaitUnderASecondMoreForADistantLeader(t *testing.T) {
	t.Parallel()
	var late error
	if longest := killDistantLeader(t, 1); longest > 1400*ms {
		late = fmt.Errorf("an event waited %v", longest)
	}
	known.Bug(t, late, "an event waited")
}

func TestKeysWaitUnderASecondMoreForADistantFollower(t *testing.T) {
	t.Parallel()
	follower := func(s *stage) *Node {
		n, _ := s.followers()
		return n
	}
	for seed := range uint64(4) {
		if longest := killDistant(t, seed+1, follower); longest > 1400*ms {
			t.Errorf("an event waited %v", longest)
		}
	}
}
