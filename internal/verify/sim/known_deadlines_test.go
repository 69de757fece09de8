package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/core"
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

func TestASenderThatIsRefusedAgainProlongsNoOtherKeysWait(t *testing.T) {
	known.Bug(t, timeoutBesideAReturn(t, func(s *stage, e event.Event) {
		s.home.Do(func(c *core.Core) { c.NoteWaiting([]event.Event{e}, 0) })
	}), "timeout is late")
}
