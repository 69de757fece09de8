package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

var perNode = flag.Float64("rate", 10, "events a second for each node, in TestLargeClusters")

// Run checks every verdict. The waits here are simulated time.
var large = flag.Bool("large", false, "also simulate the large clusters, which .ci/large does")

func TestLargeClusters(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{100, 400, 1000} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			if nodes > 100 {
				skipUnlessLarge(t)
			}
			t.Parallel()
			f, err := Trial{
				Seed: *firstSeed, Nodes: nodes, Holders: nodes, Shards: manyShards,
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

// Packets are dear here, so that the leader is as busy as among several hundred nodes.
func TestALostZoneSwampsNeitherTheLeaderNorTheShards(t *testing.T) {
	skipUnlessLarge(t)
	t.Parallel()
	const nodes, shards = 99, 128
	known.InFewDraws(t, 30, "the worst second's p99", func(draw uint64) (swamped error) {
		for _, loss := range []ZoneLoss{{For: 5 * time.Second}, {For: 5 * time.Second, WithLeader: true}, {For: 6 * time.Second, Over: 2 * time.Second}} {
			f, err := Trial{
				Seed: *firstSeed + draw, Nodes: nodes, Holders: nodes, Shards: shards, Rate: 1000, Life: 800 * ms, For: 11 * time.Second,
				Deferrable: 1, RoundTrip: 2 * ms, Costs: Costs{Frame: 250 * time.Microsecond}, ZoneLoss: loss,
			}.Run()
			if err != nil {
				t.Fatal(err)
			}
			var epochs, down int
			var worst time.Duration
			for _, s := range f.Seconds {
				epochs, down, worst = epochs+s.Epochs, max(down, s.Down), max(worst, s.Latency(0.99))
			}
			if down < nodes/5 || epochs > 10*shards || worst > 2*time.Second {
				t.Errorf("%+v: %d nodes down, %d epochs and a p99 of %v are worse than the known bug", loss, down, epochs, worst)
			}
			if down != nodes/3 || epochs > 6*shards || worst > time.Second {
				swamped = fmt.Errorf("%+v: at most %d nodes were down, %d shards began %d epochs, and the worst second's p99 was %v", loss, down, shards, epochs, worst)
			}
		}
		return swamped
	})
}

func TestACutThatSpreadsOverAZoneDelaysNoVerdictByASecond(t *testing.T) {
	skipUnlessLarge(t)
	t.Parallel()
	t.Run("with the leader", func(t *testing.T) {
		t.Parallel()
		if err := spreadCut(t, *firstSeed+6, true); err != nil {
			t.Error(err)
		}
	})
	t.Run("without it", func(t *testing.T) {
		t.Parallel()
		known.InFewDraws(t, 40, "nodes are down in the end", func(draw uint64) error { return spreadCut(t, *firstSeed+draw, false) })
	})
}

func skipUnlessLarge(t *testing.T) {
	t.Helper()
	if !*large {
		t.Skip("give -large to run this")
	}
}

// Most nodes of the zone stay up by detours for seconds, while ever fewer hosts reach them.
func spreadCut(t *testing.T, seed uint64, withLeader bool) error {
	t.Helper()
	const nodes = 120
	length := 7 * time.Second
	if withLeader {
		length += 2 * time.Second
	}
	f, err := Trial{
		Seed: seed, Nodes: nodes, Holders: nodes, Shards: 256, Rate: 3000, Life: 800 * ms, For: length, Deferrable: 1, RoundTrip: ms,
		Costs:    Costs{Frame: 30 * time.Microsecond, KiB: 2 * time.Microsecond, View: 2 * ms},
		ZoneLoss: ZoneLoss{Over: 5 * time.Second, BothEnds: true, WithLeader: withLeader, For: time.Hour},
	}.Run()
	if err != nil {
		t.Fatal(err)
	}
	for i, s := range f.Seconds {
		if slowest := s.Latency(1); slowest > time.Second {
			t.Errorf("a verdict of second %d took %v", i, slowest)
		}
	}
	if down := f.Seconds[len(f.Seconds)-1].Down; down != nodes/3 {
		return fmt.Errorf("%d nodes are down in the end", down)
	}
	return nil
}
