package sim

import (
	"fmt"
	"testing"
	"time"
)

// The others outlive the voters, so their disks have later times. They start one by one while the cluster's time passes those.
func TestALateStarterMovesNoTimeForward(t *testing.T) {
	t.Parallel()
	s := newStage(t, 16, 8)
	s.Run(15 * time.Second)
	var voters, others []*Node
	for _, n := range s.View().Nodes {
		if n.Voter {
			voters = append(voters, s.Node(n.ID))
		} else {
			others = append(others, s.Node(n.ID))
		}
	}
	for _, n := range voters {
		n.Kill()
	}
	s.Run(6 * time.Second)
	s.cutPower()
	for _, n := range voters {
		n.Start()
	}
	s.Run(3 * time.Second)
	s.await(time.Second, "the voters work", voters[0].Ready)
	offset := func() time.Duration { return voters[0].clusterTime() - s.Now }
	before := offset()
	for _, n := range others {
		n.Start()
		s.Run(500 * ms)
	}
	if step := offset() - before; step > 100*ms { // timeouts have that much slack
		t.Errorf("cluster time has gained %v, so timeouts fire that much early", step)
	}
}

// The others restart at once, so it is ahead mostly by the time that they take to elect a leader.
func TestASurvivorOfAShortOutageMovesNoTimeForward(t *testing.T) { surviveAShortOutage(t, 0) }

func TestASurvivorThatIsUnderASecondAheadMovesNoTimeForward(t *testing.T) {
	t.Parallel()
	surviveAShortOutage(t, time.Second)
}

// surviveAShortOutage has the survivor's clock stand still for a time, which may be 0.
func surviveAShortOutage(t *testing.T, stood time.Duration) {
	t.Helper()
	for i := range 5 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 8)
			survivor, other := s.Nodes[i], s.Nodes[(i+1)%5]
			offset := func(n *Node) time.Duration { return n.clusterTime() - s.Now }
			survivor.Cut(true, true)
			s.ack(other, ev("k", "a", "s", 1))
			s.Run(600 * ms) // the time is saved
			for _, n := range s.Nodes {
				if n != survivor {
					n.Kill()
					s.After(200*ms, n.Start)
				}
			}
			if s.Run(5 * time.Second); stood > 0 {
				survivor.Pause(true)
				s.Run(stood)
				survivor.boot += stood
				survivor.Pause(false)
			}
			s.Run(10 * time.Second)
			before, process := offset(other), survivor.Core
			if lead := offset(survivor) - before; lead+stood < 1200*ms || lead+stood > 1900*ms {
				t.Fatalf("the survivor is %v ahead", lead)
			}
			survivor.Cut(false, false)
			s.Run(5 * time.Second)
			for _, n := range s.Nodes {
				if step := offset(n) - before; step.Abs() > 100*ms {
					t.Errorf("cluster time on %s is off by %v", n.Name, step)
				}
			}
			if survivor.Core != process {
				t.Error("the survivor has started again")
			}
		})
	}
}
