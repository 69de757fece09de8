package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// A node that is short of CPU has late ticks, which cut its background work, and is now and then taken for dead.
func TestStarvedHomeMarksLostStatesInTime(t *testing.T) {
	t.Parallel()
	const keys = 10_000
	timeouts := Timeouts
	timeouts.Pending = 12 * time.Second
	s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1024, Timeouts: timeouts}))
	for index := uint64(0); index != s.View().Index; s.Run(3 * time.Second) {
		index = s.View().Index
	}
	shards := s.View().Shards
	holders := func(shard int) []cluster.NodeID {
		return slices.Sorted(slices.Values(shards[shard].WithRole(cluster.States)))
	}
	for i, sent := 0, 0; sent < keys; i++ {
		if key := fmt.Sprint(i); slices.Equal(holders(s.ShardOf(key)), holders(0)) {
			s.submit(s.Nodes[i%len(s.Nodes)], ev(key, "a", "s", 1))
			if sent++; sent%500 == 0 {
				s.Run(100 * ms)
			}
		}
	}
	s.Run(5 * time.Second)
	witness, reader := s.Node(shards[0].WithRole(cluster.Keys)[0]), s.follow(s.Node(shards[0].WithRole(cluster.Nothing)[0]))
	for _, id := range holders(0) {
		n := s.Node(id)
		n.PowerOff()
		n.Disk = Image{}
		n.Start()
	}
	for turn, due := 1, s.Now+timeouts.Pending+15*time.Second; s.Now < due; turn++ {
		witness.Pause(true)
		s.Run(150 * ms)
		if turn%12 == 0 {
			s.Run(850 * ms)
		}
		witness.Pause(false)
		s.Run(5 * ms)
	}
	if len(reader.Verdicts) != keys {
		t.Errorf("%d of %d lost monitors were marked in time", len(reader.Verdicts), keys)
	}
}
