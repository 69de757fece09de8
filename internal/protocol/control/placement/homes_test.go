package placement

import (
	"maps"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestTheHomesOfASlowNodeAreSharedOutWithNoCopy(t *testing.T) {
	for _, nodes := range []int{5, 12, 42, 170} {
		f := newFleet(t, nodes)
		f.LeastHolders = nodes
		f.settle(true)
		f.v.Nodes[1].Slow = cluster.SlowProcess
		if copies, most, share := f.settle(true), f.mostHomes(), len(f.v.Shards)/(nodes-1)+1; copies > 0 || most > share*3/2 {
			t.Errorf("among %d nodes there were %d copies, and one has %d homes for a share of %d", nodes, copies, most, share)
		}
		f.v.Nodes[1].Slow = cluster.NotSlow
		if copies := f.settle(true); copies > 0 {
			t.Errorf("among %d nodes, its recovery took %d copies", nodes, copies)
		}
		f.wantEven()
	}
}

func (f *fleet) mostHomes() int {
	homes := map[cluster.NodeID]int{}
	for i := range f.v.Shards {
		homes[f.v.Shards[i].Home()]++
	}
	return slices.Max(slices.Collect(maps.Values(homes)))
}

// Throughout a repair no survivor has much over its share of the homes, and few shards have a successor that is not being copied to.
func TestARepairBurdensTheSurvivorsEvenlyAndLittle(t *testing.T) {
	for nodes := 4; nodes <= 9; nodes++ {
		for victim := range nodes {
			f := newFleet(t, nodes)
			f.v.Nodes[victim].State = cluster.Down
			for step := 0; step == 0 || missesAKeeper(f.v); step++ {
				copies, _ := f.step(true, time.Second)
				most, share := f.mostHomes(), len(f.v.Shards)/(nodes-1)
				if missesAKeeper(f.v) && (most > share*3/2 || copies > 2*maxCopying*Keepers) || step > 100 {
					t.Fatalf("in step %d without node %d of %d, one has %d homes, and %d copies are under way", step, victim+1, nodes, most, copies)
				}
			}
			f.settle(true)
			f.wantEven()
		}
	}
}
