package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// A leader whose zone is being cut off calls well nodes of the other zones down. Here those are all of a shard's members outside one zone.
func TestAZoneMayGoJustAfterAShardsOtherMembersWereCalledDown(t *testing.T) {
	t.Parallel()
	s := stageOn(t, New(Options{Seed: 1, Nodes: 15, Zones: 3, Shards: 15, Timeouts: Timeouts}))
	key, zone, outside := s.keyWithTwoMembersInItsHomesZone()
	home := s.homeOf(key)
	s.ack(home, ev(key, "a", "s", 1))
	s.Net.Cut = func(from, to *Node) bool { return slices.Contains(outside, from) != slices.Contains(outside, to) }
	s.await(3*time.Second, "they are down", func() bool {
		return !slices.ContainsFunc(outside, func(n *Node) bool { return s.View().Node(n.Core.Control().Self()).Working() })
	})
	s.Net.Cut = nil
	acked := false
	s.Send(home, ev(key, "a", "s", 2), func(r request.Result) {
		acked, s.Net.Cut = r == request.Acked, func(from, to *Node) bool { return (from.Zone == zone) != (to.Zone == zone) }
	})
	s.await(5*time.Second, "the event is acknowledged", func() bool { return acked })
	s.Run(10 * time.Second)
	s.wantMonitor(outside[0], key, request.Live, 2)
}

// keyWithTwoMembersInItsHomesZone also returns that zone and the other members, of which none votes.
func (s *stage) keyWithTwoMembersInItsHomesZone() (key, zone string, outside []*Node) {
	for i := range 1000 {
		key, outside = fmt.Sprint("k", i), nil
		zone = s.homeOf(key).Zone
		for _, m := range s.View().Shards[s.ShardOf(key)].Members {
			if n := s.Node(m.Node); n.Zone != zone && !s.View().Node(m.Node).Voter {
				outside = append(outside, n)
			}
		}
		if len(outside) == 3 {
			return key, zone, outside
		}
	}
	s.t.Fatal("no shard has two members in its home's zone, and no voter among the others")
	return "", "", nil
}
