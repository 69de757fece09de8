package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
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
func TestAnUndeclaredBackupThatElectsFirstJoinsTheOthers(t *testing.T) {
	t.Parallel()
	s, old, _ := outgrowUndeclared(t, 1, false)
	s.startAllBut()
	s.cutOff(old...)
	s.Net.Blocked = nil
	s.Run(10 * time.Second)
	old[0].Do(func(c *core.Core) { c.Control().DeclareRestore(c.Control().LastRestore(), func(error) {}) })
	s.Run(20 * time.Second)
	s.await(0, "all nodes are one cluster", s.Healthy)
	s.wantMonitor(old[0], "k", request.Inconclusive, 2)
}

func TestAShorterHistoryHandsItsVerdictsOver(t *testing.T) {
	t.Parallel()
	for seed := range short.Or[uint64](4, 16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, old, versions := outgrowUndeclared(t, seed, false)
			if seed%2 == 0 {
				s.startAllBut(s.Nodes[len(old):]...)
			} else {
				s.startAllBut()
			}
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
			s.startAllBut()
			s.Run(s.Between(0, 2*time.Second))
			crashed := pick(s.Rand, s.Nodes...)
			crashed.PowerOff()
			crashed.Start()
			s.Run(10 * time.Second)
			s.Net.Loss = 0
			s.await(time.Minute, "all nodes are one cluster", s.Healthy)
			s.Run(markWithin)
			s.wantMonitor(old[0], "k", request.Inconclusive, 2)
			s.wantVerdicts("apart in-order violated", "apart enough violated", "apart * inconclusive state_lost", "k * inconclusive state_lost")
			if got := len(s.View().Rules); got != versions+1 {
				t.Errorf("there are %d versions of the rules, not %d", got, versions+1)
			}
		})
	}
}

func TestAnUndeclaredBackupFromBeforeARestoreStops(t *testing.T) {
	t.Parallel()
	for _, first := range []int{3, 8} {
		s, old, _ := outgrowUndeclared(t, 1, true)
		s.startAllBut(s.Nodes[first:]...)
		s.cutOff(old...)
		causes := []*string{exitOf(old[0]), exitOf(old[1]), exitOf(old[2])}
		s.Net.Blocked = nil
		s.startAllBut()
		s.Run(10 * time.Second)
		for _, cause := range causes {
			if !strings.Contains(*cause, "use an empty data directory") {
				t.Errorf("with %d nodes first, one of the backup ends with %q", first, *cause)
			}
		}
		isLost := func() bool { return s.View().Shards[0].Lost }
		if s.RunUntil(time.Minute, func() bool { return s.Healthy() || isLost() }); isLost() {
			gone := slices.DeleteFunc(s.View().Shards[0].Acceptors(), func(id cluster.NodeID) bool { return s.View().Node(id).Working() })
			if len(gone) < 2 { // with a third that has restarted, that makes three failures
				t.Fatalf("the shard is lost, though only %v of its acceptors are gone", gone)
			}
			s.recoverAt(s.Nodes[3])
		}
		s.await(0, "the others are one cluster", s.Healthy)
		s.wantMonitor(s.Nodes[3], "k", request.Inconclusive, 2)
	}
}

func TestALongerHistoryThatFindsNoLeaderKeepsItsDisks(t *testing.T) {
	t.Parallel()
	s, old, _ := outgrowUndeclared(t, 1, false)
	newer := slices.Clone(s.Nodes[len(old):])
	s.startAllBut(newer...)
	s.Run(3 * time.Second)
	stopped := 0
	for _, n := range newer {
		cause := exitOf(n)
		n.Start()
		if s.Run(10 * time.Second); strings.Contains(*cause, "has shards from after that backup") {
			stopped++
		}
	}
	if stopped == 0 {
		t.Error("no node has kept its newer shard")
	}
	s.await(time.Minute, "the others are one cluster", s.Healthy)
	s.wantVerdicts("k * inconclusive state_lost")
}

func TestALongerHistoryKeepsItsDisksIfANodeThatWasAwaySpeaksForIt(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	backup := s.backUpStopped()
	away, newer := s.AddNode(false), s.AddNode(true)
	s.Run(3 * time.Second)
	away.Kill()
	s.Run(time.Minute)
	s.cutPower()
	putBack(backup, s.Nodes[:3]...)
	s.startAllBut(away, newer)
	s.Run(15 * time.Second)
	away.Start()
	s.await(3*time.Second, "the node that was away is taken in", away.Ready)
	cause := exitOf(newer)
	newer.Start()
	if s.Run(3 * time.Second); !strings.Contains(*cause, "has shards from after that backup") {
		t.Errorf("the node with the newer shards ends with %q", *cause)
	}
}

// lessThanAView is a size of frames that lets heartbeats through.
const lessThanAView = 300

func TestABackupThatHasOnlyHeardTheNewerTimeStaysTheShorterHistory(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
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
	cause := exitOf(newer)
	newer.Start()
	if s.Run(10 * time.Second); !strings.Contains(*cause, "has shards from after that backup") {
		t.Errorf("the node with the newer shards ends with %q", *cause)
	}
}

func TestAForkEndsThoughOnlyTheShorterHistoryHasSeenIt(t *testing.T) {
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
	s.await(time.Minute, "all nodes are one cluster", s.Healthy)
	s.Run(markWithin)
	s.wantMonitor(old[0], "k", request.Inconclusive, 2)
}
