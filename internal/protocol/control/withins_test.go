package control

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

func earlierState(rules ...string) *state.State {
	s := &state.State{}
	s.Index, s.Format, s.Rules = uint64(len(rules)), 2, rules
	s.Timeouts = cluster.Timeouts{Pending: time.Second, Retain: time.Minute, RetainIdle: time.Minute}
	return s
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
