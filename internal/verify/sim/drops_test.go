package sim

import (
	"bytes"
	"testing"
	"time"

	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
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
	s.JumpClocks(s.RetainIdle - time.Minute)
	s.Run(5 * time.Second)
	s.ack(s.home, ev("k", "a", "t", 1))
	s.Run(time.Second)
	s.wantVerdicts("k * inconclusive dropped")

	s.JumpClocks(s.RetainIdle/4 + time.Minute)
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
