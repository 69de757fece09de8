package placement

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// manyShards is the default of the earlier releases, which their clusters keep.
const manyShards = 1024

// fleet is a planner whose copies finish at once.
type fleet struct {
	Planner
	t     *testing.T
	v     *cluster.View
	now   time.Duration
	check func(*cluster.Shard) // if set, sees every shard of every view
}

func newFleet(t *testing.T, nodes int) *fleet {
	f := &fleet{t: t, v: &cluster.View{Shards: make([]cluster.Shard, manyShards)}}
	for i := range f.v.Shards {
		f.v.Shards[i].Mode = cluster.Fresh
	}
	for range nodes {
		f.join()
	}
	f.settle(true)
	return f
}

func (f *fleet) join() {
	f.v.Nodes = append(f.v.Nodes, cluster.Node{ID: cluster.NodeID(len(f.v.Nodes) + 1), Holds: true})
}

// step plans once, lets every shard catch up, and then lets time pass.
func (f *fleet) step(rebalance bool, pass time.Duration) (copies int, changed bool) {
	f.v.Index++
	f.Plan(f.v, f.now, rebalance)
	f.now += pass
	for i := range f.v.Shards {
		s := &f.v.Shards[i]
		if f.check != nil {
			f.check(s)
		}
		changed = changed || s.Epoch == f.v.Index || len(s.Past) > 0 || slices.ContainsFunc(s.Members, func(m cluster.Member) bool { return m.Away })
		Apply(f.v, cluster.Report{Kind: cluster.Started, Shard: i, Epoch: s.Epoch}, 1)
		for _, m := range s.Members {
			if m.Has < m.Wants && !m.Away {
				copies++
			}
			if !complete(m) {
				Apply(f.v, cluster.Report{Kind: cluster.Verified, Shard: i, Epoch: s.Epoch, Node: m.Node, Has: m.Wants}, 1)
			}
		}
		Apply(f.v, cluster.Report{Kind: cluster.Whole, Shard: i, Epoch: s.Epoch}, 1)
	}
	return copies, changed
}

// run plans for a while, and returns how many copies were made.
func (f *fleet) run(d, every time.Duration) (copies int) {
	for range d / every {
		made, _ := f.step(true, every)
		copies += made
	}
	return copies
}

// settle plans until the map stands still, and returns how many copies that took.
func (f *fleet) settle(rebalance bool) (copies int) {
	for range 1000 {
		made, changed := f.step(rebalance, MaxGrace)
		if copies += made; !changed {
			return copies
		}
	}
	f.t.Fatal("the map does not come to rest")
	return 0
}

// wantEven requires that every working node is the home of its share of the shards, rounded
// either way, and has three seats for each.
func (f *fleet) wantEven() {
	f.t.Helper()
	homes, seats := map[cluster.NodeID]int{}, map[cluster.NodeID]int{}
	for _, s := range f.v.Shards {
		homes[s.Home()]++
		for _, m := range s.Members {
			if isKeeper(m) {
				seats[m.Node]++
			}
		}
	}
	least := len(f.v.Shards) / len(f.ring)
	for _, site := range f.ring {
		id := site.id
		if homes[id] < least || homes[id] > least+1 || seats[id] < Keepers*least || seats[id] > Keepers*(least+1) {
			f.t.Fatalf("of %d nodes, node %d has %d homes and %d seats", len(f.ring), id, homes[id], seats[id])
		}
	}
}

// A node has three seats for each home. The ring costs two more copies for
// each: a neighbour changes its role, and another takes the role that it had.
func TestChangesMoveOnlyOneNodesShare(t *testing.T) {
	for _, nodes := range []int{5, 25, 400, 1000} {
		f := newFleet(t, nodes)
		homes := manyShards/nodes + 1
		want := func(what string, copies, most int) {
			t.Helper()
			if copies > most {
				t.Errorf("with %d nodes, %s took %d copies, not at most %d", nodes, what, copies, most)
			}
		}
		for i := range 10 {
			n := &f.v.Nodes[i*7%nodes]
			n.State = cluster.Down
			want("repair after a death", f.settle(false), 5*homes)
			want("evening out after a death", f.settle(true), Keepers*homes)
			f.wantEven()
			n.State = cluster.Up
			want("a return", f.settle(true), 5*homes)
			f.wantEven()
		}
		for range 10 {
			f.join()
			want("a join", f.settle(true), 5*homes)
			f.wantEven()
		}
	}
}
