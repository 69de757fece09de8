package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// Once the cluster says that it is whole, the next disk may go, even in that very moment and in a power cut.
func TestWholeClusterOutlivesAnotherVotersDisk(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*stage, *Node){
		"back empty": func(s *stage, n *Node) {
			destroy(n)
			s.Run(time.Second)
			n.Start()
			n.StickDisk(true) // its first sync is slow
			s.After(300*ms, func() { n.StickDisk(false) })
		},
		"gone": func(s *stage, n *Node) { destroy(n); s.Run(time.Second) },
		"disk hangs": func(s *stage, n *Node) {
			n.StickDisk(true)
			s.ackAll("busy", 20, "a", 1)
			s.await(time.Minute, "it is down", func() bool { return !s.View().Node(n.Core.Control().Self()).Working() })
			s.await(time.Minute, "all is copied", func() bool { return s.View().UnderReplicated() == 0 })
			destroy(n)
		},
	}
	for name, lose := range losses {
		for first := range 3 {
			t.Run(fmt.Sprint(name, first), func(t *testing.T) {
				s := newStage(t, 4, 4)
				s.ack(s.home, ev("k", "a", "s", 1))
				lose(s, s.Nodes[first])
				s.await(time.Minute, "the cluster is whole", s.Healthy)
				var running []*Node
				for _, n := range s.Nodes {
					if n.Core != nil {
						running = append(running, n)
						n.PowerOff()
					}
				}
				destroy(s.Nodes[(first+1)%3])
				for _, n := range running {
					n.Start()
				}
				s.await(time.Minute, "the cluster is whole again", s.Healthy)
				s.wantMonitor(running[0], "k", request.Live, 1)
			})
		}
	}
}
