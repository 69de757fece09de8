package control

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/protocol/control/state"
)

func earlierState(rules ...string) *state.State {
	s := &state.State{}
	s.Index, s.Format, s.Rules = uint64(len(rules)), 2, rules
	s.Timeouts = cluster.Timeouts{Pending: time.Second, Retain: time.Minute, RetainIdle: time.Minute}
	return s
}

func TestAFilterOfAnEarlierReleaseWaitsForTheRulesToCompile(t *testing.T) {
	v := &earlierState("first").View
	v.AddDrops(cluster.Drops{Entity: "parcel", Filter: dropfilter.Everything}, 0)
	var w withins
	cleared := func(uint64) bool { return true }
	w.expireDrops(v, time.Hour, cleared)
	w = withins{version: 1, newest: map[string]time.Duration{"parcel": 2 * time.Hour}}
	if w.expireDrops(v, time.Hour, cleared); len(v.Drops) != 1 {
		t.Fatal("the filter has lapsed before the deadline")
	}
	if w.expireDrops(v, 3*time.Hour, cleared); len(v.Drops) != 0 {
		t.Error("the filter does not lapse")
	}
}

func TestLostRulesOfAnEarlierReleaseMayHaveHadAnyWithin(t *testing.T) {
	next := earlierState("first")
	next.Index += eraIndexes
	next.AddGap(1, time.Hour)
	c := &Control{state: earlierState("first", "lost")}
	if c.noteMissedKeys(c.state, next); len(c.missed.Gaps) != 1 || c.missed.Gaps[0].Memory != cluster.MaxTimeout {
		t.Errorf("the node reports %+v", c.missed.Gaps)
	}
}
