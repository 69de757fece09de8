package control_test

import (
	"testing"
	"time"
)

func TestAnUpgradeKeepsAMarkingOnlyIfItsReleaseHadNotEndedIt(t *testing.T) {
	t.Parallel()
	for retainIdle, marks := range map[time.Duration]bool{3 * time.Second: false, time.Hour: true} {
		w := ruled(t, 1, 3)
		resetAt := w.nodes[0].Now(w.nodes[0].time())
		w.run(10 * time.Second)
		for _, m := range w.nodes {
			m.SaveAsResetInFormat2(resetAt, retainIdle)
			m.paused = true
		}
		w.run(time.Second)
		kill(w.nodes...)
		start(w.nodes...)
		w.settle()
		if got := w.nodes[0].View().Marking(); got > 0 != marks {
			t.Errorf("with a retention of %v, %d shards mark new keys", retainIdle, got)
		}
	}
}
