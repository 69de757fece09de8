package sim

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// X hands its uncommitted first version to Y, and Z's other first version wins. Y's commit must not erase that.
func TestVersionNamesOneCommit(t *testing.T) {
	t.Parallel()
	s := newStage(t, 6, 1)
	x, y, z := s.others[0], s.others[1], s.others[2]
	commitsOf := func(n *Node) func() {
		return s.hold(func(from, _ *Node, frame []byte) bool { return from == n && carries(frame, peerproto.KindCommit) })
	}
	releaseX, releaseY := commitsOf(x), commitsOf(y)
	atX := s.submit(x, ev("k", "a", "x", 1))
	next := ev("k", "b", "y", 1, event.ID{Source: "x", Seq: 1})
	next.Hint = uint32(x.Core.Control().Self())
	atY := s.submit(y, next)
	s.Run(5 * ms)
	s.ack(z, ev("k", "a", "z", 1))
	releaseY()
	s.expect(atY, request.Acked)
	releaseX()
	s.expect(atX, request.Acked)
	s.wantMonitor(z, "k", request.Live, 3)
}

func TestLostStateRepeatsNoVerdict(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	events := []event.Event{ev("k", "a", "s", 1), ev("k", "c", "s", 2)}
	s.ack(s.home, events...)
	s.ack(s.home, ev("ended", "end", "s", 1))
	s.wantVerdicts("k in-order violated", "k enough satisfied")
	destroy(s.home, s.backup)
	s.Run(s.Pending / 2)
	s.wantUnavailable(s.witness, "k")
	s.Run(s.Pending/2 + markWithin - clientTimeout)
	s.wantVerdicts("k in-order violated", "k enough satisfied", "k * inconclusive state_lost")
	s.wantMonitor(s.witness, "ended", request.Inconclusive, 0)
	s.ack(s.others[0], events...)
	s.ack(s.others[0], ev("ended", "x", "s", 2))
	s.wantVerdicts("k in-order violated", "k enough satisfied", "k * inconclusive state_lost", "ended * inconclusive state_lost")
}

func TestLostShardWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	s := newStage(t, 6, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	members := []*Node{s.home, s.backup, s.witness}
	destroy(members...)
	for _, n := range members {
		n.Start()
	}
	s.Run(2 * s.Pending)
	n := s.others[0]
	s.wantUnavailable(n, "k")
	s.expect(s.submit(n, ev("new", "a", "s", 1)), request.Retry)
	if !s.View().Shards[0].Lost && n.Core.Control().Why() == "" {
		t.Error("the cluster does not say what is wrong")
	}
	n.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
	s.RunUntil(20*time.Second, s.Healthy)
	n.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
	s.await(20*time.Second, "the cluster is whole", s.Healthy)
	s.ack(n, ev("new", "a", "s", 1))

	// A client that had evicted "k" goes on with it. What it follows is gone, so this must not count as a violation.
	resumed := ev("k", "c", "s#1", 1)
	resumed.Resumes = true
	s.ack(n, resumed)
	s.Run(2 * s.Pending)
	verdicts, err := s.ReadAll()
	if err != nil || len(verdicts) == 0 {
		t.Fatalf("no verdicts: %v", err)
	}
	for _, v := range verdicts {
		if v.Outcome != verdict.Inconclusive {
			t.Errorf("after the loss: %+v", v)
		}
	}
}

func TestIncompleteMemberKnowsOfNoNewKey(t *testing.T) {
	t.Parallel()
	s := newStage(t, 8, 1)
	s.ack(s.home, ev("k", "a", "s", 1), ev("k", "b", "s", 2))
	release := s.holdKind(peerproto.KindChunk)
	s.witness.PowerOff()
	s.Run(10 * time.Second)
	newcomer := s.Node(s.View().Shards[0].Members[2].Node)
	s.home.PowerOff()
	s.backup.PowerOff()
	s.Run(5 * time.Second)
	s.wantUnavailable(newcomer, "k")
	s.expect(s.submit(newcomer, ev("k", "c", "t", 1)), request.Retry)
	s.home.Start()
	s.backup.Start()
	release()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.await(time.Minute, "the kept event is committed", s.drained)
	s.wantMonitor(newcomer, "k", request.Live, 3)
}

func TestLateCopyUndoesNoCommit(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	release := s.holdKind(peerproto.KindChunk)
	s.backup.PowerOff()
	s.awaitSuccessor()
	s.ack(s.home, ev("k", "b", "s", 2), ev("k", "x", "s", 3), ev("other", "x", "s", 1))
	release()
	s.CheckCopies()
	s.home.PowerOff()
	s.wantMonitor(s.witness, "k", request.Live, 3)
}

func TestDropUsesUpItsSeq(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, event.Event{Entity: Entity, Key: "k", ID: event.ID{Source: "s", Seq: 1}, Dropped: true}, ev("k", "c", "s", 2))
	s.Run(s.Pending + time.Second)
	s.wantVerdicts("k * inconclusive dropped", "k in-order inconclusive dropped", "k enough inconclusive dropped")
}

// addDrops reports half the keys as today's clients do, and half as earlier ones did.
func (s *stage) addDrops(keys ...string) {
	s.t.Helper()
	half := (len(keys) + 1) / 2
	s.report(dropfilter.SplitReport(Entity, dropfilter.Of(Entity, keys[:half]...)))
	if half < len(keys) {
		s.report(dropfilter.WholeReport(Entity, dropfilter.WholeOf(Entity, keys[half:]...)))
	}
}

func (s *stage) report(r dropfilter.Report) {
	s.t.Helper()
	stored := false
	s.AnyReady().Do(func(c *core.Core) { c.Calls().ReportDrops(r, func(err error) { stored = err == nil }) })
	s.await(time.Second, "the filter is stored", func() bool { return stored })
}

func TestDropFilterReachesEveryShardAndLaterBirths(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 8)
	var keys, want []string
	for i := range 40 {
		keys, want = append(keys, fmt.Sprint("k", i)), append(want, fmt.Sprint("k", i, " * inconclusive dropped"))
	}
	for _, key := range append([]string{"spared"}, keys[:20]...) {
		s.ack(s.home, ev(key, "a", "s", 1))
	}
	s.addDrops(keys...)
	for _, key := range keys[20:] {
		s.ack(s.backup, ev(key, "a", "s", 1))
	}
	s.Run(3 * time.Second)
	s.wantVerdicts(want...)
}

// In each case the leader's heartbeats alone would not show the fault, or the leader is the one that fails.
func TestStalledMemberIsReplaced(t *testing.T) {
	t.Parallel()
	leader := func(s *stage) *Node { return s.Node(s.home.Core.Control().Leader()) }
	for name, c := range map[string]struct {
		nodes int
		fault func(*stage)
	}{
		"stuck backup": {5, func(s *stage) { s.backup.StickDisk(true) }},
		"stuck home":   {5, func(s *stage) { s.home.StickDisk(true) }},
		"stuck leader": {3, func(s *stage) { leader(s).StickDisk(true) }},
		"dead leader":  {3, func(s *stage) { leader(s).PowerOff() }},
		"one of three": {3, func(s *stage) { s.backup.PowerOff() }},
		"one way, a pair": {5, func(s *stage) {
			s.hold(func(from, to *Node, _ []byte) bool { return from == s.witness && to == s.home })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, c.nodes, 1)
			c.fault(s)
			sender := s.backup
			for _, n := range s.Nodes {
				if n.Core != nil && !n.diskStuck && (n != s.witness || c.nodes == 3) {
					sender = n
				}
			}
			a := s.submit(sender, ev("k", "a", "s", 1))
			s.await(2*time.Second, "the event is acknowledged", func() bool { return a.given && a.result == request.Acked })
		})
	}
}

func TestFoundingNeedsEverySeed(t *testing.T) {
	t.Parallel()
	w := New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: Timeouts})
	w.Nodes[2].Kill()
	if w.Run(time.Minute); w.View() != nil {
		t.Fatal("two of three seeds founded a cluster")
	}
	w.Nodes[2].Start()
	s := stageOn(t, w)
	id := w.View().Cluster
	destroy(w.Nodes[:founders]...)
	for _, n := range w.Nodes[:founders] {
		n.Start()
	}
	s.Run(time.Minute)
	for _, n := range w.Nodes {
		if view := n.Core.View(); view != nil && view.Cluster != id {
			t.Errorf("%s is in a second cluster", n.Name)
		}
	}
}

func TestFramesOfAnotherClusterChangeNothing(t *testing.T) {
	t.Parallel()
	ours, theirs := newStage(t, 3, 1), stageOn(t, New(Options{Seed: 2, Nodes: 3, Shards: 1, Timeouts: Timeouts}))
	refused := 0
	theirs.Net.Blocked = func(_, to *Node, frame []byte) bool {
		ours.byAddr[to.addr].Do(func(c *core.Core) {
			if err := c.Receive(bytes.Clone(frame)); errors.Is(err, core.ErrStranger) {
				refused++
			}
		})
		return false
	}
	index := ours.View().Index
	theirs.ack(theirs.witness, ev("k", "c", "s", 1))
	if err := theirs.PutRules(edition(1)); err != nil {
		t.Fatal(err)
	}
	if ours.wantVerdicts(); refused == 0 || ours.View().Index != index {
		t.Errorf("%d frames were refused, and the view went from %d to %d", refused, index, ours.View().Index)
	}
}

func TestNoBirthUnderOldRules(t *testing.T) {
	t.Parallel()
	s := newStage(t, 6, 1)
	var behind *Node
	for _, n := range s.others {
		if n.Core.Control().Self() != n.Core.Control().Leader() {
			behind = n
		}
	}
	release, stored := s.holdViews(behind), false
	s.home.Do(func(c *core.Core) { c.PutRules(edition(1), func(_ uint64, err error) { stored = err == nil }) })
	s.await(time.Second, "the rules are stored", func() bool { return stored })
	a := s.submit(behind, ev("k", "a", "s", 1))
	s.Run(200 * ms)
	release()
	s.expect(a, request.Acked)
	s.wantVerdicts("k edition-1 violated")
}

func TestFailoverKeepsDeadlines(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.others[0], ev("k", "d", "s", 2))
	s.Run(s.Pending / 2)
	s.home.PowerOff()
	s.Run(s.Pending/2 - time.Second)
	s.wantVerdicts()
	s.Run(2 * time.Second)
	s.wantVerdicts("k * inconclusive missing_event", "k not-open inconclusive missing_event")
}

func TestWaitingEventsGoBeforeDeadlines(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.others[0], ev("k", "d", "s", 2))
	s.Run(s.Pending - 100*ms)
	s.home.PowerOff()
	s.ack(s.others[1], ev("k", "x", "s", 1))
	s.Run(5 * time.Second)
	s.wantVerdicts("k not-open satisfied")
}

func TestLargeStateTravelsAsASuffix(t *testing.T) {
	t.Parallel()
	s := newStage(t, 6, 1)
	const events = 600
	sent := func() (n uint64) {
		for _, node := range s.Nodes {
			n += node.Bytes - node.ControlBytes
		}
		return n
	}
	before := sent()
	for i := range events {
		s.ack(s.others[i%3], ev("k", "x", fmt.Sprintf("%0100d", i), 1))
	}
	s.wantMonitor(s.home, "k", request.Live, events)
	if each := (sent() - before) / events; each > 3000 {
		t.Errorf("an event cost %d bytes, with a state that grew to %d", each, len(s.home.contents(0, cluster.States)[0]))
	}
}

func TestOneKeyFromManyNodesStarvesNone(t *testing.T) {
	t.Parallel()
	s := newStage(t, 30, 4)
	const rounds = 20
	var slowest time.Duration
	open := len(s.Nodes)
	for _, n := range s.Nodes {
		var send func(seq uint64)
		send = func(seq uint64) {
			sent := s.Now
			s.Send(n, ev("k", "x", n.Name, seq), func(request.Result) {
				if slowest = max(slowest, s.Now-sent); seq < rounds {
					send(seq + 1)
				} else {
					open--
				}
			})
		}
		send(1)
	}
	s.await(10*time.Second, "all are acknowledged", func() bool { return open == 0 })
	if s.wantMonitor(s.home, "k", request.Live, uint64(rounds*len(s.Nodes))); slowest > 100*ms {
		t.Errorf("an event waited %v of simulated time", slowest)
	}
}
