package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
)

// recoverFromBefore has two nodes that know nothing of some work found a new identity. The others then join late.
func (s *stage) recoverFromBefore(work, meanwhile func()) {
	s.t.Helper()
	s.Run(3 * time.Second)
	behind := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return slices.Contains(s.members(), n) })[:2]
	for _, n := range behind {
		n.Kill()
	}
	work()
	s.Run(3 * time.Second)
	s.cutPower()
	for _, n := range behind {
		n.Start()
	}
	s.Run(10 * time.Second)
	behind[0].Recover()
	s.Run(5 * time.Second)
	meanwhile()
	for _, n := range s.Nodes {
		if n.Core == nil {
			n.joinLate(behind[0].Core.View())
		}
	}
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
			}, func() {})
			s.wantVerdicts("k * inconclusive state_lost")
			s.wantMonitor(s.home, "k", request.Inconclusive, 0)
			_ = s.PutRules(needs(Entity, "approved"))
			s.wantNothingDecided()
		})
	}
}

// The recovered cluster stores other rules under the very number that the monitor's lost rules had.
func TestAMonitorIsNotReadByOtherRulesWithItsNumber(t *testing.T) {
	t.Parallel()
	s := stageOfNine(t)
	var lost int
	s.recoverFromBefore(func() {
		_ = s.PutRules(needs(Entity, "opened"))
		lost = len(s.View().Rules)
		s.ack(s.home, ev("k", "opened", "s", 1))
	}, func() {
		s.running()[0].Do(func(c *core.Core) { c.PutRules(needs(Entity, "approved"), func(uint64, error) {}) })
		s.Run(time.Second)
	})
	if now := len(s.View().Rules); now != lost {
		t.Fatalf("the rules have version %d, and the lost ones had %d", now, lost)
	}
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
