package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// outgrowBackup returns a cluster that has grown since its backup, and whose votes have gone to the new nodes. All nodes are
// stopped, and those of the backup are ready to start from it. A node that the restore stops is emptied, as its error asks.
func outgrowBackup(t *testing.T, restoredBefore bool) (s *stage, old []*Node, versions int) {
	t.Helper()
	return outgrowSeededBackup(t, 1, restoredBefore)
}

func outgrowSeededBackup(t *testing.T, seed uint64, restoredBefore bool) (s *stage, old []*Node, versions int) {
	t.Helper()
	s = stageOn(t, New(Options{Seed: seed, Nodes: 3, Shards: 1, Timeouts: Timeouts}))
	s.ack(s.home, ev("k", "a", "s", 1))
	old, versions = slices.Clone(s.Nodes), len(s.View().Rules)
	backup := s.backUpStopped()
	if restoredBefore {
		s.putBackDeclared(backup)
		s.Run(10 * time.Second)
	}
	for range 5 {
		n := s.AddNode(true)
		n.Exited = func(cause error) {
			if !strings.Contains(cause.Error(), "missed a restore") {
				t.Errorf("%s stopped: %v", n.Name, cause)
			}
			n.Disk = Image{}
			n.Start()
		}
	}
	s.Run(10 * time.Second)
	for _, n := range old {
		n.Leave()
		s.await(time.Minute, "the node has left", func() bool { return n.Core == nil })
	}
	s.startAllBut()
	s.Run(10 * time.Second)
	s.putRules(Rules + "# later\n")
	s.ack(s.home, ev("k", "b", "s", 2))

	s.cutPower()
	putBack(backup, old...)
	for _, n := range old {
		n.MarkRestored()
	}
	return s, old, versions
}

// The nodes that the backup lacks can elect a leader among themselves. Then both clusters mark their keys, until an operator empties one.
func TestARestoreWhoseBackupLacksMostVoters(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(s *stage, old []*Node){
		"the others are emptied": func(s *stage, old []*Node) {
			for _, n := range s.Nodes[len(old):] {
				n.Disk = Image{}
			}
			s.startAllBut(old...)
		},
		"the others start first": func(s *stage, old []*Node) { s.startAllBut(old...) },
		"the others start last":  func(s *stage, old []*Node) { s.startAllBut(s.Nodes[len(old):]...) },
		"all start together":     func(s *stage, _ []*Node) { s.startAllBut() },
		"both elect behind a cut": func(s *stage, old []*Node) {
			s.startAllBut()
			s.cutOff(old...)
			s.Run(10 * time.Second)
		},
	} {
		for _, restoredBefore := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/restored before=", restoredBefore), func(t *testing.T) {
				t.Parallel()
				s, old, versions := outgrowBackup(t, restoredBefore)
				start(s, old)
				s.Run(3 * time.Second)
				s.Net.Blocked = nil
				s.startAllBut()
				s.Run(20 * time.Second)
				for _, n := range s.Nodes[len(old):] {
					if n.Core.Control().Cluster() == old[0].Core.Control().Cluster() {
						continue
					}
					if n.Core.Control().Leader() != 0 {
						s.wantTwins(old[0], n)
					}
					s.After(0, n.startEmpty)
				}
				s.Run(10 * time.Second)
				s.await(10*time.Second, "all nodes are one cluster", s.Healthy)
				s.wantVerdicts("k * inconclusive state_lost")
				for _, n := range s.Nodes {
					if got := len(n.Core.View().Rules); got != versions {
						t.Errorf("%s has %d versions of the rules, not %d", n.Name, got, versions)
					}
				}
			})
		}
	}
}

func TestOneDiskOfAnOutgrownBackupStopsNoCluster(t *testing.T) {
	t.Parallel()
	s, old, versions := outgrowBackup(t, false)
	s.startAllBut(old[1:]...)
	s.Run(time.Minute)
	if why := old[0].Core.Control().Why(); !strings.Contains(why, "needs every seed") {
		t.Errorf("the node from the backup says %q", why)
	}
	for _, n := range s.Nodes[len(old):] {
		if view := n.Core.View(); view == nil || len(view.Rules) != versions+1 || view.LastRestore() != 0 {
			t.Errorf("%s has not gone on as it was", n.Name)
		}
	}
}
