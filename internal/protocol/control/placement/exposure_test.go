package placement

import (
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

// atRisk counts the shards whose keepers are not in three zones. A node with no zone is a zone of its own.
func (f *fleet) atRisk() (shards int) {
	for _, s := range f.v.Shards {
		zones := map[string]bool{}
		for _, m := range s.Members {
			if n := f.v.Node(m.Node); m.Has >= cluster.Keys && n.Zone == "" {
				zones[fmt.Sprint(n.ID)] = true
			} else if m.Has >= cluster.Keys {
				zones[n.Zone] = true
			}
		}
		if len(zones) < Keepers {
			shards++
		}
	}
	return shards
}

func TestANodeWithNoZoneIsAZoneOfItsOwn(t *testing.T) {
	for _, zones := range [][]string{{"a", "b", "", "a", "b"}, {"a", "a", "a", "", ""}, {"a", "a", "", "", "", "b"}} {
		f := newFleet(t, 0)
		for i, zone := range zones {
			f.join()
			f.v.Nodes[i].Zone = zone
		}
		if f.settle(true); f.atRisk() > 0 || f.v.UnderReplicated() > 0 {
			t.Errorf("with the zones %q, %d shards have two keepers in one, and %d count as under-replicated", zones, f.atRisk(), f.v.UnderReplicated())
		}
	}
}

// The planner holds back moves that only even out the load for a while after each restart.
func TestShardsAreUnderReplicatedUntilTheirZonesAreSpread(t *testing.T) {
	for _, zones := range []string{"aabbcc", "abcabcabc", "aaaabbc", "abcdabcd"} {
		f := newFleet(t, len(zones))
		for i, zone := range zones {
			f.v.Nodes[i].Zone = string(zone)
			for range 1000 {
				if f.v.UnderReplicated() == 0 {
					break
				}
				f.step(false, MaxGrace)
			}
			if f.atRisk() > 0 || f.v.UnderReplicated() > 0 {
				t.Fatalf("with the zones %q, %d shards have two keepers in one, and %d count as under-replicated", zones[:i+1], f.atRisk(), f.v.UnderReplicated())
			}
		}
	}
}

func TestOnlyZonesThatCanTakeCopiesCount(t *testing.T) {
	f := newZonedFleet(t, 2, 2, 1)
	f.check = nil
	f.setZone("z2", cluster.Leaving)
	f.settle(false)
	if leaving := f.v.Nodes[4].ID; f.v.UnderReplicated() > 0 || slices.ContainsFunc(f.v.Shards, func(s cluster.Shard) bool { return s.Involves(leaving) }) {
		t.Errorf("%d shards are under-replicated in the two zones that stay, or the third still has seats", f.v.UnderReplicated())
	}
}

func TestANodeThatLeavesWithNoSeatsEndsNoGrace(t *testing.T) {
	restarting, zoned := newFleet(t, 5), newZonedFleet(t, 2, 2, 2)
	restarting.v.Nodes[0].State, restarting.v.Nodes[0].Restarting = cluster.Down, true
	zoned.setZone("z1", cluster.Down)
	for _, f := range []*fleet{restarting, zoned} {
		f.v.Nodes = append(f.v.Nodes, cluster.Node{ID: cluster.NodeID(len(f.v.Nodes) + 1), State: cluster.Leaving})
		if copies := f.run(MaxGrace/2, MinGrace); copies > 0 {
			t.Errorf("%d copies were made for nodes that are still awaited", copies)
		}
	}
}
