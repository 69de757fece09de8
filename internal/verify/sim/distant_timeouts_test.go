package sim

import (
	"testing"
	"time"
)

// The pending timeout runs from the acknowledgement, which between distant nodes comes well after the fold.
func TestAPendingTimeoutBetweenDistantNodesIsNotEarly(t *testing.T) {
	for _, delay := range []time.Duration{10 * ms, 50 * ms, 90 * ms, 150 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 1)
			reader := s.follow(s.home)
			s.Net.Delay = delay
			for seq := range uint64(40) {
				s.ack(s.spares[0], ev("busy", "a", "s", seq+1))
			}
			s.ack(s.spares[0], ev("k", "c", "s", 2))
			acknowledged := s.Now
			s.await(2*s.Pending, "the trigger is given up", func() bool { return len(reader.Verdicts) > 0 })
			if waited := s.Now - acknowledged; waited < s.Pending || waited > s.Pending+2*time.Second {
				t.Errorf("the verdict came after %v, and the timeout is %v", waited, s.Pending)
			}
		})
	}
}
