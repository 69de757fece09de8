package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

const onTrial = "entity: " + Entity + "\nends: [end]\nrules: [{name: in-order, mode: shadow, when: c, %s}]\n"

func TestOnlyAReaderOfTrialsIsOwedTheirVerdicts(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putRules(fmt.Sprintf(onTrial, "require: a"))
	all, live, later := s.NewReader(violations, false), s.NewReader(violations, false), s.NewReader(violations, false)
	live.wanted.LiveOnly, later.wanted.LiveOnly = true, true
	for _, r := range []*Reader{all, live, later} {
		r.Begin(s.home)
	}
	expire := func(key string) {
		s.ack(s.home, ev(key, "c", "s", 1), ev(key, "end", "s", 2))
		s.JumpClocks(s.Retain * 3 / 2)
		s.Run(time.Minute)
		s.wantGone(key)
		s.restartAll(nil, false)
	}
	expire("tried")
	s.wantRead(all, 1, map[string]int{})
	s.wantRead(live, 0, map[string]int{})
	s.putRules(Rules)
	expire("live")
	s.wantRead(later, 1, map[string]int{})
}

func TestATrialsOpenInstanceGetsNoEndedKeyAMark(t *testing.T) {
	t.Parallel()
	s := threeStoringOfFive(t)
	s.putRules(fmt.Sprintf(onTrial, "expect: a, within: 1h"))
	s.ack(s.home, ev("k", "c", "s", 1), ev("k", "end", "s", 2), ev("untried", "end", "s", 1))
	s.Run(5 * time.Second)
	for _, n := range []*Node{s.home, s.backup} {
		n.PowerOff()
		n.Disk = Image{}
	}
	s.home.Start()
	s.backup.Start()
	s.Run(4 * s.Pending)
	marks, err := s.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	if len(marks) > 0 {
		err = fmt.Errorf("%d marked: %s, %v", len(marks), marks[0].Key, marks[0].Reason)
	}
	known.Bug(t, err, "1 marked: k, state_lost")
}

func TestATrialThatHasGoneLiveGetsAnEndedKeyAMark(t *testing.T) {
	t.Parallel()
	s := threeStoringOfFive(t)
	s.putRules(fmt.Sprintf(onTrial, "expect: a, within: 1h"))
	s.ack(s.home, ev("k", "c", "s", 1), ev("k", "end", "s", 2))
	s.putForExistingKeys("{name: in-order, when: c, expect: a, within: 1h}")
	s.Run(5 * time.Second)
	for _, n := range []*Node{s.home, s.backup} {
		n.PowerOff()
		n.Disk = Image{}
	}
	s.home.Start()
	s.backup.Start()
	s.Run(4 * s.Pending)
	s.wantVerdicts("k * inconclusive state_lost")
}
