package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/verify/known"
)

func TestSuspicionBlocksNoJudging(t *testing.T) {
	for entity, filter := range map[string]dropfilter.Filter{Entity: dropfilter.Everything, "": bytes.Repeat([]byte{0xff}, dropfilter.FirstSize)} {
		s := newStage(t, 3, 2)
		s.ack(s.home, ev("live", "x", "s", 1))
		s.home.Do(func(c *core.Core) { c.Control().AddDropFilter(entity, filter, func(error) {}) })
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
			c.Control().AddDropFilter(Entity, dropfilter.Of(Entity, dropped...), func(err error) {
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

// Each change makes every voter save megabytes of filters.
func TestClientsThatOverflowShareChangesOfTheView(t *testing.T) {
	t.Parallel()
	const seconds = 5
	s := newStage(t, 5, 1)
	stored, failed := s.overflowEverywhere()
	s.await(time.Minute, "the filters are large", func() bool { return s.View().DropBytes() > 1<<20 })
	index, before := s.View().Index, *stored
	s.Run(seconds * time.Second)
	if changes := s.View().Index - index; changes > seconds+1 || *stored-before < (seconds-1)*len(s.Nodes) || *failed > 0 {
		t.Errorf("in %d s, %d changes stored %d filters, and %d failed", seconds, changes, *stored-before, *failed)
	}
}

// A node that is late with a large change must not be sent it again each time that it says so.
func TestALargeChangeIsNotRepeatedToALateNode(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	leader := s.Node(s.home.Core.Control().Leader())
	late, copies := s.Nodes[(slices.Index(s.Nodes, leader)+1)%len(s.Nodes)], 0
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		held := from == leader && to == late && len(frame) > dropfilter.Size
		if held {
			copies++
		}
		return held
	}
	leader.Do(func(c *core.Core) {
		c.Control().AddDropFilter(Entity, bytes.Repeat([]byte{1}, dropfilter.Size), func(error) {})
	})
	s.Run(900 * ms)
	if copies > 3 {
		t.Errorf("it was sent %d times", copies)
	}
	s.Net.Blocked = nil
	s.await(3*time.Second, "the late node has the filter", func() bool { return len(late.Core.View().Drops) > 0 })
}

// A report is merged with the earlier ones, and the whole result is sent twice to each voter.
func TestALastingOverflowCostsLittleMoreThanItsReports(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	stored, _ := s.overflowEverywhere()
	s.await(time.Minute, "the filters are large", func() bool { return s.View().DropBytes() > dropfilter.Size })
	leader := s.Node(s.home.Core.Control().Leader())
	sentBefore, storedBefore := leader.ControlBytes, *stored
	s.Run(5 * time.Second)
	const bytesForAKey = 12
	reported := uint64((*stored - storedBefore) * keysInAReport * bytesForAKey)
	var waste error
	if each := (leader.ControlBytes - sentBefore) / uint64(len(s.Nodes)-1); each > 4*reported {
		waste = fmt.Errorf("each node was sent %d bytes for reports of %d", each, reported)
	}
	known.Bug(t, waste)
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
