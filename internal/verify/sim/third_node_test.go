package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// One of three nodes has missed several seconds' worth of its link. The ledger checks that each verdict is on three disks.
func TestThirdNodeCatchesUpWithoutStallingHops(t *testing.T) {
	t.Parallel()
	arrivals := map[string]func(s *stage, absent *Node){
		"its disk":      func(_ *stage, absent *Node) { absent.Start() },
		"an empty disk": func(_ *stage, absent *Node) { absent.Disk = Image{}; absent.Start() },
		"another node":  func(s *stage, _ *Node) { s.AddNode(true) },
	}
	for name, arrive := range arrivals {
		for _, shards := range []int{1, 8} {
			t.Run(fmt.Sprint(name, "/", shards), func(t *testing.T) {
				t.Parallel()
				s := newStage(t, 3, shards)
				s.WatchDisks()
				s.stopForRestart(s.backup)
				for i := range 1000 {
					s.submit(s.home, sized(fmt.Sprint("k", i), 1, 7000))
					s.Run(ms)
				}
				s.Run(time.Second)
				follower := s.NewReader(verdict.AllOutcomes, true)
				follower.Connect(s.home)
				s.ByteTime = slowByte
				arrive(s, s.backup)
				const probes = 60
				for i := range probes {
					began := s.Now
					s.ack(s.home, event.Event{Entity: Entity, Key: fmt.Sprint("probe", i), ID: event.ID{Source: "s", Seq: 1}, Dropped: true})
					if s.Now-began > time.Second {
						t.Fatalf("an event waited %v", s.Now-began)
					}
					s.Run(100 * ms)
				}
				s.await(time.Minute, "every verdict is published", func() bool { return len(follower.Verdicts) == probes })
			})
		}
	}
}
