package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// The witness recovers only the state that its tail leads to. The backup has that entry as a change to the state before.
func TestCopyAfterRecoveryErasesNoState(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Run(2 * time.Second)
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == kindAck })
	s.submit(s.home, ev("k", "b", "s", 2))
	s.Run(1500 * ms)
	s.home.Cut(true, true)
	s.backup.Cut(true, true)
	s.await(10*time.Second, "the witness is a holder", func() bool {
		return s.homeNow() == s.witness && s.View().Shards[0].Members[0].Has == cluster.States
	})
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool { return kind == kindAck && from != s.backup })
	s.backup.Cut(false, false)
	s.Run(3 * time.Second)
	s.Net.Dropped = nil
	s.home.Cut(false, false)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.CheckCopies()
	s.wantMonitor(s.backup, "k", request.Live, 2)
}
