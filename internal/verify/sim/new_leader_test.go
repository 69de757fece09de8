package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The link is cut from the moment at which the new leader is elected, before that has timed any round trip.
func TestANodeStaysUpWhileItsLinkToANewLeaderIsCut(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{25 * ms, 50 * ms, 100 * ms} {
		for _, refused := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, " refused ", refused), func(t *testing.T) {
				t.Parallel()
				s := newStage(t, 5, 12)
				s.Net.Delay += delay
				s.Run(10 * time.Second)
				lost := s.Node(s.home.Core.Control().Leader())
				well := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n == lost })
				leads := func(n *Node) bool { return n.Core.Control().Leader() == n.Core.Control().Self() }
				lost.Kill()
				s.await(5*time.Second, "there is a new leader", func() bool { return slices.ContainsFunc(well, leads) })
				at := slices.IndexFunc(well, leads)
				leader, n := well[at], well[(at+1)%len(well)]
				s.Net.Blocked = func(from, to *Node, _ []byte) bool {
					cut := from == n && to == leader || from == leader && to == n
					if cut && refused {
						s.After(delay, func() { from.input(func() { from.Core.Control().Unreachable(to.addr) }) })
					}
					return cut
				}
				if s.RunUntil(5*time.Second, func() bool { return !leader.Core.View().Node(n.Core.Control().Self()).Working() }) {
					t.Error("a node that answers through a third is down")
				}
			})
		}
	}
}
