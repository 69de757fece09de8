package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestANodeStartsAndServesWhileItsLinkToTheLeaderIsCut(t *testing.T) {
	t.Parallel()
	for _, oneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("one way ", oneWay), func(t *testing.T) {
			s := newStage(t, 3, 12)
			n, _ := s.followers()
			leader := s.Node(n.Core.Control().Leader())
			s.Net.Blocked = func(from, to *Node, _ []byte) bool {
				return from == n && to == leader || !oneWay && from == leader && to == n
			}
			n.Kill()
			n.Start()
			s.await(5*time.Second, "it is admitted", n.Ready)
			s.await(15*time.Second, "the cluster is whole", s.Healthy)
			for range 100 {
				if s.Run(100 * ms); !s.View().Node(n.Core.Control().Self()).Working() {
					t.Fatalf("at %v it counts as down", s.Now)
				}
			}
			s.decideEverywhere(s.Nodes...)
		})
	}
}

// Both ends of the cut link restart, with any number of the others, so that there may be no leader and no view to find a way by.
func TestVotersThatRestartBesideACutLinkFindEachOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := stageOn(t, New(Options{Seed: seed, Nodes: 3 + int(seed%4/3*2), Shards: 12, Timeouts: Timeouts}))
			nodes := shuffled(s.Rand, slices.Clone(s.Nodes))
			s.cutFrom(nodes[0], nodes[1:2], 1+s.Rand.IntN(3), s.chance(0.5))
			s.keepViolating(nodes[2], 3*time.Second)
			ended := nodes[:2+s.Rand.IntN(len(nodes)-1)]
			for _, n := range ended {
				n.Kill()
			}
			for _, n := range ended {
				s.Run(s.Between(0, time.Second))
				n.Start()
			}
			s.await(15*time.Second, "the cluster is whole", s.Healthy)
			s.decideEverywhere(s.Nodes...)
		})
	}
}
