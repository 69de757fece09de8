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

// A timeout that is late lets a late answer pass, so the slack must not outlast its cause.
func TestATimeoutIsPromptLongAfterAHiccup(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	reader := s.follow(s.home)
	for seq := range uint64(300) {
		if seq == 290 {
			for _, n := range []*Node{s.backup, s.witness} {
				n.Pause(true)
				s.After(400*ms, func() { n.Pause(false) })
			}
		}
		s.ack(s.home, ev("busy", "a", "s", seq+1))
	}
	s.ack(s.home, ev("k", "c", "s", 2))
	acknowledged := s.Now
	for seq := uint64(1); s.Now < acknowledged+s.Pending-time.Second; seq++ {
		s.ack(s.home, ev("quiet", "a", "s", seq))
		s.Run(time.Second)
	}
	s.await(2*s.Pending, "the trigger is given up", func() bool { return len(reader.Verdicts) > 0 })
	if late := s.Now - acknowledged - s.Pending; late > 300*ms {
		t.Errorf("the verdict came %v late", late)
	}
}
