package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/short"
)

func TestPowerCutKeepsClusterTime(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	for seed := range uint64(8) { // in some, a checkpoint leaves nothing to replay
		replayAFormerHome(t, stageOn(t, New(Options{Seed: seed, Nodes: 3, Shards: 1, Timeouts: Timeouts})))
	}
}

func replayAFormerHome(t *testing.T, s *stage) {
	t.Helper()
	s.ack(s.home, ev("k", "a", "s", 1))
	homeID := s.home.Core.Control().Self()
	s.Net.Blocked = func(_, _ *Node, frame []byte) bool {
		return carries(frame, kindAck) && s.View().Shards[0].Member(homeID) == nil
	}
	s.home.Cut(true, true)
	s.await(2*time.Second, "there is a new home", func() bool { return s.homeNow() != s.home })
	s.awaitReplacement(s.home)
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

// The view goes on without the backup and the witness, and the home's disk is lost before any other has the shard.
func TestAbsentKeepersStandInForAnEmptyDisk(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1), ev("k", "b", "s", 2))
	s.Net.Blocked = func(from, _ *Node, frame []byte) bool { return from == s.home && frame[0] == peerproto.Data }
	s.backup.Cut(true, true)
	s.witness.Cut(true, true)
	s.await(5*time.Second, "both count in no quorum", func() bool { return len(s.View().Shards[0].Present().Acceptors) == 3 })
	s.Run(10 * time.Second)
	destroy(s.home)
	s.Net.Blocked = nil
	s.backup.Cut(false, false)
	s.witness.Cut(false, false)
	s.home.Start()
	s.Run(time.Second)
	s.await(30*time.Second, "the cluster is whole", s.Healthy)
	s.wantMonitor(s.home, "k", request.Live, 2)
}

// The backup and the witness are being replaced, and the home's disk is lost before their successors have a copy.
func TestOutgoingKeepersSaveAShard(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1), ev("k", "b", "s", 2))
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindChunk })
	s.backup.Cut(true, true)
	s.witness.Cut(true, true)
	s.awaitSuccessor()
	destroy(s.home)
	s.Net.Dropped = nil
	s.backup.Cut(false, false)
	s.witness.Cut(false, false)
	s.home.Start()
	s.Run(5 * time.Second)
	s.await(30*time.Second, "the cluster is whole", s.Healthy)
	s.wantMonitor(s.home, "k", request.Live, 2)
}

// The birth is in the log before the filter arrives, and neither is in the tables.
func TestDropFilterMarksABirthInFlight(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	release := s.holdKind(kindAck)
	a := s.submit(s.home, ev("k", "a", "s", 1))
	s.home.Do(func(c *core.Core) {
		c.Calls().ReportDrops(dropfilter.SplitReport(Entity, dropfilter.Of(Entity, "k")), func(error) {})
	})
	s.Run(100 * ms)
	release()
	s.expect(a, request.Acked)
	s.Run(3 * time.Second)
	s.wantVerdicts("k * inconclusive dropped")
}

// With no node to replace the holders, nothing could be published anyway, so nothing is gained by giving their states up.
func TestLoneWitnessWaitsForTheHolders(t *testing.T) {
	t.Parallel()
	s := threeStoringOfFive(t)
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
	t.Parallel()
	s := newStage(t, 5, 10)
	for i := range 50 {
		s.ack(s.home, ev(fmt.Sprint("k", i), "a", "s", 1), ev(fmt.Sprint("k", i), "end", "s", 2))
	}
	s.wantVerdicts()
	s.home.PowerOff()
	s.backup.PowerOff()
	s.Run(s.Pending + 5*time.Second)
	var lost []string
	for shard, placement := range s.View().Shards {
		for name, rec := range s.Node(placement.Home()).tables(shard).Monitors("") {
			if _, key := cluster.SplitKey(name); len(rec.State) == 0 {
				lost = append(lost, key)
			}
		}
	}
	if len(lost) == 0 {
		t.Fatal("no state was written off")
	}
	s.home.Start()
	s.backup.Start()
	s.await(time.Minute, "both keep shards again", func() bool { return s.keeps(s.home) && s.keeps(s.backup) })
	s.Run(10 * time.Second)
	s.CheckCopies()
	for _, key := range lost { // two such holders would agree with each other
		s.wantMonitor(s.witness, key, request.Inconclusive, 0)
	}
}

// The holders return just as the witness gives their states up, and so before they have lost their seats.
func TestSeatedHolderKeepsNoStateThatWasWrittenOff(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ackAll("k", 20, "end", 1)
	s.wantVerdicts()
	s.Run(time.Second)
	s.drop(func(from, to *Node, _ peerproto.Kind) bool {
		return (from == s.home || from == s.backup || to == s.home || to == s.backup) && s.View().Shards[0].Members[0].Has < cluster.States
	})
	s.home.PowerOff()
	s.backup.PowerOff()
	s.Run(s.Pending / 2)
	s.home.Start()
	s.backup.Start()
	s.Run(s.Pending/2 + markWithin)
	s.CheckCopies()
	s.wantMonitor(s.witness, "k0", request.Inconclusive, 0)
}

// The monitor's last event is already older than its retention when its deadline fires.
func TestLateVerdictIsKeptForItsRetention(t *testing.T) {
	t.Parallel()
	timeouts := Timeouts
	timeouts.Retain, timeouts.RetainIdle = 20*time.Second, 20*time.Second
	s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts}))
	s.ack(s.home, ev("k", "x", "s", 2))
	s.Run(s.Pending + s.Retain - time.Second)
	s.wantVerdicts("k * inconclusive missing_event")
	s.Run(s.Retain / 2)
	s.wantVerdicts()
}

// Whatever time a power cut takes back is added to each running deadline. A quiet cluster writes nothing else that would save it.
func TestPowerCutGivesARunningDeadlineNoMoreTime(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for draw := range uint64(12) {
		for quiet := 1100 * ms; quiet < 2900*ms; quiet += 300 * ms {
			s := drawnHeldStage(t, draw, 0)
			s.ack(s.home, askEvent)
			s.Run(quiet)
			if lost, election := s.timeLostInAPowerCut(); lost > promisedSlack+2*limits.Tick || lost+election > 2*promisedSlack {
				t.Errorf("draw %d: after %v of quiet, cluster time went back by %v, and the election took %v", draw, quiet, lost, election)
			}
		}
	}
}

// A home sets no timer for such a deadline. A new home learns of it from its review.
func TestPowerCutGivesADistantDeadlineNoMoreTime(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putRules(longWithin)
	s.ack(s.home, ev("k", "held", "s", 1))
	for quiet := 5 * time.Second; quiet < 7*time.Second; quiet += 300 * ms {
		s.Run(quiet)
		if lost, election := s.timeLostInAPowerCut(); lost+election > promisedSlack+2*limits.Tick {
			t.Errorf("after %v of quiet, cluster time went back by %v, and the election took %v", quiet, lost, election)
		}
	}
}

// timeLostInAPowerCut takes the cluster for down until its first node has a view, since none takes an event before.
func (s *stage) timeLostInAPowerCut() (lost, election time.Duration) {
	before := s.home.Core.Now()
	for _, n := range s.Nodes {
		n.PowerOff()
		s.After(time.Second, n.Start)
	}
	s.Run(time.Second)
	restarted := s.Now
	for until := s.Now + 10*time.Second; s.Now < until && !slices.ContainsFunc(s.Nodes, func(n *Node) bool { return n.Core != nil && n.Core.View() != nil }); {
		s.Run(ms)
	}
	resumed := s.Now - ms
	s.await(10*time.Second, "the cluster is whole", s.Healthy)
	return before + s.Now - resumed - s.home.Core.Now(), resumed - restarted
}
