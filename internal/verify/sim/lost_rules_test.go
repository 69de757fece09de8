package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/verify/short"
)

// recoverFromBefore has a node that knows nothing of some work found the control group anew. The others then come back with their disks.
func (s *stage) recoverFromBefore(work func()) {
	s.t.Helper()
	s.Run(3 * time.Second)
	behind := s.Nodes[slices.IndexFunc(s.Nodes, func(n *Node) bool { return !slices.Contains(s.members(), n) })]
	behind.Kill()
	work()
	s.Run(3 * time.Second)
	s.cutPower()
	behind.Start()
	s.Run(10 * time.Second)
	behind.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
	s.Run(5 * time.Second)
	s.startAllBut(behind)
	s.Run(markWithin)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
}

// needs returns files that differ only in the name of a type, so a state of one can be read by another.
func needs(entity, kind string) string {
	return "entity: " + entity + "\nrules:\n  - {name: r, when: shipped, require: " + kind + "}\n"
}

func TestMonitorsOfRulesThatARecoverLostAreMarked(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]string{"known entity": needs(Entity, "packed"), "new entity": needs("other", "packed")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stageOfNine(t)
			_ = s.PutRules(before)
			s.recoverFromBefore(func() {
				_ = s.PutRules(needs(Entity, "opened"))
				s.ack(s.home, ev("k", "opened", "s", 1))
			})
			s.wantVerdicts("k * inconclusive state_lost")
			s.wantMonitor(s.home, "k", request.Inconclusive, 0)
			_ = s.PutRules(needs(Entity, "approved"))
			s.wantNothingDecided()
		})
	}
}

func TestMonitorsOfRulesFarPastARecoverAreMarked(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := stageOfNine(t)
	s.recoverFromBefore(func() {
		for n := range 1002 {
			_ = s.PutRules(fmt.Sprintf("entity: %s\nrules: [] # %d\n", Entity, n))
		}
		s.ack(s.home, ev("k", "opened", "s", 1))
	})
	s.wantVerdicts("k * inconclusive state_lost")
}

// The recover stores the rules in force under the very number that the monitor's lost rules had.
func TestAMonitorIsNotReadByOtherRulesWithItsNumber(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := stageOfNine(t)
	_ = s.PutRules(needs(Entity, "approved"))
	var lost int
	s.recoverFromBefore(func() {
		for n := range 1001 {
			_ = s.PutRules(needs(Entity, "opened") + fmt.Sprintln("#", n))
		}
		lost = len(s.View().Rules)
		s.ack(s.home, ev("k", "opened", "s", 1))
	})
	if now := len(s.View().Rules); now != lost {
		t.Fatalf("the rules have version %d, and the lost ones had %d", now, lost)
	}
	s.wantVerdicts("k * inconclusive state_lost")
	s.wantNothingDecided()
}

// Two nodes that can't hear each other are both recovered. Each gives the same number to the next rules, and the one with the higher id wins.
func TestAMonitorIsNotReadByTheRulesOfARivalRecover(t *testing.T) {
	t.Parallel()
	s := stageOfNine(t)
	id := func(n *Node) cluster.NodeID { return n.Core.Control().Self() }
	outsiders := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return slices.Contains(s.members(), n) })
	byID := func(a, b *Node) int { return cmp.Compare(id(a), id(b)) }
	loser, winner := slices.MinFunc(s.members(), byID), slices.MaxFunc(outsiders, byID)
	s.cutPower()
	s.cutOff(winner)
	versions := map[uint64]bool{}
	for _, side := range []struct {
		at    *Node
		needs string
	}{{winner, "approved"}, {loser, "opened"}} {
		side.at.Start()
		s.Run(10 * time.Second)
		side.at.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
		s.Run(5 * time.Second)
		side.at.Do(func(c *core.Core) {
			c.PutRules(needs(Entity, side.needs), func(version uint64, _ error) { versions[version] = true })
		})
		s.Run(time.Second)
	}
	if len(versions) != 1 || versions[0] {
		t.Fatalf("the two puts got the versions %v", versions)
	}
	s.startAllBut()
	s.Run(markWithin)
	s.ack(s.home, ev("k", "opened", "s", 1))
	s.rejoin(nil)
	s.Run(markWithin)
	s.wantVerdicts("k * inconclusive state_lost")
	s.wantNothingDecided()
}

// wantNothingDecided sends the trigger of a key that has lost its past.
func (s *stage) wantNothingDecided() {
	s.t.Helper()
	s.ack(s.home, ev("k", "shipped", "s", 2))
	s.Run(Timeouts.Pending + markWithin)
	all, err := s.ReadAll()
	if err != nil || len(all) != 2 || slices.ContainsFunc(all, func(v verdict.Verdict) bool { return v.Outcome != verdict.Inconclusive }) {
		s.t.Errorf("the verdicts are %v (%v)", all, err)
	}
}
