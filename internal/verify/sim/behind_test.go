package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
)

// trickle has an event wait for its cause, while a sender that is behind delivers one event a second for other keys.
// That sender delivers the cause in its turn, if it has it. The result is how long the key has no verdict, up to ten timeouts.
func trickle(t *testing.T, pending, behind time.Duration, hasCause bool) (s *stage, waited time.Duration) {
	t.Helper()
	timeouts := Timeouts
	timeouts.Pending = pending
	s = racing(stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts})))
	reader, began := s.follow(s.home), s.Now
	s.ack(s.home, effectEvent)
	for i := 0; s.Now-began < limits.BacklogTimeouts*pending && len(reader.Verdicts) == 0; i++ {
		e := ev(fmt.Sprint(i), "x", "s", 1)
		if hasCause && s.Now-began >= behind {
			e, hasCause = causeEvent, false
		}
		e.Age = behind
		s.ack(s.witness, e)
		s.RunUntil(time.Second, func() bool { return len(reader.Verdicts) > 0 })
	}
	return s, s.Now - began
}

func TestATimeoutWaitsOnlyUntilASenderThatIsBehindHasPassedItsEvent(t *testing.T) {
	t.Parallel()
	const behind = 10 * time.Second
	for pending, most := range map[time.Duration]time.Duration{
		30 * time.Second: 30 * time.Second,
		3 * time.Second:  behind + limits.RefusedLease + limits.BacklogNotice,
	} {
		s, waited := trickle(t, pending, behind, false)
		if waited > most+promisedLateness {
			t.Errorf("a timeout of %v fired after %v", pending, waited)
		}
		s.wantVerdicts("k * inconclusive missing_event")
	}
}

func TestACauseIsAwaitedFromASenderThatIsBehindBySeveralTimeouts(t *testing.T) {
	t.Parallel()
	s, _ := trickle(t, 3*time.Second, 20*time.Second, true)
	s.wantVerdicts()
}
