package placement

import (
	"maps"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Throughout a repair no survivor has much over its share of the homes, and few shards pay for a successor that is not being copied to.
func TestARepairBurdensTheSurvivorsEvenlyAndLittle(t *testing.T) {
	for nodes := 4; nodes <= 9; nodes++ {
		for victim := range nodes {
			f := newFleet(t, nodes)
			f.v.Nodes[victim].State = cluster.Down
			for step := 0; step == 0 || missesAKeeper(f.v); step++ {
				copies, _ := f.step(true, time.Second)
				homes := map[cluster.NodeID]int{}
				for i := range f.v.Shards {
					homes[f.v.Shards[i].Home()]++
				}
				most, share := slices.Max(slices.Collect(maps.Values(homes))), len(f.v.Shards)/(nodes-1)
				if missesAKeeper(f.v) && (most > share*3/2 || copies > 2*maxCopying*Keepers) || step > 100 {
					t.Fatalf("in step %d without node %d of %d, one has %d homes, and %d copies are under way", step, victim+1, nodes, most, copies)
				}
			}
			f.settle(true)
			f.wantEven()
		}
	}
}
