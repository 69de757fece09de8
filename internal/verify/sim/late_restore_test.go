package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/verify/short"
)

// The seeds may have founded an empty cluster by then, which must yield.
func TestARestoreWhoseOnlyPreparedNodeIsNoSeedAndStartsLate(t *testing.T) {
	t.Parallel()
	for seed := range short.Or[uint64](4, 20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := stageOn(t, New(Options{Seed: seed, Nodes: 5, Shards: 1, Timeouts: Timeouts}))
			s.ack(s.home, ev("k", "c", "s", 1))
			before, copied := s.backUpView(), s.backUpShard(0)
			views, err := control.ReadBackup(before, s.backUpView())
			if err != nil {
				t.Fatal(err)
			}
			for _, n := range s.Nodes {
				n.PowerOff()
				n.Disk = Image{}
			}
			late := s.Nodes[4]
			late.Disk = s.prepare(views, []shardCopy{copied}, cluster.Part{})
			s.startAllBut(late)
			s.Run(s.Between(0, 4*time.Second))
			late.Start()
			if seed%2 == 1 {
				s.crashDuring(s.Nodes, views.Ancestor)
				s.Run(15 * time.Second)
			}
			s.await(time.Minute, "the restored cluster serves", func() bool {
				return s.Healthy() && !slices.ContainsFunc(s.Nodes, func(n *Node) bool { return len(n.Core.View().Rules) == 0 })
			})
			s.Run(markWithin)
			s.wantMonitor(late, "k", request.Inconclusive, 1)
		})
	}
}
