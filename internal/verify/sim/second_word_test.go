package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// Most voters stay as they are, so the marked disks join a living cluster, which has a restore that they have not heard of.
func TestSecondRestoreOfSomeDisksIsDeclared(t *testing.T) {
	t.Parallel()
	s := stageOfNine(t)
	s.ack(s.home, ev("k", "a", "s", 1))
	backup := s.backUpStopped()
	s.putBackDeclared(backup)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	for _, n := range []*Node{s.home, s.backup} {
		n.PowerOff()
		putBack(backup, n)
		n.MarkRestored()
	}
	s.startAllBut()
	s.Run(markWithin)
	if resets := s.View().Shards[0].Resets; resets != 2 {
		t.Errorf("two restores made %d resets", resets)
	}
}

func TestStopMarkingHoldsForEventsThatResume(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.restoreInPlace()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	(&Workload{world: s.World}).stopMarking()
	e := ev("k", "a", "process#1", 1)
	e.Resumes = true
	s.ack(s.home, e)
	s.wantMonitor(s.home, "k", request.Live, 1)
}

func TestNodesThatThawAfterARecoverForgetTheLostRules(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	behind, frozen := s.members()[:2], s.members()[2:]
	for _, n := range behind {
		n.Kill()
	}
	_ = s.PutRules(edition(1))
	s.Run(time.Second)
	for _, n := range frozen {
		n.Pause(true)
	}
	s.startAllBut()
	for range 3 {
		s.Run(10 * time.Second)
		s.home.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
	}
	for _, n := range frozen {
		n.Pause(false)
	}
	s.Run(10 * time.Second)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.ack(frozen[0], ev("first", "c", "s", 1))
	_ = s.PutRules(edition(3))
	s.Run(time.Second)
	s.ack(frozen[0], ev("k", "a", "s", 1))
	all, _ := s.ReadAll()
	var rules []string
	for _, v := range all {
		rules = append(rules, v.Rule)
	}
	if slices.Contains(rules, "edition-1") || !slices.Contains(rules, "edition-3") {
		t.Errorf("the verdicts are of the rules %q", rules)
	}
}

// Three machines have lost their disks, and only theirs are put back. The others keep shards that are newer than the backup.
func TestDeclaredRestoreOfSomeDisksKeepsTheOthers(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 9} {
		for _, restoredBefore := range []bool{false, true} {
			t.Run(fmt.Sprint(nodes, " ", restoredBefore), func(t *testing.T) {
				s := newStage(t, nodes, 12)
				s.violate("first", 30)
				wantKept, backup := s.published(), s.backUpStopped()
				if restoredBefore {
					s.putBackDeclared(backup)
					s.await(time.Minute, "the cluster is whole", s.Healthy)
				}
				s.violate("later", 30)
				resets := s.View().Shards[0].Resets
				s.Run(3 * time.Second)
				s.cutPower()
				for _, n := range s.Nodes[:3] {
					putBack(backup, n)
					n.MarkRestored()
				}
				s.startAllBut()
				s.Run(markWithin)
				s.await(2*time.Minute, "the cluster is whole", s.Healthy)
				wantKept()
				if s.View().Shards[0].Resets == resets {
					t.Error("the restore was not declared")
				}
			})
		}
	}
}

// The nodes are up some seconds before their shards are reset.
func TestStopMarkingJustAfterARestoreHolds(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 4)
	s.putBackDeclared(s.backUpStopped())
	s.await(time.Minute, "a node is up", s.home.Ready)
	(&Workload{world: s.World}).stopMarking()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.wantMonitor(s.home, "k", request.Live, 1)
}

// A lost key's monitor would have expired by then, but its tombstone would have marked the event.
func TestNewKeysAreMarkedAsLongAsALostOneWouldBeRemembered(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.restoreInPlace()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.JumpClocks(s.Pending + within + 2*s.RetainIdle - time.Minute)
	s.Run(5 * time.Second)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.wantMonitor(s.home, "k", request.Inconclusive, 1)
	s.JumpClocks(time.Minute)
	s.Run(5 * time.Second)
	s.ack(s.home, ev("afresh", "a", "s", 1))
	s.wantMonitor(s.home, "afresh", request.Live, 1)
}
