package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/verify/short"
)

var perNode = flag.Float64("rate", 10, "events a second for each node, in TestLargeClusters")

// Run checks every verdict. The waits here are simulated time.
func TestLargeClusters(t *testing.T) {
	t.Parallel()
	for _, nodes := range short.Or([]int{100}, []int{100, 400, 1000}) {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			f, err := Trial{
				Seed: *firstSeed, Nodes: nodes, Holders: nodes, Shards: cluster.DefaultShards,
				Rate: *perNode * float64(nodes), Life: 500 * ms, For: time.Second, Kill: true,
			}.Run()
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d verdicts, p99 %v; after the kill: longest wait %v, whole in %v", len(f.Latencies), f.Latency(0.99), f.LongestWait, f.WholeAfter)
			if len(f.Latencies) == 0 || f.Latency(0.99) > 25*ms || f.LongestWait > 2*time.Second || f.Refolds > f.Hops*2/10 {
				t.Errorf("a limit is missed; %d commits were refused in %d hops", f.Refolds, f.Hops)
			}
		})
	}
}
