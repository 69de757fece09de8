package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// cutOffLeadersZone does that to one of three zones, perhaps but for one link of the leader, and then sends events outside it.
func cutOffLeadersZone(t *testing.T, seed uint64, keepsLink bool) error {
	t.Helper()
	s := stageOn(t, New(Options{Seed: seed, Nodes: 9, Zones: 3, Shards: 64, Timeouts: Timeouts}))
	s.Run(15 * time.Second) // the shards spread
	leader := s.Node(s.Nodes[0].Core.Control().Leader())
	rest := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n.Zone == leader.Zone })
	s.Net.Blocked = func(from, to *Node, _ []byte) bool {
		link := from == leader && to == rest[0] || from == rest[0] && to == leader
		return (from.Zone == leader.Zone) != (to.Zone == leader.Zone) && (!keepsLink || !link)
	}
	for i := range 25 * 20 {
		s.submit(rest[1], ev(fmt.Sprint("early", i), "a", "s", 1))
		s.Run(50 * ms)
	}
	var pending []*answer
	for i := range 300 {
		pending = append(pending, s.submit(rest[i%len(rest)], ev(fmt.Sprint("k", i), "a", "s", 1)))
	}
	s.Run(clientTimeout)
	if stalled := slices.DeleteFunc(pending, func(a *answer) bool { return a.given && a.result == request.Acked }); len(stalled) > 0 {
		return fmt.Errorf("%d of 300 keys still wait, 25 s into the cut", len(stalled))
	}
	return nil
}

func TestShardsGoOnWhenTheLeadersZoneKeepsOneLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if err := cutOffLeadersZone(t, seed+1, false); err != nil {
			t.Fatal("with a whole cut:", err)
		}
		if err := cutOffLeadersZone(t, seed+1, true); err != nil {
			t.Fatal("with one link left:", err)
		}
	}
}
