package sim

import (
	"math/rand/v2"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// crowdDisks fills and empties the machines' disks at random while the faults last. It draws from a stream of its own.
func (w *World) crowdDisks() {
	r := rand.New(rand.NewPCG(w.Seed, 77))
	roomy := cluster.Usage{Used: 10, Capacity: 1000}
	for _, n := range w.Nodes {
		n.Usage = roomy
		for range r.IntN(4) {
			capacity := pick[uint64](r, 100, 1000)
			usage := cluster.Usage{Used: capacity * pick[uint64](r, 10, 70, 95, 110) / 100, Capacity: capacity}
			w.After(time.Duration(r.Int64N(int64(faultSpan))), func() { n.Usage = usage })
		}
		w.After(faultSpan, func() { n.Usage = roomy })
	}
}
