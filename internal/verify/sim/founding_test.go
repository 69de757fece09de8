package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// stageWithoutSeeds has a cluster that its seeds have left, and whose key "k" has one event. The seeds' disks are empty.
func stageWithoutSeeds(t *testing.T) (s *stage, seeds, rest []*Node) {
	t.Helper()
	s = newStage(t, 7, 4)
	s.ack(s.home, ev("k", "a", "s", 1))
	seeds, rest = s.Nodes[:founders], s.Nodes[founders:]
	for _, n := range seeds {
		n.Leave()
		s.await(time.Minute, "a seed has left", func() bool { return n.Core == nil })
		destroy(n)
		s.Run(4 * time.Second)
	}
	return s, seeds, rest
}

func TestSeedsDoNotFoundWhileAnyNodeReachesThem(t *testing.T) {
	t.Parallel()
	s, seeds, rest := stageWithoutSeeds(t)
	first, leader := s.View().Cluster, s.Node(rest[0].Core.Control().Leader())
	s.Net.Blocked = func(from, to *Node, _ []byte) bool {
		return from == leader && slices.Contains(seeds, to) || to == leader && slices.Contains(seeds, from)
	}
	s.startAllBut()
	founded := func() bool {
		return slices.ContainsFunc(seeds, func(n *Node) bool { return n.Ready() && n.Core.View().Cluster != first })
	}
	if s.RunUntil(10*time.Second, founded) {
		t.Error("the seeds have founded a second cluster")
	}
}

func TestSecondClusterYieldsOnceTheCutHeals(t *testing.T) {
	t.Parallel()
	s, seeds, rest := stageWithoutSeeds(t)
	first := s.View().Cluster
	s.Net.Blocked = func(from, to *Node, _ []byte) bool { return slices.Contains(rest, from) != slices.Contains(rest, to) }
	s.startAllBut()
	s.await(time.Minute, "the seeds have founded a cluster", seeds[0].Ready)
	joiner := s.AddNode(true)
	s.await(time.Minute, "a node has joined them", joiner.Ready)
	rest[0].Kill()
	s.Net.Blocked = nil
	rest[0].Start()
	s.await(10*time.Second, "there is one cluster", func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *Node) bool { return !n.Ready() || n.Core.View().Cluster != first })
	})
	s.wantMonitor(seeds[0], "k", request.Live, 1)
	s.CheckCopies()
}
