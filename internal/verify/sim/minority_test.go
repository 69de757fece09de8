package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// wantWaitForOperator checks that a node without most voters gives no answer about the key "k", and that a recover ends that.
func (s *stage) wantWaitForOperator(at *Node) {
	s.t.Helper()
	s.Run(s.Pending + markWithin)
	s.wantUnavailable(at, "k")
	if why := at.Core.Control().Why(); !strings.Contains(why, "rove recover") {
		s.t.Errorf("the node says %q", why)
	}
	for range 2 { // for the group, and then for the shard
		at.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
		s.Run(s.Pending + markWithin)
	}
	if m, err := s.lookup(at, "k"); err != nil || m.Status != request.Inconclusive && m.Events != 1 {
		s.t.Errorf("after a recover, the key is %+v (%v)", m, err)
	}
}

// Four nodes have three voters. The one that is left can't tell a loss from a cut.
func TestTheLastOfThreeVotersWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(a, b *Node){
		"they stay away":                    func(a, b *Node) { destroy(a, b) },
		"they come back empty":              func(a, b *Node) { destroy(a, b); a.Start(); b.Start() },
		"one restarts, the other is silent": func(a, b *Node) { a.PowerOff(); b.Kill(); b.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 4, 1)
			s.ack(s.home, ev("k", "a", "s", 1))
			s.Run(time.Second)
			var voters []*Node
			for _, member := range s.View().Nodes {
				if member.Voter {
					voters = append(voters, s.Node(member.ID))
				}
			}
			if len(voters) != 3 || !slices.Contains(voters, s.home) {
				t.Fatal("the home is not one of three voters", s.describe())
			}
			voters = slices.DeleteFunc(voters, func(n *Node) bool { return n == s.home })
			fail(s.home, voters[0])
			s.wantWaitForOperator(voters[1])
		})
	}
}

// The three must go on without the two, so the two can't go on without the three.
func TestZonesOfThreeOneAndOneWaitForAnOperatorWithoutTheLargest(t *testing.T) {
	t.Parallel()
	w := New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: Timeouts})
	for i, n := range w.Nodes {
		n.Kill()
		n.Zone = []string{"large", "large", "large", "second", "third"}[i]
		n.Start()
	}
	s := stageOn(t, w)
	if slices.ContainsFunc(s.View().Nodes, func(n cluster.Node) bool { return n.Zone == "" }) {
		t.Fatal("a node has no zone", s.describe())
	}
	s.ack(s.home, ev("k", "a", "s", 1))
	s.wantMonitor(s.Nodes[4], "k", request.Live, 1)
	destroy(s.Nodes[:3]...)
	s.wantWaitForOperator(s.Nodes[4])
}
