package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/verify/known"
)

func (s *stage) askAndAnswerAtOnce(key, source string) {
	s.t.Helper()
	s.ack(s.homeNow(), ev(key, "ask", source, 1), ev(key, "answer", source, 2))
}

// loseAnOpenTrigger has a key lose both of its holders a minute after a trigger.
func loseAnOpenTrigger(t *testing.T, rules string) *stage {
	t.Helper()
	s := raceStage(t)
	s.putRules("entity: " + Entity + "\nrules: [" + rules + "]\n")
	s.ack(s.home, askEvent)
	s.Run(time.Minute)
	destroy(s.home, s.backup)
	s.home.Start()
	s.backup.Start()
	return s
}

func TestATriggerThatIsRepeatedAfterItsStateWasLostGetsNoNewDeadline(t *testing.T) {
	t.Parallel()
	for within, want := range map[string]string{"70s": "inconclusive overdue", "5m": "satisfied"} {
		t.Run(within, func(t *testing.T) {
			s := loseAnOpenTrigger(t, "{name: answered, when: ask, expect: answer, within: "+within+"}")
			s.Run(s.Pending + markWithin)
			s.askAndAnswerAtOnce("k", "asker")
			s.wantVerdicts("k * inconclusive state_lost", "k answered "+want)
		})
	}
}

func TestAPutForExistingKeysMovesTheDeadlineOfALostTrigger(t *testing.T) {
	t.Parallel()
	for rule, want := range map[string]string{
		"answered, within: 70s": "answered inconclusive overdue",
		"answered, within: 30m": "answered satisfied",
		"renamed, within: 70s":  "renamed inconclusive overdue",
		"renamed, within: 1h":   "renamed satisfied",
		"answered, within: 1h}, {name: trial, mode: shadow, when: other, expect: answer, within: 70s": "answered satisfied",
	} {
		for _, putAfter := range []time.Duration{0, 40 * time.Second} {
			t.Run(fmt.Sprint(rule, " ", putAfter), func(t *testing.T) {
				s := loseAnOpenTrigger(t, "{name: answered, when: ask, expect: answer, within: 1h}")
				s.Run(putAfter)
				s.witness.Do(func(c *core.Core) {
					s.startPut(c, "{when: ask, expect: answer, name: "+rule+"}", func(uint64, error) {})
				})
				s.Run(s.Pending + markWithin)
				s.askAndAnswerAtOnce("k", "asker")
				s.wantVerdicts("k * inconclusive state_lost", "k "+want)
			})
		}
	}
}

func TestATriggerThatIsRepeatedAfterARestoreGetsNoNewDeadline(t *testing.T) {
	s := raceStage(t)
	backup := s.backUpStopped()
	s.ack(s.home, askEvent)
	s.Run(3 * raceWithin)
	s.putBackDeclared(backup)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.askAndAnswerAtOnce("k", "asker")
	s.wantVerdicts("k * inconclusive state_lost", "k answered inconclusive state_lost")
	(&Workload{world: s.World}).stopMarking()
	s.askAndAnswerAtOnce("new", "asker")
	s.wantVerdicts("k * inconclusive state_lost", "k answered inconclusive state_lost", "new answered satisfied")
}

// The restore takes cluster time back to before the deadline.
func TestAnInstanceThatIsOpenInABackupDoesNotTurnFromOverdueToSatisfied(t *testing.T) {
	s := raceStage(t)
	s.putRules("entity: " + Entity + "\nrules: [{name: answered, when: ask, expect: answer, within: 70s}]\n")
	s.ack(s.home, ev("k", "ask", "asker", 1))
	backup := s.backUpStopped()
	s.Run(90 * time.Second)
	s.wantVerdicts("k answered inconclusive overdue")
	s.putBackDeclared(backup)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.ack(s.home, ev("k", "answer", "asker", 2))
	s.wantVerdicts("k * inconclusive state_lost", "k answered inconclusive state_lost")
}

func TestEventsThatAreReplayedAfterARestoreAreOverdueByTheirOwnTimes(t *testing.T) {
	s := raceStage(t)
	s.putBackDeclared(s.backUpStopped())
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	for key, delay := range map[string]time.Duration{"late": 3 * raceWithin, "timely": raceWithin / 2} {
		for i, kind := range []string{"ask", "answer"} {
			e := ev(key, kind, "asker", uint64(i+1))
			e.Replayed, e.Time = true, fmt.Appendf(nil, "%q", time.Unix(1e9, 0).UTC().Add(time.Duration(i)*delay).Format(time.RFC3339Nano))
			s.ack(s.homeNow(), e)
		}
	}
	s.Run(2 * s.Pending)
	s.wantVerdicts("late * inconclusive state_lost", "late answered inconclusive overdue", "timely * inconclusive state_lost", "timely answered inconclusive state_lost")
}

// afterLostInstances has a key lose its state with so many instances open, and lets their time run out.
func afterLostInstances(t *testing.T, count int) *stage {
	t.Helper()
	s := raceStage(t)
	s.putRules("entity: " + Entity + "\nrules: [{name: answered, when: ask, expect: answer, within: 70s}]\n")
	for i := range count {
		s.ack(s.backup, ev("k", "ask", "asker", uint64(i+1)))
	}
	s.Run(time.Minute)
	destroy(s.home, s.backup)
	s.home.Start()
	s.backup.Start()
	s.Run(s.Pending + markWithin)
	return s
}

func TestANewTriggerIsJudgedAfterManyInstancesWereLost(t *testing.T) {
	s := afterLostInstances(t, 100)
	s.askAndAnswerAtOnce("k", "fresh")
	known.Bug(t, s.noneOverdue(t), "overdue")
}

func TestANewTriggerIsJudgedAfterItsKeysStateWasLost(t *testing.T) {
	s := afterLostInstances(t, 1)
	s.askAndAnswerAtOnce("k", "asker")
	s.askAndAnswerAtOnce("k", "fresh")
	s.ack(s.homeNow(), ev("k", "ask", "asker", 3), ev("k", "answer", "asker", 4))
	s.wantVerdicts("k * inconclusive state_lost", "k answered inconclusive overdue", "k answered satisfied", "k answered satisfied")
}

func TestALostTriggerGetsNoNewDeadlineWhateverItsSourceAndHoweverOftenItIsLost(t *testing.T) {
	t.Parallel()
	for source, losses := range map[string]int{"worker-1#1": 1, "worker": 3} {
		t.Run(source, func(t *testing.T) {
			s := raceStage(t)
			s.putRules("entity: " + Entity + "\nrules: [{name: answered, when: ask, expect: answer, within: 70s}, {name: slow, when: open, expect: close, within: 1h}]\n")
			s.ack(s.home, ev("k", "ask", source, 1))
			for loss := range losses {
				if s.cast(); loss > 0 { // the header is first not open, and then has a later deadline
					typ := []string{"other", "open"}[loss-1]
					s.ack(s.home, ev("k", typ, typ, 1))
				}
				s.Run(time.Minute)
				destroy(s.home, s.backup)
				s.home.Start()
				s.backup.Start()
				s.Run(s.Pending + markWithin)
			}
			s.askAndAnswerAtOnce("k", source)
			s.askAndAnswerAtOnce("k", "fresh#1")
			s.wantVerdicts("k * inconclusive state_lost", "k answered inconclusive overdue", "k answered satisfied")
		})
	}
}

func TestALostTriggersDeadlineFollowsSeveralPuts(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		withins []string
		want    string
	}{
		"revived":        {[]string{"70s", "1h"}, "inconclusive overdue"},
		"as a shadow":    {[]string{"70s, mode: shadow", "70s"}, "inconclusive overdue"},
		"shadowed a bit": {[]string{"1h, mode: shadow", "1h"}, "satisfied"},
	} {
		t.Run(name, func(t *testing.T) {
			s := loseAnOpenTrigger(t, "{name: answered, when: ask, expect: answer, within: 1h}")
			s.Run(s.Pending + markWithin)
			for i, within := range c.withins {
				s.putForExistingKeys("{name: answered, when: ask, expect: answer, within: " + within + "}")
				s.ack(s.homeNow(), ev("k", "noise", "noisy", uint64(i+1)))
			}
			s.askAndAnswerAtOnce("k", "asker")
			s.wantVerdicts("k * inconclusive state_lost", "k answered "+c.want)
		})
	}
}

func TestALostTriggerGetsNoMoreTimeWhenItsRulesTrialEnds(t *testing.T) {
	t.Parallel()
	for _, within := range []string{"70s", "1h"} {
		t.Run(within, func(t *testing.T) {
			s := loseAnOpenTrigger(t, "{name: answered, mode: shadow, when: ask, expect: answer, within: "+within+"}")
			s.Run(s.Pending + markWithin)
			s.putForExistingKeys("{name: answered, when: ask, expect: answer, within: 70s}")
			s.askAndAnswerAtOnce("k", "asker")
			s.wantVerdicts("k * inconclusive state_lost", "k answered inconclusive overdue")
		})
	}
}

// All rules share one bound, which can't tell whose deadline it was.
func TestALostTriggerKeepsItsTimeAsOtherRulesChange(t *testing.T) {
	t.Parallel()
	const answered, other = "{name: answered, when: ask, expect: answer, within: 5m}", ", {name: other, when: open, expect: close, within: "
	for name, versions := range map[string][]string{
		"a longer one goes":       {other + "1h}", ""},
		"a shorter one comes":     {"", other + "5s}"},
		"a lengthening is undone": {other + "5m}", other + "2h}", other + "5m}"},
		"a long trial":            {"", other + "24h, mode: shadow}", ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := loseAnOpenTrigger(t, answered+versions[0])
			s.Run(s.Pending + markWithin)
			for i, others := range versions[1:] {
				s.putForExistingKeys(answered + others)
				s.ack(s.homeNow(), ev("k", "noise", "noisy", uint64(i+1)))
			}
			s.askAndAnswerAtOnce("k", "asker")
			known.Bug(t, s.noneOverdue(t), "overdue")
		})
	}
}
