package sim

import "testing"

// A reset may have taken a late event from a key that had ended, and nobody may ever ask about that key again.
func TestAResetMarksEndedMonitorsUnprompted(t *testing.T) {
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
