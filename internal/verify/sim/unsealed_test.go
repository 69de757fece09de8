package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// A member may hold inherited entries as changes to a state that the leader's tables lack, so an early copy could destroy it.
func TestALeaderCopiesNothingBeforeItsFirstCommit(t *testing.T) {
	t.Parallel()
	s := watchedStage(t, 5)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Run(time.Second)
	chunks, mute := 0, true
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
		if kind == peerproto.KindChunk {
			chunks++
		}
		return mute && kind == kindAck && from != s.backup
	})
	s.backup.PowerOff()
	s.backup.Disk = Image{}
	s.backup.Start()
	s.Run(2 * time.Second)
	if chunks > 0 {
		t.Errorf("%d chunks were sent before a quorum had answered", chunks)
	}
	mute = false
	s.ack(s.home, ev("k", "c", "s", 2))
	s.wantMonitor(s.backup, "k", request.Live, 2)
}

// After a power cut one holder stays away and the other's disk is old. The shard then goes through several epochs.
func TestAnAbsentMemberIsAwaitedOnlyOnce(t *testing.T) {
	t.Parallel()
	s := watchedStage(t, 5)
	s.Run(time.Second)
	old := s.backup.Snapshot()
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Run(3 * time.Second)
	for _, n := range s.Nodes {
		n.PowerOff()
	}
	s.backup.Disk = old
	began := s.Now
	for _, n := range s.Nodes {
		if n != s.home {
			n.Start()
		}
	}
	s.Run(s.Pending - 2*clientTimeout)
	s.wantUnavailable(s.witness, "k")
	s.Run(began + s.Pending + 6*time.Second - s.Now) // the wait counts toward the timeout
	s.wantMonitor(s.witness, "k", request.Inconclusive, 0)
}
