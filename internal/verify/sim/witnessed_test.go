package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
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
	t.Parallel()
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
	t.Parallel()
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

// The last commits are on both holders and the witness, and the power fails. In one run the holders' disks go back to just before them, and in the other
// they were never sent. The four machines that return have the same disks in both, so they answer alike until the witness is back.
func TestTwoOldDisksAreNoticedOnceTheAbsentMemberReturns(t *testing.T) {
	t.Parallel()
	for lost, want := range map[bool]request.Status{true: request.Inconclusive, false: request.Live} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 1)
			s.ack(s.home, ev("k", "a", "s", 1))
			s.Run(2 * time.Second)
			old := s.backUp()
			if lost {
				s.drop(func(_, to *Node, _ peerproto.Kind) bool { return slices.Contains(s.spares, to) })
				s.ack(s.home, ev("k", "b", "s", 2))
				s.ack(s.home, ev("k", "c", "s", 3)) // which tells the witness that the first is committed
			}
			s.cutPower()
			s.Net.Dropped = nil
			putBack(old, s.home, s.backup, s.spares[0], s.spares[1])
			s.startAllBut(s.witness)
			s.Run(s.Pending + markWithin)
			s.wantMonitor(s.home, "k", request.Live, 1) // the disks at hand are the same in both runs

			s.witness.Start()
			s.Run(markWithin)
			if m, err := s.lookup(s.home, "k"); err != nil || m.Status != want {
				t.Errorf("the monitor is %+v (%v), not %s", m, err, want)
			}
		})
	}
}
