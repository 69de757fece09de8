package sim

import (
	"testing"
	"time"
)

// wantNoSeat fails if the node is made a keeper in the time that follows.
func (s *stage) wantNoSeat(n *Node, during time.Duration) {
	s.t.Helper()
	if s.RunUntil(during, func() bool { return s.keeps(n) }) {
		s.t.Fatalf("at %v: %s was made a keeper", s.Now, n.Name)
	}
}

// A node with no seat writes nothing, so only a probe shows that its disk hangs.
func TestSeatlessNodeWithAStuckDiskGetsNoSeat(t *testing.T) {
	t.Parallel()
	s := newStage(t, 6, 12)
	n := s.Nodes[5]
	n.Kill()
	s.awaitReplacement(n)
	n.Start()
	s.wantNoSeat(n, 6*time.Second)
	n.StickDisk(true)
	s.wantNoSeat(n, 30*time.Second)
	n.StickDisk(false)
	s.await(15*time.Second, "the node has a seat again", func() bool { return s.keeps(n) })
}

func TestNodeThatKeepsStallingGetsNoSeat(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 12)
	n := s.Nodes[4]
	n.Pause(true)
	s.Run(15 * time.Second)
	for range 3 {
		n.Pause(false)
		s.wantNoSeat(n, 5*time.Second)
		n.Pause(true)
		s.wantNoSeat(n, 15*time.Second)
	}
	n.Pause(false)
	s.await(15*time.Second, "the node has a seat again", func() bool { return s.keeps(n) })
}
