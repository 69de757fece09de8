package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

func TestPowerCutKeepsClusterTime(t *testing.T) {
	s := newStage(t, 3, 1)
	s.Run(35 * time.Second)
	s.ack(s.home, ev("k", "d", "s", 2))
	s.Run(time.Second)
	before := s.home.Core.Now()
	for _, n := range s.Nodes {
		n.PowerOff()
		s.After(time.Second, n.Start)
	}
	s.Run(time.Second)
	if s.await(10*time.Second, "the cluster is whole", s.Healthy); s.home.Core.Now() < before-time.Second {
		t.Errorf("cluster time went back from %v to %v", before, s.home.Core.Now())
	}
	s.Run(s.Pending + 2*time.Second)
	s.wantVerdicts("k * inconclusive missing_event", "k not-open inconclusive missing_event")
}

// The home alone knows that its last entry is committed. It comes back as a witness, and is sent that entry again.
func TestReplayKeepsAFormerHomesLastState(t *testing.T) {
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	homeID := s.home.Core.Control().Self()
	s.Net.Blocked = func(_, _ *Node, frame []byte) bool {
		return carries(frame, kindAck) && s.View().Shards[0].Member(homeID) == nil
	}
	s.home.Cut(true, true)
	s.await(2*time.Second, "there is a new home", func() bool { return s.homeNow() != s.home })
	s.home.Cut(false, false)
	s.await(5*time.Second, "the cluster is whole", s.Healthy)
	s.wantVerdicts()
	s.Run(100 * ms)
	before := s.home.contents(0, cluster.States)
	s.home.Kill()
	if s.home.Start(); len(before) != 1 || !slices.Equal(before, s.home.contents(0, cluster.States)) {
		t.Errorf("the tables held %q, and after a replay %q", before, s.home.contents(0, cluster.States))
	}
}

func TestFormerMemberStandsInForAnEmptyDisk(t *testing.T) {
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1), ev("k", "b", "s", 2))
	s.Net.Blocked = func(from, _ *Node, frame []byte) bool { return from == s.home && frame[0] == peerproto.Data }
	s.backup.Cut(true, true)
	s.witness.Cut(true, true)
	s.await(5*time.Second, "both are replaced", func() bool { return len(s.View().Shards[0].Former) >= 2 })
	destroy(s.home)
	s.Net.Blocked = nil
	s.backup.Cut(false, false)
	s.witness.Cut(false, false)
	s.home.Start()
	s.Run(time.Second)
	s.await(30*time.Second, "the cluster is whole", s.Healthy)
	s.wantMonitor(s.home, "k", request.Live, 2)
}

// The birth is in the log before the filter arrives, and in the tables only after the sweep.
func TestDropFilterMarksABirthInFlight(t *testing.T) {
	s := newStage(t, 5, 1)
	release := s.holdKind(kindAck)
	a := s.submit(s.home, ev("k", "a", "s", 1))
	s.addDrops("k")
	s.Run(100 * ms)
	release()
	s.expect(a, request.Acked)
	s.Run(3 * time.Second)
	s.wantVerdicts("k * inconclusive dropped")
}

// With no node to replace the holders, nothing could be published anyway, so nothing is gained by giving their states up.
func TestLoneWitnessWaitsForTheHolders(t *testing.T) {
	w := New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: Timeouts})
	w.AddNode(false)
	w.AddNode(false)
	s := stageOn(t, w)
	s.ack(s.home, ev("ended", "end", "s", 1), ev("k", "a", "s", 1), ev("k", "b", "s", 2))
	s.home.PowerOff()
	s.backup.PowerOff()
	s.Run(2 * s.Pending)
	s.home.Start()
	s.backup.Start()
	s.Run(5 * time.Second)
	s.CheckCopies()
	s.wantVerdicts()
	s.wantMonitor(s.home, "k", request.Live, 2)
}

// Only ended monitors are lost, so no verdict moves the log on before the holders are given seats again.
func TestLateHolderKeepsNoStateThatWasWrittenOff(t *testing.T) {
	s := newStage(t, 5, 10)
	for i := range 50 {
		s.ack(s.home, ev(fmt.Sprint("k", i), "a", "s", 1), ev(fmt.Sprint("k", i), "end", "s", 2))
	}
	s.wantVerdicts()
	before := s.View()
	s.home.PowerOff()
	s.backup.PowerOff()
	s.Run(s.Pending + 5*time.Second)
	s.home.Start()
	s.backup.Start()
	s.Run(10 * time.Second)
	s.CheckCopies()
	for i := range 50 { // two such holders would agree with each other
		key := fmt.Sprint("k", i)
		if m, _ := s.lookup(s.witness, key); m.Status == request.Ended && before.Shards[s.ShardOf(key)].Home() == before.Shards[0].Home() {
			t.Fatalf("%s has its state again", key)
		}
	}
}

// The monitor's last event is already older than its retention when its deadline fires.
func TestLateVerdictIsKeptForItsRetention(t *testing.T) {
	timeouts := Timeouts
	timeouts.Retain, timeouts.RetainIdle = 20*time.Second, 20*time.Second
	s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts}))
	s.ack(s.home, ev("k", "x", "s", 2))
	s.Run(s.Pending + s.Retain - time.Second)
	s.wantVerdicts("k * inconclusive missing_event")
	s.Run(s.Retain / 2)
	s.wantVerdicts()
}
