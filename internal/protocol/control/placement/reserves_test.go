package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// largeFleet is founded by five nodes, and the others join later. They are dealt to so many zones.
func largeFleet(t *testing.T, nodes, zones int) *fleet {
	f := newFleet(t, 5)
	f.v.Format = cluster.SixthFormat
	for range nodes - 5 {
		f.join()
	}
	for i := 0; i < nodes && zones > 0; i++ {
		f.v.Nodes[i].Zone = fmt.Sprint(i % zones)
	}
	f.settle(true)
	return f
}

// holders counts the working nodes with a seat, and requires that they are just those that are no reserves.
func (f *fleet) holders() (all int, byZone map[string]int) {
	f.t.Helper()
	byZone = map[string]int{}
	for _, n := range f.v.Nodes {
		if n.State != cluster.Up || !n.Holds {
			continue
		}
		if seated(f.v, n.ID) == n.Reserve {
			f.t.Fatalf("node %d: Reserve is %v, and so is whether it has a seat", n.ID, n.Reserve)
		}
		if !n.Reserve {
			all, byZone[n.Zone] = all+1, byZone[n.Zone]+1
		}
	}
	return all, byZone
}

func TestALargeClusterHasFewHolders(t *testing.T) {
	for nodes, want := range map[int]int{5: 5, 12: 12, 13: 12, 100: 13, 400: 50} {
		if got, _ := largeFleet(t, nodes, 0).holders(); got != want {
			t.Errorf("%d nodes have %d holders, and not %d", nodes, got, want)
		}
	}
}

func TestAnOperatorsChoiceOfHoldersStands(t *testing.T) {
	f := largeFleet(t, 30, 0)
	f.v.Nodes[29].Stays = true
	if f.settle(true); f.v.Nodes[29].Reserve {
		t.Error("a node that stays is a reserve")
	}
	for range 30 {
		f.join()
		f.v.Nodes[len(f.v.Nodes)-1].Holds = false
	}
	f.settle(true)
	if got, _ := f.holders(); got != 30 {
		t.Errorf("%d of 30 hold shards, beside as many that can't", got)
	}
}

func TestHoldersAreReplacedAndNeverSentIntoReserve(t *testing.T) {
	for seed := range uint64(6) {
		r, zones := rand.New(rand.NewPCG(seed, 0)), int(seed%2*3)
		f := largeFleet(t, 30, zones)
		for range 12 {
			for range r.IntN(3) {
				f.join()
				if zones > 0 {
					f.v.Nodes[len(f.v.Nodes)-1].Zone = fmt.Sprint(r.IntN(zones))
				}
			}
			n := &f.v.Nodes[r.IntN(len(f.v.Nodes))]
			n.State = cluster.Down - n.State // it dies, or returns
			for range r.IntN(20) {
				holds := map[cluster.NodeID]bool{}
				for id := range keepersOf(f.v) {
					holds[id] = !f.v.Node(id).Reserve
				}
				f.step(true, time.Duration(r.IntN(4))*time.Second)
				for id, held := range holds {
					if held && f.v.Node(id).Reserve {
						t.Fatalf("seed %d: node %d keeps tables, and has become a reserve", seed, id)
					}
				}
			}
			f.settle(true)
			all, byZone := f.holders()
			if all < leastHolders || all > leastHolders+zones || zones > 0 && min(byZone["0"], byZone["1"], byZone["2"]) < leastHolders/zones {
				t.Fatalf("seed %d: the holders are %v", seed, byZone)
			}
		}
	}
}

func TestBurdenedHoldersGetHelp(t *testing.T) {
	for name, c := range map[string]struct {
		burden func(n *cluster.Node, holders int) cluster.Usage
		want   int
	}{
		"all are as busy": {func(*cluster.Node, int) cluster.Usage { return cluster.Usage{Busy: 90} }, 12},
		"one is busy": {func(n *cluster.Node, _ int) (u cluster.Usage) {
			if n.ID == 1 {
				u.Busy = 90
			}
			return u
		}, 12},
		"load": {func(n *cluster.Node, holders int) (u cluster.Usage) {
			if !n.Reserve {
				u.Busy = uint64(300 / holders)
			}
			return u
		}, 27},
		"data": {func(n *cluster.Node, holders int) (u cluster.Usage) {
			n.CopyTime = CopyTime(20 << 30 / uint64(holders))
			return u
		}, 18},
	} {
		f := largeFleet(t, 60, 0)
		for range 200 {
			holders := len(keepersOf(f.v))
			f.HeedBurden(f.v, f.now, func(n *cluster.Node) cluster.Usage { return c.burden(n, holders) })
			f.step(true, 2*time.Second)
		}
		if got, _ := f.holders(); got != c.want {
			t.Errorf("%s: there are %d holders, and not %d", name, got, c.want)
		}
	}
}
