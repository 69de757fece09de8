package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// goBack has a host's event acknowledged, and a while later puts all three keepers back to snapshots from just before.
// The disks show nothing of that, and no spare was sent the commit.
func (s *stage) goBack(host *Node, after time.Duration) {
	s.t.Helper()
	s.SyncTime = 0 // so that no spare stands in
	s.ack(host, ev("k", "a", "s", 1))
	s.Run(2 * time.Second)
	old := s.backUp()
	s.drop(func(_, to *Node, kind peerproto.Kind) bool {
		return kind == kindAppend && slices.Contains(s.spares, to)
	})
	s.ack(host, ev("k", "b", "s", 2))
	s.Net.Dropped = nil
	s.Run(after)
	keepers := s.members()[:3]
	for _, n := range keepers {
		n.Kill()
	}
	putBack(old, keepers...)
}

func TestThreeOldSnapshotsAreNoticedByThoseWhoKeptRunning(t *testing.T) {
	for name, goBack := range map[string]func(*stage){
		"a spare was the host":        func(s *stage) { s.goBack(s.spares[0], 0) },
		"the spares were told of it":  func(s *stage) { s.goBack(s.home, 1500*ms) },
		"and then lost power as well": func(s *stage) { s.goBack(s.home, 1500*ms); s.cutPower() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 1)
			goBack(s)
			s.startAllBut()
			s.wantWaiting(s.spares[1])

			s.spares[1].Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
			s.Run(5 * time.Second)
			s.wantVerdicts("k * inconclusive state_lost")
		})
	}
}

// The election does not wait for such a host, so the shard either waits or is marked.
func TestThreeOldSnapshotsAreNoticedByAHostWithNoSeat(t *testing.T) {
	for _, late := range []bool{false, true} {
		s := newStage(t, 7, 1)
		host := s.outsider()
		s.goBack(host, 0)
		if late {
			host.Sick.Delay = 100 * ms
		}
		s.startAllBut()
		s.Run(10 * time.Second)
		if slices.ContainsFunc(s.View().Shards, isLost) {
			host.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
			s.Run(5 * time.Second)
		}
		s.wantVerdicts("k * inconclusive state_lost")
	}
}
