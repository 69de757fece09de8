package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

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

// The three that thaw are most of the voters, and go on as the cluster that they were.
func TestNodesThatThawAfterARecoverStayApartAndBothSidesMark(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	identity, frozen, others := s.View().Cluster, s.Nodes[2:], s.Nodes[:2]
	for _, n := range frozen {
		n.Pause(true)
		n.missed = identity
	}
	s.recoverAt(others[0])
	for _, n := range frozen {
		n.Pause(false)
	}
	s.Run(time.Minute)
	s.wantTwins(others[0], frozen[0])
}

// wantTwins requires that two nodes work in two clusters, each of which says so and has marked its keys for the other.
func (s *stage) wantTwins(a, b *Node) {
	s.t.Helper()
	for _, n := range []*Node{a, b} {
		view := n.Core.View()
		saysSo := func(other *Node) bool {
			return other.Ready() && other.Core.View().FrameID() == view.FrameID() && strings.Contains(other.Core.Control().Why(), "empty data directories")
		}
		if view == nil || view.RestoredHistory().Twin == 0 || !slices.ContainsFunc(s.Nodes, saysSo) {
			s.t.Errorf("the side of %s has not marked its keys, or does not say so: %s", n.Name, s.describe())
		}
	}
}

// Three machines have lost their disks, and only theirs are put back. The others keep shards that are newer than the backup.
func TestARestoreOfSomeDisksThatIsDeclaredOnlineKeepsTheOthers(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 9} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			s := newStage(t, nodes, 12)
			s.violate("first", 30)
			wantKept, backup := s.published(), s.backUpStopped()
			s.violate("later", 30)
			s.Run(3 * time.Second)
			s.cutPower()
			putBack(backup, s.Nodes[:3]...)
			s.startAllBut()
			s.Run(markWithin)
			s.Nodes[3].Do(func(c *core.Core) { c.Control().DeclareRestore(0, func(error) {}) })
			s.Run(markWithin)
			s.await(2*time.Minute, "the cluster is whole", s.Healthy)
			wantKept()
			if s.View().Marking() != 12 {
				t.Error("the restore was not declared")
			}
		})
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
