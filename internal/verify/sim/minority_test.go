package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/known"
)

// unanswered lets the time for marks pass, and says why the key "k" then has no status, if it has none.
func (s *stage) unanswered(at *Node) error {
	s.t.Helper()
	s.Run(s.Pending + markWithin)
	if _, err := s.lookup(at, "k"); err != nil {
		return fmt.Errorf("the key is neither served nor marked: %w", err)
	}
	return nil
}

// Four nodes have three voters. The one that is left can't tell a loss from a cut.
func TestTwoOfThreeVotersAreLostWithNoOperator(t *testing.T) {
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
			known.Bug(t, s.unanswered(voters[1]))
		})
	}
}

func TestZonesOfThreeOneAndOneOutliveTheLargest(t *testing.T) {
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
	known.Bug(t, s.unanswered(s.Nodes[4]))
}
