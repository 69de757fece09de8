package sim

import (
	"slices"
	"testing"
	"time"
)

// If voters stood again before an election had time to end, none ever would.
func TestLeaderIsReplacedOnASlowNetwork(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{30 * ms, 60 * ms, 100 * ms, 150 * ms} {
		s := newStage(t, 5, 2)
		s.Net.Delay = delay
		s.Run(time.Second)
		lost := s.home.Core.Control().Leader()
		s.Node(lost).PowerOff()
		leaderless := func(n *Node) bool {
			return n.Core != nil && (n.Core.Control().Leader() == 0 || n.Core.Control().Leader() == lost)
		}
		s.await(10*time.Second, "all follow a new leader, "+delay.String()+" away", func() bool { return !slices.ContainsFunc(s.Nodes, leaderless) })
	}
}
