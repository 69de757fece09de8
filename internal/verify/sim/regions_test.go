package sim

import (
	"slices"
	"testing"
	"time"
)

// The beat and the hosts' limits go by the round trip. Every commit crosses to another region, wherever the voters are.
func TestTwoRegionsThatLoseTheThirdStillCountAsDistant(t *testing.T) {
	t.Parallel()
	const nearest = 70 * ms
	for lost := range 3 {
		s := stageOn(t, New(Options{Seed: *firstSeed, Nodes: 9, Zones: 3, Shards: 9, Timeouts: Timeouts}))
		(&trial{Trial: Trial{Apart: nearest}, world: s.World}).moveZonesApart()
		s.Run(5 * time.Second)
		zone := s.Nodes[lost].Zone
		misled := func() bool {
			return slices.ContainsFunc(s.Nodes, func(n *Node) bool { return n.Zone != zone && n.Core.Control().RoundTrip() < nearest })
		}
		if misled() {
			t.Fatal("three regions count as near")
		}
		s.Net.Cut = func(from, to *Node) bool { return (from.Zone == zone) != (to.Zone == zone) }
		if s.RunUntil(20*time.Second, misled) {
			t.Errorf("without %s, the others count as near", zone)
		}
	}
}
