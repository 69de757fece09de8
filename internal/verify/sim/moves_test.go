package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

// A holder fails just as shards move, before the control group knows. Each key then has a hop, whose second copy is on a
// member that the move may take its seat or its role from. One more machine fails, and no key may be lost.
func TestRandomFaultsDuringMoves(t *testing.T) {
	eachSeed(t, max(1, *seeds/8), func(seed uint64) error {
		r := rand.New(rand.NewPCG(seed, 3))
		w := New(Options{Seed: seed, Nodes: pick(r, 4, 5, 6, 7), Shards: 12, Timeouts: Timeouts})
		w.SyncTime = pick(r, 2*ms, 15*ms)
		if err := w.Found(Rules); err != nil {
			return err
		}
		const keys = 48
		hop := func(seq uint64, hosts []*Node) {
			open := keys
			for i := range keys {
				w.Send(pick(r, hosts...), ev(fmt.Sprint("k", i), "a", "s", seq), func(request.Result) { open-- })
			}
			if !w.RunUntil(time.Minute, func() bool { return open == 0 }) {
				w.Failf("%d events are unanswered", open)
			}
		}
		hop(1, w.Nodes)
		w.AddNode(true)
		var moving []cluster.Shard
		w.RunUntil(time.Minute, func() bool {
			moving = slices.DeleteFunc(slices.Clone(w.View().Shards), func(s cluster.Shard) bool { return len(s.Holders()) <= 2 })
			return len(moving) > 0
		})
		w.Run(w.Between(0, 20*w.SyncTime))
		holders := shuffled(r, moving[r.IntN(len(moving))].Holders())
		first := w.Node(holders[0])
		w.Net.Dropped = func(from, to *Node, _ []byte) bool { return from == first || to == first }
		hop(2, slices.DeleteFunc(slices.Clone(w.Nodes), func(n *Node) bool { return n == first }))
		w.RunUntil(time.Minute, func() bool { return w.votersAtLeast(5) })
		w.Run(w.Between(0, time.Second))
		destroy(first)
		destroy(w.Node(holders[1]))
		w.Run(w.Pending + markWithin)
		if lost, _ := w.ReadAll(); len(lost) > 0 {
			w.Failf("%d keys have verdicts, such as %+v", len(lost), lost[0])
		}
		return w.Err()
	})
}
