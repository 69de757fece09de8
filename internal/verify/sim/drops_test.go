package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/verify/short"
)

func TestSuspicionBlocksNoJudging(t *testing.T) {
	t.Parallel()
	for entity, filter := range map[string]dropfilter.Whole{Entity: dropfilter.Everything, "": bytes.Repeat([]byte{0xff}, dropfilter.FirstSize)} {
		s := newStage(t, 3, 2)
		s.ack(s.home, ev("live", "x", "s", 1))
		s.report(dropfilter.WholeReport(entity, filter))
		s.Run(5 * time.Second)
		for _, key := range []string{"live", "later"} {
			s.ack(s.home, ev(key, "x", "t", 1))
			s.Run(time.Second)
			resumed := ev(key, "c", "healthy#4", 1)
			resumed.Resumes = true
			s.ack(s.backup, resumed)
		}
		s.wantVerdicts("live * inconclusive dropped", "live in-order violated", "live enough violated",
			"later * inconclusive dropped", "later in-order violated", "later enough violated")
	}
}

func TestDropsMarkMonitorsWhoseEntityHasLostItsRules(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 2)
	s.ack(s.home, ev("k", "a", "s", 1), ev("spared", "a", "s", 1))
	if err := s.PutRules("entity: other\nrules:\n  - {name: x, never: a}\n"); err != nil {
		t.Fatal(err)
	}
	s.addDrops("k")
	s.Run(3 * time.Second)
	s.wantVerdicts("k * inconclusive dropped")
}

func TestADropIsRememberedAsLongAsItsMonitorWouldBe(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 2)
	s.addDrops("k", "afresh")
	kept := s.Pending + within + s.RetainIdle
	s.JumpClocks(kept - time.Minute)
	s.Run(5 * time.Second)
	s.ack(s.home, ev("k", "a", "t", 1))
	s.Run(time.Second)
	s.wantVerdicts("k * inconclusive dropped")

	s.JumpClocks(kept/4 + time.Minute)
	s.Run(5 * time.Second)
	s.ack(s.home, ev("afresh", "a", "t", 1))
	s.Run(time.Second)
	s.wantVerdicts("k * inconclusive dropped")
}

func TestADropMarksAnEndedMonitorWhoseStateIsLost(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "end", "s", 1), ev("spared", "end", "s", 1))
	s.Run(time.Second)
	destroy(s.home, s.backup)
	s.Run(s.Pending + 15*time.Second)
	s.wantVerdicts()
	s.addDrops("k")
	s.Run(5 * time.Second)
	s.wantVerdicts("k * inconclusive state_lost")
}

func TestALookupMarksAnExpiredKeyThatHasADrop(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("k", "end", "s", 1))
	s.expire()
	s.addDrops("k")
	s.Run(time.Second)
	s.wantMonitor(s.home, "k", request.Inconclusive, 0)
	s.wantVerdicts("k * inconclusive expired")
}

const keysInAReport = 5000

// overflowEverywhere has a client at each node report a filter of new keys whenever its last has been answered. It counts the failures.
func (s *stage) overflowEverywhere() (stored, failed *int) {
	stored, failed = new(int), new(int)
	keys := 0
	var report func(n *Node)
	report = func(n *Node) {
		var dropped []string
		for range keysInAReport {
			keys++
			dropped = append(dropped, fmt.Sprint("dropped-", keys))
		}
		n.Do(func(c *core.Core) {
			c.Calls().ReportDrops(dropfilter.SplitReport(Entity, dropfilter.Of(Entity, dropped...)), func(err error) {
				if err != nil {
					*failed++
				} else {
					*stored++
				}
				s.After(s.Between(0, 250*ms), func() { report(n) })
			})
		})
	}
	for _, n := range s.Nodes {
		report(n)
	}
	return stored, failed
}

// A node that is late with a large change must not be sent it again each time that it says so.
func TestALargeChangeIsNotRepeatedToALateNode(t *testing.T) {
	t.Parallel()
	const size = 2 << 20
	s := newStage(t, 5, 1)
	leader := s.Node(s.home.Core.Control().Leader())
	late, copies := s.Nodes[(slices.Index(s.Nodes, leader)+1)%len(s.Nodes)], 0
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		held := from == leader && to == late && len(frame) > size
		if held {
			copies++
		}
		return held
	}
	leader.Do(func(c *core.Core) { c.Control().PutRules(Rules+"#"+strings.Repeat("x", size), func(uint64, error) {}) })
	s.Run(900 * ms)
	if copies == 0 || copies > 3 {
		t.Errorf("it was sent %d times", copies)
	}
	s.Net.Blocked = nil
	s.await(3*time.Second, "the late node has the rules", func() bool { return len(late.Core.View().Rules) > 1 })
}

func TestALastingOverflowCostsLittleMoreThanItsReports(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const seconds, bytesForAKey = 5, 12
	s := newStage(t, 5, 64)
	stored, failed := s.overflowEverywhere()
	s.await(time.Minute, "the filters are large", func() bool { return *stored*keysInAReport > 500_000 })
	received := map[*Node]int{}
	s.Net.Blocked = func(_, to *Node, frame []byte) bool {
		received[to] += len(frame)
		return false
	}
	index, before := s.View().Index, *stored
	s.Run(seconds * time.Second)
	if changes := s.View().Index - index; changes > 0 || *stored-before < seconds*len(s.Nodes) || *failed > 0 {
		t.Errorf("the view changed %d times for %d reports, and %d failed", changes, *stored-before, *failed)
	}
	for _, n := range s.Nodes {
		if reported := (*stored - before) * keysInAReport * bytesForAKey; received[n] > reported {
			t.Errorf("a node was sent %d bytes for reports of %d", received[n], reported)
		}
	}
}

// The lookup gives birth to the monitor at its home. The key may be one that the restore has lost.
func TestALookupOfADroppedKeyAfterARestoreLeavesItsPastInDoubt(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.restoreInPlace()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.addDrops("k")
	s.Run(3 * time.Second)
	s.wantMonitor(s.home, "k", request.Inconclusive, 0)
	s.wantPastInDoubt("k")
}
