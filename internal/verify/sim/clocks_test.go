package sim

import (
	"fmt"
	"testing"
	"time"
)

// wantTimeKept checks that a deadline and a verdict from just before a disturbance last as long as they should, and no longer.
func (s *stage) wantTimeKept(through *Node, disturb func()) {
	s.t.Helper()
	s.ack(through, ev("k", "d", "s", 2))
	began, clock := s.Now, through.Core.Now()
	disturb()
	s.Run(s.Pending - time.Second)
	s.wantVerdicts()
	s.Run(began + s.Pending + 5*time.Second - s.Now)
	s.wantVerdicts("k * inconclusive missing_event", "k not-open inconclusive missing_event")
	s.await(30*time.Second, "the cluster is whole", s.Healthy)
	for _, n := range s.Nodes {
		if off := n.Core.Now() - clock - (s.Now - began); off.Abs() > time.Second {
			s.t.Errorf("cluster time on %s is off by %v", n.Name, off)
		}
	}
}

func TestANodeThatOutlivedTheOthersTakesTheirTime(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]struct{ during, after, back func(*Node) }{
		"killed":  {func(*Node) {}, (*Node).Kill, (*Node).Start},
		"frozen":  {func(n *Node) { n.Pause(true) }, func(*Node) {}, func(n *Node) { n.Pause(false) }},
		"cut off": {func(n *Node) { n.Cut(true, true) }, func(*Node) {}, func(n *Node) { n.Cut(false, false) }},
	} {
		for i := range 5 {
			t.Run(fmt.Sprint(name, i), func(t *testing.T) {
				s := newStage(t, 5, 1)
				survivor, other := s.Nodes[i], s.Nodes[(i+1)%5]
				way.during(survivor)
				for _, n := range s.Nodes {
					if n != survivor {
						n.Kill()
						s.After(time.Minute+ms, n.Start)
					}
				}
				s.Run(time.Minute)
				way.after(survivor)
				s.Run(15 * time.Second)
				s.wantTimeKept(other, func() { way.back(survivor) })
			})
		}
	}
}

func TestOneClockThatLeapsMovesNothing(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		for i := range nodes {
			t.Run(fmt.Sprint(i, " of ", nodes), func(t *testing.T) {
				s := newStage(t, nodes, 1)
				s.wantTimeKept(s.home, func() { s.Nodes[i].JumpClock(2 * s.RetainIdle) })
			})
		}
	}
}

func TestRestartedVotersTakeTheTimeOfNodesThatWorkedOn(t *testing.T) {
	t.Parallel()
	s := newStage(t, 8, 1)
	others := map[*Node]any{}
	for _, member := range s.View().Nodes {
		if n := s.Node(member.ID); member.Voter {
			n.Kill()
			s.After(time.Minute, n.Start)
		} else {
			others[n] = n.Core
		}
	}
	s.Run(time.Minute + time.Second)
	s.await(30*time.Second, "the cluster is whole", s.Healthy)
	for n, process := range others {
		if n.Core != process || (n.Core.Now()-s.Nodes[0].Core.Now()).Abs() > time.Second {
			t.Errorf("%s has started again, or is at another time than the voters", n.Name)
		}
	}
}
