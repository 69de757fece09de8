package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
)

// These tests have machines return after a recover, with keys that have expired on the others meanwhile.

var withinMinutes = strings.Replace(longWithin, "10h", "5m", 1)

// loseThree stops three nodes of five, and recovers the two others.
func (s *stage) loseThree() {
	for _, n := range []*Node{s.home, s.backup, s.spares[1]} {
		n.PowerOff()
	}
	s.Run(3 * time.Second)
	s.recoverAt(s.witness)
}

func (s *stage) bringAllBack() {
	s.t.Helper()
	s.Net.Blocked = nil
	s.startAllBut()
	s.rejoin(nil)
	s.Run(markWithin)
}

// outlast passes a retention, and the sweep that follows it.
func (s *stage) outlast(retention time.Duration) {
	s.JumpClocks(retention + 3*time.Minute)
	s.Run(time.Minute)
}

// reuseAKey loses three nodes that have a deadline of "k". They return once its tombstone has lapsed and it has been used afresh.
func reuseAKey(t *testing.T, rules string, entities ...cluster.Retention) *stage {
	t.Helper()
	s := newStage(t, 5, 1)
	s.putRules(rules, entities...)
	s.ack(s.home, ev("k", "held", "s", 1), ev("k", "closed", "s", 2))
	s.loseThree()
	for range 3 { // the deadline, the monitor and the tombstone
		s.outlast(s.RetainIdle)
	}
	s.witness.Do(func(c *core.Core) { c.Control().StopMarking(func(error) {}) })
	s.Run(time.Second)
	s.ack(s.witness, ev("k", "paid", "t", 1))
	s.wantMonitor(s.witness, "k", request.Live, 1)
	s.wantVerdicts()
	s.bringAllBack()
	return s
}

func TestAnotherEntitysWithinBringsNoExpiredVerdictBack(t *testing.T) {
	t.Parallel()
	other := strings.Replace(longWithin, Entity, "other", 1)
	s := reuseAKey(t, withinMinutes+"---\n"+other, cluster.Retention{Entity: "other", Within: 10 * time.Hour})
	s.wantVerdicts()
	s.wantMonitor(s.witness, "k", request.Live, 1)
}

func TestAMonitorWithADeadlineIsHandedOverAfterItsEarlierVersionHasExpired(t *testing.T) {
	t.Parallel()
	for _, left := range []string{"a tombstone", "a late event"} {
		t.Run(left, func(t *testing.T) {
			s := newStage(t, 5, 1)
			s.putRules(longWithin)
			s.ack(s.home, ev("k", "closed", "s", 1))
			s.cutOff(s.witness, s.spares[0])
			s.ack(s.home, ev("k", "closed", "s", 2), ev("k", "held", "s", 3))
			given := s.verdictsAt(s.home)
			s.loseThree()
			s.outlast(s.RetainIdle)
			s.wantVerdicts()
			if left == "a late event" {
				s.ack(s.witness, ev("k", "paid", "t", 1))
				s.wantVerdicts("k * inconclusive expired")
			}
			s.bringAllBack()
			s.ack(s.home, ev("k", "closed", "t", 2)) // the key has expired, so this is not judged
			s.wantAllButTheFirst(given)
		})
	}
}

// endAKey loses three nodes that have a deadline of "k". They return once it has been met, and the key has ended and left a tombstone.
func endAKey(t *testing.T, rules string) *stage {
	t.Helper()
	s := newStage(t, 5, 1)
	s.putRules(rules, cluster.Retention{Entity: Entity, RetainIdle: 10 * time.Hour})
	s.ack(s.home, ev("k", "held", "s", 1), ev("k", "released", "s", 2), ev("k", "held", "s", 3))
	s.loseThree()
	s.ack(s.witness, ev("k", "released", "s", 4), ev("k", "closed", "t", 1))
	s.outlast(s.Retain)
	s.outlast(s.Retain)
	s.wantVerdicts()
	s.bringAllBack()
	return s
}

func TestAnEarlierVersionWithAPastDeadlineBringsNoExpiredVerdictBack(t *testing.T) {
	t.Parallel()
	endAKey(t, withinMinutes).wantVerdicts()
}

func TestAKeysOwnLongWithinBringsNoExpiredVerdictBack(t *testing.T) {
	t.Parallel()
	unused := "  - {name: slow, when: lent, expect: returned, within: 10h}\n"
	endAKey(t, longWithin).wantVerdicts()
	s := reuseAKey(t, withinMinutes+unused, cluster.Retention{Entity: Entity, Within: 10 * time.Hour})
	s.wantVerdicts()
	s.wantMonitor(s.witness, "k", request.Live, 1)
}

func TestAHandoverLeavesNoReusedKeyUnjudgedAndUnmarked(t *testing.T) {
	t.Parallel()
	for _, offersVerdict := range []bool{false, true} {
		t.Run(fmt.Sprint(offersVerdict), func(t *testing.T) {
			s := newStage(t, 5, 1)
			s.putRules(longWithin)
			s.ack(s.home, ev("k", "held", "s", 1))
			if offersVerdict {
				s.cutOff(s.witness, s.spares[0])
				s.ack(s.home, ev("k", "closed", "t", 1))
			}
			s.loseThree()
			s.ack(s.witness, ev("k", "released", "s", 2))
			s.witness.Do(func(c *core.Core) { c.Control().StopMarking(func(error) {}) })
			s.outlast(s.RetainIdle)
			s.wantVerdicts()
			s.bringAllBack()
			if offersVerdict {
				s.withoutTheMark()
				return
			}
			s.outlast(s.RetainIdle + s.RetainIdle/4)
			s.ack(s.witness, ev("k", "paid", "u", 1))
			s.wantMonitor(s.witness, "k", request.Live, 1)
		})
	}
}

func TestAHandoverPassesATombstoneOfAnEntityThatHasLeftTheRules(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.putRules(longWithin)
	s.ack(s.home, ev("k", "closed", "s", 1))
	s.cutOff(s.witness, s.spares[0])
	s.ack(s.home, ev("k", "closed", "s", 2), ev("k", "held", "s", 3))
	given := s.verdictsAt(s.home)
	s.loseThree()
	s.outlast(s.RetainIdle)
	s.wantVerdicts()
	s.witness.Do(func(c *core.Core) {
		c.PutRules(strings.Replace(longWithin, Entity, "other", 1), func(uint64, error) {})
	})
	s.Run(time.Second)
	s.bringAllBack()
	s.wantAllButTheFirst(given)
}

// The survivors have judged the instance in another way. Its id must not come again once that verdict has expired.
func TestAHandoverGivesAnExpiredInstanceNoSecondVerdict(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.putRules(longWithin)
	s.ack(s.home, ev("k", "closed", "t", 2))
	s.cutOff(s.witness, s.spares[0])
	s.ack(s.home, ev("k", "held", "s", 1), ev("k", "paid", "t", 1))
	s.loseThree()
	s.ack(s.witness, ev("k", "closed", "t", 2))
	s.Run(s.Pending + markWithin)
	s.wantVerdicts("k * inconclusive state_lost", "k order inconclusive missing_event")
	s.outlast(s.RetainIdle)
	s.wantVerdicts()
	s.bringAllBack()
	s.wantVerdicts()
}

// wantAllButTheFirst is for a key whose first verdict has expired on the survivors.
func (s *stage) wantAllButTheFirst(given []verdict.Verdict) {
	s.t.Helper()
	if all := s.withoutTheMark(); len(all) == 0 || !slices.Equal(all, given[1:]) {
		s.t.Errorf("%+v were given, and now there are %+v", given, all)
	}
}

// withoutTheMark requires that exactly one mark of an expiry is listed, and returns the other verdicts.
func (s *stage) withoutTheMark() []verdict.Verdict {
	s.t.Helper()
	all, err := s.ReadAll()
	others := slices.DeleteFunc(slices.Clone(all), func(v verdict.Verdict) bool { return v.Rule == verdict.Monitor && v.Reason == verdict.Expired })
	if err != nil || len(others) != len(all)-1 {
		s.t.Errorf("want one mark among %+v (%v)", all, err)
	}
	return others
}

// The survivors had all of the key's verdicts, and those have expired there.
func TestAHandoverListsNoExpiredVerdictOfALongKeyAgain(t *testing.T) {
	t.Parallel()
	const triggers = 8200
	s := newStage(t, 5, 1)
	s.putRules(strings.Replace(longWithin, "when: closed", "when: checked", 1))
	var events []event.Event
	for seq := range uint64(triggers) {
		events = append(events, ev("k", "checked", "t", seq+1))
	}
	for batch := range slices.Chunk(events, 500) {
		s.ack(s.home, batch...)
	}
	s.ack(s.home, ev("k", "closed", "u", 1))
	s.Run(time.Second)
	s.cutOff(s.witness, s.spares[0])
	s.ack(s.home, ev("k", "held", "s", 1))
	s.loseThree()
	s.Run(s.Pending + markWithin)
	s.outlast(s.RetainIdle)
	s.wantVerdicts()
	s.bringAllBack()
	all, err := s.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	if again := slices.DeleteFunc(all, func(v verdict.Verdict) bool { return v.Rule != "order" }); len(again) > 0 {
		t.Errorf("%d of %d expired verdicts are listed again", len(again), triggers)
	}
}
