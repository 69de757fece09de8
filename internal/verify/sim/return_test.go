package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func (s *stage) seated(id cluster.NodeID) bool {
	return slices.ContainsFunc(s.View().Shards, func(shard cluster.Shard) bool { return shard.Member(id) != nil })
}

// wantNoSeat fails if the node is given a seat in the time that follows.
func (s *stage) wantNoSeat(id cluster.NodeID, during time.Duration) {
	s.t.Helper()
	if s.RunUntil(during, func() bool { return s.seated(id) }) {
		s.t.Fatalf("at %v: node %d was given a seat", s.Now, id)
	}
}

// A node with no seat writes nothing, so only a probe shows that its disk hangs.
func TestSeatlessNodeWithAStuckDiskGetsNoSeat(t *testing.T) {
	s := newStage(t, 6, 12)
	n := s.Nodes[5]
	id := n.Core.Control().Self()
	n.Kill()
	s.Run(3 * time.Second)
	n.Start()
	s.wantNoSeat(id, 6*time.Second)
	n.StickDisk(true)
	s.wantNoSeat(id, 30*time.Second)
	n.StickDisk(false)
	s.await(15*time.Second, "the node has a seat again", func() bool { return s.seated(id) })
}

func TestNodeThatKeepsStallingGetsNoSeat(t *testing.T) {
	s := newStage(t, 5, 12)
	n := s.Nodes[4]
	id := n.Core.Control().Self()
	n.Pause(true)
	s.Run(15 * time.Second)
	for range 3 {
		n.Pause(false)
		s.wantNoSeat(id, 5*time.Second)
		n.Pause(true)
		s.wantNoSeat(id, 15*time.Second)
	}
	n.Pause(false)
	s.await(15*time.Second, "the node has a seat again", func() bool { return s.seated(id) })
}
