package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
)

// A reset may have taken a late event from a key that had ended, and nobody may ever ask about that key again.
func TestAResetMarksEndedMonitorsUnprompted(t *testing.T) {
	t.Parallel()
	for name, reset := range mildResets {
		t.Run(name, func(t *testing.T) {
			s := stageOfNine(t)
			s.ack(s.home, ev("ended", "end", "s", 1))
			reset(s)
			s.Run(markWithin)
			s.wantVerdicts("ended * inconclusive state_lost")
		})
	}
}

// The live key is the last that a walk meets, and the last in the order of the timers.
func TestTheMarksOfEndedMonitorsDelayNoOthers(t *testing.T) {
	t.Parallel()
	const thousands = 20
	s := newStage(t, 5, 1)
	for i := range thousands {
		s.ackAll(fmt.Sprint("ended", i, "-"), 1000, "end", 1)
	}
	s.ack(s.home, ev("live", "a", "s", 1))
	s.restoreInPlace()
	marks := func() (ended, live int) {
		all, err := s.ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		for _, v := range all {
			if v.Key == "live" {
				live++
			}
		}
		return len(all) - live, live
	}
	s.Run(limits.DeadlineGrace + time.Second)
	if ended, live := marks(); live != 1 {
		t.Errorf("the live monitor has no mark, and %d ended ones have", ended)
	}
	s.Run(markWithin)
	if ended, _ := marks(); ended != thousands*1000 {
		t.Errorf("%d ended monitors are marked", ended)
	}
}
