package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/short"
)

// outgrowUndeclared is outgrowBackup with no mark on any disk. No node may stop.
func outgrowUndeclared(t *testing.T, seed uint64, restoredBefore bool) (s *stage, old []*Node, versions int) {
	t.Helper()
	s, old, versions = outgrowSeededBackup(t, seed, restoredBefore)
	for _, n := range s.Nodes {
		n.restored, n.Exited = nil, nil
	}
	return s, old, versions
}

// The old nodes elect a leader before they hear the newer ones, as they do if they are started first.
func TestBothSidesOfAForkMarkTheirKeysAndKeepTheirDisks(t *testing.T) {
	t.Parallel()
	for seed := range short.Or[uint64](4, 16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, old, versions := outgrowUndeclared(t, seed, false)
			newer := s.Nodes[len(old)]
			s.startAllBut()
			s.cutOff(old...)
			s.ack(old[0], ev("apart", "c", "t", 1))
			for range s.Rand.IntN(3) { // each begins a branch
				for _, n := range s.running() {
					n.PowerOff()
					n.Start()
				}
				s.Run(3 * time.Second)
			}
			s.Net.Blocked, s.Net.Loss = nil, pick(s.Rand, 0, 0.05)
			s.Run(s.Between(0, 2*time.Second))
			crashed := pick(s.Rand, s.Nodes...)
			crashed.PowerOff()
			crashed.Start()
			s.Run(10 * time.Second)
			s.Net.Loss = 0
			s.Run(markWithin)
			s.wantTwins(old[0], newer)
			s.wantMonitor(old[0], "k", request.Inconclusive, 1)
			s.recoverAt(newer) // its shard had members among the old nodes
			s.wantMonitor(newer, "k", request.Inconclusive, 2)
			if got := len(newer.Core.View().Rules); got != versions+1 {
				t.Errorf("the newer side has %d versions of the rules, not %d", got, versions+1)
			}
			for _, n := range old {
				n.PowerOff()
			}
			if salvaged, _ := old[0].Salvage(); !slices.ContainsFunc(salvaged, func(v verdict.Verdict) bool { return v.Key == "apart" && v.Outcome == verdict.Violated }) {
				t.Error("the other side's violation is not salvaged")
			}
			for _, n := range old {
				n.startEmpty()
			}
			s.await(time.Minute, "all nodes are one cluster", s.Healthy)
		})
	}
}

func TestALongerHistoryThatFindsNoLeaderKeepsItsDisks(t *testing.T) {
	t.Parallel()
	s, old, _ := outgrowUndeclared(t, 1, false)
	s.startAllBut(s.Nodes[len(old):]...)
	s.Run(3 * time.Second)
	newer := s.Nodes[len(old)]
	newer.Start()
	s.Run(markWithin)
	if why := newer.Core.Control().Why(); newer.Core.View() != nil || !strings.Contains(why, "another history") {
		t.Errorf("the node with the newer shard says %q", why)
	}
	s.wantMonitor(old[0], "k", request.Inconclusive, 1)
}

// lessThanAView is a size of frames that lets heartbeats through.
const lessThanAView = 300

func TestBothSidesMarkThoughOnlyTheShorterHistoryHasSeenIt(t *testing.T) {
	t.Parallel()
	s, old, _ := outgrowUndeclared(t, 1, false)
	s.startAllBut()
	s.cutOff(old...)
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		return slices.Contains(old, from) && !slices.Contains(old, to) && len(frame) > lessThanAView
	}
	s.Run(time.Second)
	s.Net.Blocked = nil
	s.Run(10 * time.Second)
	s.wantTwins(old[0], s.Nodes[len(old)])
}

// The backup's disks get the newer node's time, but not its view, and go on without it.
func TestABackupThatHasOnlyHeardTheNewerTimeIsStillAnotherHistory(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	s.ack(s.home, ev("k", "a", "s", 1))
	backup, old := s.backUpStopped(), slices.Clone(s.Nodes)
	newer := s.AddNode(true)
	s.Run(time.Minute)
	for _, n := range old {
		n.PowerOff()
	}
	putBack(backup, old...)
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		return to != newer && (from != newer || len(frame) > lessThanAView)
	}
	s.startAllBut()
	s.Run(300 * ms)
	newer.PowerOff()
	s.Net.Blocked = nil
	s.Run(8 * time.Second)
	newer.Start()
	s.Run(markWithin)
	if why := newer.Core.Control().Why(); newer.Core.View() != nil || !strings.Contains(why, "another history") {
		t.Errorf("the node with the newer shards says %q", why)
	}
	s.wantMonitor(old[0], "k", request.Inconclusive, 1)
}
