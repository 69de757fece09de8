package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

func TestACursorNoticesExpiriesAfterTimeHasGoneBack(t *testing.T) {
	t.Parallel()
	const retain = 4 * time.Second
	s, key, voters := apartFromTheVoters(t)
	s.putRules(Rules+"# short\n", cluster.Retention{Entity: Entity, Retain: retain})
	before := s.NewReader(violations, false)
	before.Begin(s.home)
	start := s.stopVoters(voters, time.Minute)
	s.ack(s.homeOf(key), ev(key, "c", "s", 1), ev(key, "end", "s", 2))
	s.Run(3 * retain)
	start()
	after := s.NewReader(violations, false)
	s.wantRead(after, 0, map[string]int{})
	s.wantRead(before, 1, map[string]int{})
	s.ack(s.home, ev("new", "c", "s", 1), ev("new", "end", "s", 2))
	s.Run(5 * retain)
	s.wantRead(after, 1, map[string]int{})
}

func TestTheNewestVerdictIsListedFirstAfterTimeHasGoneBack(t *testing.T) {
	t.Parallel()
	s, key, start := afterTheVoters(t, time.Minute, 1, "c")
	start()
	s.ack(s.home, ev("new", "c", "s", 1))
	if first := s.survey(request.Filter{Outcomes: violations}, 1).Newest[0]; first.Key == key {
		t.Errorf("a verdict of %s from before the restart is listed first", key)
	}
}
