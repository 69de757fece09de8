package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

func (s *stage) askAndAnswerAtOnce(key, source string) {
	s.t.Helper()
	s.ack(s.homeNow(), ev(key, "ask", source, 1), ev(key, "answer", source, 2))
}

func TestATriggerThatIsRepeatedAfterItsStateWasLostGetsNoNewDeadline(t *testing.T) {
	for within, want := range map[string]string{"70s": "inconclusive overdue", "5m": "satisfied"} {
		t.Run(within, func(t *testing.T) {
			s := raceStage(t)
			s.putRules("entity: " + Entity + "\nrules: [{name: answered, when: ask, expect: answer, within: " + within + "}]\n")
			s.ack(s.home, askEvent)
			s.Run(time.Minute)
			destroy(s.home, s.backup)
			s.home.Start()
			s.backup.Start()
			s.Run(s.Pending + markWithin)
			s.askAndAnswerAtOnce("k", "asker")
			s.wantVerdicts("k * inconclusive state_lost", "k answered "+want)
		})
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
	all, err := s.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var broken error
	if slices.ContainsFunc(all, func(v verdict.Verdict) bool { return v.Outcome == verdict.Satisfied }) {
		broken = errors.New("the late answer has passed")
	}
	known.Bug(t, broken, "late answer has passed")
}
