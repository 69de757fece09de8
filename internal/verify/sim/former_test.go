package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// The backup has lost its seat while only two nodes stored the shard. It returns after both of those have lost their disks.
func TestFormerKeeperNamesTheKeysOfALostShard(t *testing.T) {
	t.Parallel()
	s := threeStoringOfFive(t)
	s.ack(s.home, ev("k", "a", "s", 1), ev("k", "b", "s", 2))
	s.Run(2 * time.Second)
	s.backup.Cut(true, true)
	s.await(time.Minute, "it is a former keeper", func() bool { return len(s.View().Shards[0].Former) == 1 })
	s.Run(5 * time.Second)
	for _, n := range []*Node{s.home, s.witness} {
		destroy(n)
		s.stallCopies()
		n.Start()
		s.Run(time.Second)
	}
	s.AddNode(true)
	s.AddNode(true)
	s.Run(5 * time.Second)
	s.Net.Dropped = nil
	s.backup.Cut(false, false)
	s.Run(5 * time.Second)
	if shard := s.View().Shards[0]; slices.ContainsFunc(shard.Members, func(m cluster.Member) bool { return s.Node(m.Node) == s.backup }) {
		t.Fatalf("it has a seat again: %+v", shard)
	}
	s.wantUnavailable(s.home, "k")
	s.home.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.wantMonitor(s.home, "k", request.Inconclusive, 2)
}
