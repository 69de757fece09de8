package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// The cluster forgets a node an hour after it went down. Its disk then has seats, votes and monitors that nobody knows of.
func TestNodesReturnAfterTheClusterHasForgottenThem(t *testing.T) {
	eachSeed(t, max(1, *seeds/20), returnForgotten)
}

func returnForgotten(seed uint64) error {
	r := rand.New(rand.NewPCG(seed, 4))
	o := Options{Seed: seed, Nodes: pick(r, 4, 5, 6), Shards: pick(r, 1, 4), Timeouts: Timeouts}
	o.Retain, o.RetainIdle = 10*time.Hour, 20*time.Hour
	w := New(o)
	if err := w.Found(Rules); err != nil {
		return err
	}
	l, mix := NewWorkload(w), Mix{Keys: 20, MaxEvents: 11, Gaps: 0.15}
	l.Add(mix, 4*faultSpan)
	old, gone := w.backUp(), shuffled(w.Rand, w.Nodes)[:pick(w.Rand, 1, 2, 3)]
	for _, n := range gone { // one after the other, so they may have been a shard's quorum, or most voters
		w.RunUntil(time.Minute, func() bool { return w.Healthy() && w.votersAtLeast(3) })
		n.PowerOff()
		n.Disk = pick(w.Rand, n.Disk, old[n])
		w.Run(5 * time.Second)
		w.AddNode(true)
		w.Run(10 * time.Second)
	}
	if err := l.Check(); err != nil {
		return err
	}
	w.JumpClocks(2 * time.Hour)
	w.Run(10 * time.Second)
	for _, n := range gone {
		if slices.ContainsFunc(w.View().Nodes, func(known cluster.Node) bool { return known.Name == n.Name }) {
			return fmt.Errorf("seed %d: %s is not forgotten", seed, n.Name)
		}
	}
	l.Add(mix, faultSpan)
	returning := gone
	if w.chance(0.4) { // they meet a cluster that has yet to elect a leader
		returning = append(w.running(), gone...)
	}
	for _, n := range returning {
		if n.Core != nil {
			n.PowerOff()
		}
		w.After(w.Between(0, 3*time.Second), n.Start)
	}
	w.Run(3 * time.Second)
	if w.chance(0.5) {
		w.RunUntil(time.Minute, w.Healthy)
		(&storm{world: w}).blow()
	}
	return l.Check()
}
