package cluster

import (
	"slices"
	"testing"
	"time"
)

func TestAnEntityThatLeavesTheRulesIsStillErasedByItsOwnRetention(t *testing.T) {
	s := Settings{Timeouts: Timeouts{Retain: time.Hour, RetainIdle: time.Hour}}
	s.SetRetentions([]Retention{{Entity: "session", Retain: time.Second}, {Entity: "parcel"}})
	s.SetRetentions([]Retention{{Entity: "parcel"}})
	if s.ShortestRetention() != time.Second || !slices.Equal(s.BriefEntities(), []string{"session"}) {
		t.Errorf("the shortest retention is %v, and the brief entities are %q", s.ShortestRetention(), s.BriefEntities())
	}
	if got := s.SendersRetention(); got != time.Hour {
		t.Errorf("senders have %v, though they can't send it any event", got)
	}
}
