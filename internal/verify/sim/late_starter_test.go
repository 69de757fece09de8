package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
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
	offset := func() time.Duration { return voters[0].Core.Control().Now(s.Now-voters[0].boot) - s.Now }
	before := offset()
	for _, n := range others {
		n.Start()
		s.Run(500 * ms)
	}
	var broken error
	if step := offset() - before; step > 100*ms { // timeouts have that much slack
		broken = fmt.Errorf("cluster time has gained %v, so timeouts fire that much early", step)
	}
	known.Bug(t, broken)
}
