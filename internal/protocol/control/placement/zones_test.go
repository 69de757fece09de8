package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// newZonedFleet has so many nodes in each zone, and checks the zones' limit in every view.
func newZonedFleet(t *testing.T, sizes ...int) *fleet {
	f := newFleet(t, 0)
	for zone, size := range sizes {
		for range size {
			f.joinZone(zone)
		}
	}
	f.check = func(s *cluster.Shard) {
		acceptors := slices.DeleteFunc(slices.Clone(s.Members), func(m cluster.Member) bool { return m.Away })
		for _, m := range acceptors {
			if f.zones.beside(acceptors, m.Node, cluster.Nothing) >= maxPerZone {
				t.Fatalf("the zone of node %d has three acceptors of %s", m.Node, show(*s))
			}
		}
	}
	f.settle(true)
	return f
}

func (f *fleet) joinZone(zone int) {
	f.join()
	f.v.Nodes[len(f.v.Nodes)-1].Zone = fmt.Sprint("z", zone)
}

func (f *fleet) setZone(zone string, state cluster.NodeState) {
	for i := range f.v.Nodes {
		if f.v.Nodes[i].Zone == zone {
			f.v.Nodes[i].State = state
		}
	}
}

// wantApart requires keepers in three zones, fixed peers, even homes, and the same number of teams, or one more, on the nodes of a zone.
func (f *fleet) wantApart() {
	f.t.Helper()
	peers, homes, teams := map[cluster.NodeID]string{}, map[cluster.NodeID]int{}, map[cluster.NodeID]int{}
	for _, s := range f.v.Shards {
		if f.zones.spanned(s.Members, cluster.Keys) != Keepers || f.zones.spanned(s.Members, cluster.States) != Holders {
			f.t.Fatalf("the keepers of %s share a zone", show(s))
		}
		if homes[s.Home()]++; peers[s.Home()] == "" {
			peers[s.Home()] = show(s)
			teams[s.Members[1].Node]++
			teams[s.Members[2].Node]++
		} else if peers[s.Home()] != show(s) {
			f.t.Fatalf("one home has %s and %s", show(s), peers[s.Home()])
		}
	}
	for _, a := range f.ring {
		for _, b := range f.ring {
			if homes[a.id] > homes[b.id]+1 || a.zone == b.zone && teams[a.id] > teams[b.id]+1 {
				f.t.Fatalf("nodes %d and %d have %d and %d homes, and are in %d and %d teams", a.id, b.id, homes[a.id], homes[b.id], teams[a.id], teams[b.id])
			}
		}
	}
}

func TestZonesHoldThroughJoinsDeathsAndDepartures(t *testing.T) {
	for _, sizes := range [][]int{{2, 2, 2}, {3, 2, 2}, {9, 4, 2}, {16, 16, 16}, {5, 4, 3, 1}, {2, 2, 2, 2, 2}, {150, 140, 110}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			f := newZonedFleet(t, sizes...)
			f.wantApart()
			for i := range 6 {
				homes := manyShards/len(f.ring) + 1
				f.joinZone(i % len(sizes))
				copies := f.settle(true)
				f.wantApart()
				if copies > 9*homes { // three for the new homes, and two for each of three teams that change
					t.Errorf("a join took %d copies, for %d homes", copies, homes)
				}
				n := &f.v.Nodes[i*5%len(f.v.Nodes)]
				n.State = []cluster.NodeState{cluster.Down, cluster.Leaving}[i%2]
				repairs := f.settle(false)
				evening := f.settle(true)
				f.wantApart()
				t.Logf("copies for each home: %.1f for a join, %.1f for a loss, and %.1f to even out", float64(copies)/float64(homes), float64(repairs)/float64(homes), float64(evening)/float64(homes))
				n.State = cluster.Up
				f.settle(true)
				f.wantApart()
			}
		})
	}
}

func TestEqualZonesCarryEqualLoad(t *testing.T) {
	for _, sizes := range [][]int{{1, 1, 1}, {2, 2, 2}, {7, 7, 7}, {4, 4, 4, 4}, {5, 4, 4, 3}} {
		newZonedFleet(t, sizes...).wantEven()
	}
}

func TestALostZoneIsAwaitedAndThenReplaced(t *testing.T) {
	f := newZonedFleet(t, 4, 4, 4)
	before := slices.Clone(f.v.Shards)
	f.setZone("z1", cluster.Down)
	if copies := f.run(MaxGrace-10*time.Second, 10*time.Second); copies > 0 {
		t.Fatalf("%d copies while the zone is awaited", copies)
	}
	f.Planner = Planner{} // a new leader knows only the view
	f.run(10*time.Second, time.Second)
	f.setZone("z1", cluster.Up)
	if copies := f.run(20*time.Second, time.Second); copies > 0 {
		t.Fatalf("%d copies after its return", copies)
	}
	for i, s := range f.v.Shards {
		if was := before[i]; !slices.Equal(slices.Sorted(slices.Values(s.Holders())), slices.Sorted(slices.Values(was.Holders()))) {
			t.Fatalf("%s has become %s", show(was), show(s))
		}
	}
	f.wantApart()

	f.setZone("z1", cluster.Down)
	if f.settle(true); f.v.UnderReplicated() > 0 {
		t.Fatalf("%d shards are not fully copied in the two zones that are left", f.v.UnderReplicated())
	}
	f.setZone("z1", cluster.Up)
	f.settle(true)
	f.wantApart()
}

func TestZonesCanBeGivenToARunningCluster(t *testing.T) {
	f := newFleet(t, 9)
	for i := range f.v.Nodes {
		f.v.Nodes[i].Zone = fmt.Sprint("z", i%3)
		f.settle(true)
	}
	f.wantApart()
}

func TestTheGraceIsWhatCopyingWouldCost(t *testing.T) {
	for stored, want := range map[uint64]time.Duration{0: MinGrace, 1 << 30: 48 * time.Second, 1 << 40: MaxGrace} {
		f := newFleet(t, 7)
		f.v.Nodes[0].State, f.v.Nodes[0].CopyTime = cluster.Down, CopyTime(stored)
		if early, late := f.run(want, want/3), f.run(want, want/3); early > 0 || late == 0 {
			t.Errorf("with %d bytes, %d copies within %v and %d after that", stored, early, want, late)
		}
	}
}

func TestHomesLeaveASlowNodeWithoutACopyAndSeatsFollow(t *testing.T) {
	for _, f := range []*fleet{newFleet(t, 5), newFleet(t, 12), newZonedFleet(t, 3, 3, 3)} {
		n := &f.v.Nodes[1]
		n.Slow = cluster.SlowDisk
		if copies := f.settle(true); copies > 0 || slices.ContainsFunc(f.v.Shards, func(s cluster.Shard) bool { return s.Home() == n.ID }) {
			t.Fatalf("the slow node still has homes, or there were %d copies", copies)
		}
		n.Avoided = true
		f.settle(true)
		for _, s := range f.v.Shards {
			if m := s.Member(n.ID); len(s.Members) != Acceptors || m != nil && (isKeeper(*m) || len(f.v.Nodes) > Acceptors) {
				t.Fatalf("node %d is avoided, and a shard is %s", n.ID, show(s))
			}
		}
		n.Slow, n.Avoided = cluster.NotSlow, false
		f.settle(true)
		f.wantEven()
	}
}

// The leader's own restart is such a case. Its successor finds the homes moved, and must tell from the seats whose they were.
func TestARestartCopiesNothingUnderANewLeader(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		f, zones := newFleet(t, 0), random.Perm(3+random.IntN(7))
		f.v.Shards = f.v.Shards[:16+random.IntN(64)]
		for i := range zones {
			zones[i] %= 3
			if f.joinZone(zones[i]); i >= 2 {
				f.settle(true)
			}
		}
		for i := range f.v.Nodes {
			n := &f.v.Nodes[i]
			n.Restarting = true
			copies := f.run(3*time.Second, time.Second)
			n.State, f.Planner = cluster.Down, Planner{}
			copies += f.run(3*time.Second, time.Second)
			n.State, n.Restarting = cluster.Up, false
			if copies += f.settle(true); copies > 0 {
				t.Errorf("with %d shards and the zones %v, a restart of node %d made %d copies", len(f.v.Shards), zones, n.ID, copies)
			}
		}
	}
}

// A leader whose zone is being cut off calls nodes of the other zones down at random, all within their grace.
func TestNoQuorumIsInOneZoneWhileAnotherHasANode(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		f, nodes := newFleet(t, 0), 4+random.IntN(40)
		f.v.Shards = f.v.Shards[:32]
		for i := range nodes {
			f.joinZone(i % 3)
		}
		f.settle(true)
		f.check = func(s *cluster.Shard) {
			present, inZone := s.Present(), map[string]int{}
			for _, a := range present.Acceptors {
				zone := f.v.Node(a.Node).Zone
				inZone[zone]++
				if inZone[zone] >= present.Quorum && slices.ContainsFunc(f.v.Nodes, func(n cluster.Node) bool { return n.Working() && n.Zone != zone }) {
					t.Fatalf("with seed %d, %s has a quorum of %s", seed, zone, show(*s))
				}
			}
		}
		for range 60 {
			for range 1 + random.IntN(4) {
				if n := &f.v.Nodes[random.IntN(nodes)]; !n.Working() {
					n.State = cluster.Up
				} else if n.Zone != "z0" || random.IntN(4) == 0 {
					n.State = cluster.Down
				}
			}
			f.step(true, MinGrace/61)
		}
	}
}
