package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/verify/known"
)

// Its sender never stops trying.
func TestATimelyAnswerCountsAtANodeThatHasLongBeenCutOff(t *testing.T) {
	s := raceStage(t)
	n := s.followingSpare()
	n.Cut(true, true)
	s.Run(limits.RefusedLease + time.Second)
	s.ack(s.home, askEvent)
	acked := s.insist([]*Node{n}, answerEvent)
	s.Run(raceWithin + time.Second)
	n.Cut(false, false)
	s.await(time.Minute, "the answer is acknowledged", acked)
	known.Bug(t, s.noneOverdue(t), "overdue")
}

// Two events are refused just before the deadline. That of its key never comes again, and the other does as its lease ends.
func TestASenderThatComesBackProlongsNoOtherKeysWait(t *testing.T) {
	s := raceStage(t)
	reader, other, due := s.follow(s.home), ev("other", "x", "s", 1), s.Now+raceWithin
	s.ack(s.home, askEvent)
	s.Run(raceWithin - 100*ms)
	s.home.Refuse(0, other, causeEvent)
	s.Run(limits.RefusedLease - 300*ms)
	s.ack(s.home, other)
	s.await(limits.RefusedLease+2*time.Second, "the deadline fires", func() bool { return len(reader.Verdicts) > 0 })
	if late := s.Now - due; late > promisedLateness {
		t.Errorf("the timeout is late by %v", late)
	}
}

func TestATimelyAnswerCountsAmongManyKeysThatFullDisksRefuse(t *testing.T) {
	refuse := func(t *testing.T, others int) error {
		t.Helper()
		s := raceStage(t)
		s.ack(s.home, askEvent)
		s.fillAllDisks()
		for i := range others {
			s.insist([]*Node{s.home}, ev(fmt.Sprint(i), "x", "s", 1))
		}
		s.Run(500 * ms)
		acked := s.insist([]*Node{s.home}, answerEvent)
		s.Run(20 * time.Second)
		s.fillDisks(func(*Node) uint64 { return 1 << 40 })
		s.await(time.Minute, "the answer is acknowledged", acked)
		return s.noneOverdue(t)
	}
	t.Run("few", func(t *testing.T) {
		if err := refuse(t, 10); err != nil {
			t.Error(err)
		}
	})
	t.Run("many", func(t *testing.T) { known.Bug(t, refuse(t, 300), "overdue") })
}
