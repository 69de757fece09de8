package node

import (
	"testing"
	"time"
)

func TestEventsAreRefusedAfterAPauseOfHalfTheRetention(t *testing.T) {
	var w waking
	now := time.Now()
	for _, step := range []struct {
		gap         time.Duration
		woke, stale bool
	}{{0, false, false}, {4 * time.Minute, false, false}, {5 * time.Minute, true, true}, {staleFor - 1, false, true}, {1, false, false}} {
		now = now.Add(step.gap)
		if woke := w.woke(now, 10*time.Minute); woke != step.woke || w.stale() != step.stale {
			t.Errorf("after %v more, woke is %t and stale %t", step.gap, woke, w.stale())
		}
	}
}
