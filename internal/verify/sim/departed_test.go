package sim

import (
	"testing"
	"time"
)

var departures = map[string]func(*Node){"left": (*Node).Leave, "killed": (*Node).Kill}

// comeAndGo has nodes without shards join and depart, ten at a time. The view lists them for an hour.
func (s *stage) comeAndGo(nodes int, depart func(*Node)) {
	s.t.Helper()
	for range nodes / 10 {
		var batch []*Node
		for range 10 {
			batch = append(batch, s.AddNode(false))
		}
		for _, n := range batch {
			s.await(10*time.Second, "a node joins", n.Ready)
		}
		for _, n := range batch {
			depart(n)
		}
		s.Run(3 * time.Second)
	}
	if listed := len(s.View().Nodes); listed != len(s.Nodes) {
		s.t.Fatalf("the view lists %d of %d nodes", listed, len(s.Nodes))
	}
}

func TestDepartedNodesLeaveTheRollCallOn(t *testing.T) {
	t.Parallel()
	for name, depart := range departures {
		t.Run(name, func(t *testing.T) {
			s := heldStage(t, 0)
			s.comeAndGo(30, depart)
			s.Run(10 * time.Second)
			if err := s.answerBesideACut(t, s.followingSpare(), 10*ms, [2]bool{true, true}); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestDepartedNodesSlowNoDetourAndNoFailover(t *testing.T) {
	t.Parallel()
	for name, depart := range departures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 12)
			a, b := s.followers()
			s.comeAndGo(300, depart)
			s.Run(time.Minute)
			s.Net.Blocked = func(from, to *Node, _ []byte) bool { return from == a && to == b || from == b && to == a }
			if took := s.decideEverywhere(a, b); took > 600*ms {
				t.Errorf("beside a cut link, events took %v", took)
			}
			s.Net.Blocked = nil
			s.Run(3 * time.Second)
			b.PowerOff()
			if took := s.decideEverywhere(a); took > time.Second {
				t.Errorf("after a failure, events took %v", took)
			}
		})
	}
}
