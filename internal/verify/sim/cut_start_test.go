package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestANodeStartsAndServesWhileItsLinkToTheLeaderIsCut(t *testing.T) {
	for _, oneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("one way ", oneWay), func(t *testing.T) {
			s := newStage(t, 3, 12)
			n, _ := s.followers()
			leader := s.Node(n.Core.Control().Leader())
			s.Net.Blocked = func(from, to *Node, _ []byte) bool {
				return from == n && to == leader || !oneWay && from == leader && to == n
			}
			n.Kill()
			n.Start()
			s.await(5*time.Second, "it is admitted", n.Ready)
			s.await(15*time.Second, "the cluster is whole", s.Healthy)
			for range 100 {
				if s.Run(100 * ms); !s.View().Node(n.Core.Control().Self()).Working() {
					t.Fatalf("at %v it counts as down", s.Now)
				}
			}
			s.decideEverywhere(s.Nodes...)
		})
	}
}
