package sim

import (
	"testing"
	"time"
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
	s.ack(s.home, ev("known", "x", "s", 1))
	backup := s.backUpStopped()
	s.ack(s.home, askEvent, ev("known", "ask", "asker", 1))
	s.Run(3 * raceWithin)
	s.putBackDeclared(backup)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.askAndAnswerAtOnce("k", "asker")
	s.askAndAnswerAtOnce("known", "asker")
	s.askAndAnswerAtOnce("emitted", "client#1")
	s.JumpClocks(s.Retain)
	s.Run(5 * time.Second)
	s.askAndAnswerAtOnce("k", "later")
	s.wantVerdicts("k * inconclusive state_lost", "k answered inconclusive overdue", "k answered satisfied",
		"known * inconclusive state_lost", "known answered inconclusive overdue", "emitted * inconclusive state_lost", "emitted answered satisfied")
}
