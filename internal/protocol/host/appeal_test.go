package host

import (
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
)

func TestABusierHostWaitsLongerForALeader(t *testing.T) {
	var l lateness
	for _, c := range []struct {
		rate        int
		least, most time.Duration
	}{
		{1000, minLate, minLate},
		{10_000, 19 * time.Millisecond, 21 * time.Millisecond},
		{100_000, maxBusyLate, maxBusyLate},
		{0, minLate, minLate},
	} {
		for range 3 * time.Second / limits.Tick {
			l.commits += c.rate / int(time.Second/limits.Tick)
			l.tick()
		}
		if got := l.limit(); got < c.least || got > c.most {
			t.Errorf("at %d commits a second, a leader is late after %v", c.rate, got)
		}
	}
}
