package agent

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Each direction is slow at random, either end pauses, and the clocks drift.
func TestAPumpsClockAlwaysLiesWithinItsSpan(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		wait := func() time.Duration { return time.Duration(random.Int64N(int64(time.Microsecond) << random.IntN(24))) }
		lead, drift, now := time.Duration(random.Int64N(int64(time.Hour))), 2*random.Float64()-1, 2*time.Hour
		stamp := func() time.Duration { return now - lead + time.Duration(drift*float64(now)/driftShare/2) }
		var c pumpClock
		c.heard(now)
		for step := range 100 {
			if step > 0 && random.IntN(5) == 0 {
				c.heard(now)
			}
			now += wait()
			stamped := stamp()
			now += wait()
			c.note(stamped, now)
			now += wait()
			if clock, _ := c.read(now); stamp() < clock.Now-time.Millisecond*5 || stamp() > clock.Now+clock.Span+time.Millisecond*5 {
				t.Fatalf("seed %d, step %d: the clock shows %v, and is taken for %+v", seed, step, stamp(), clock)
			}
		}
		c.heard(now)
		now += time.Millisecond
		c.note(stamp(), now+time.Millisecond)
		if clock, waits := c.read(now + time.Millisecond); clock.Span > 3*time.Millisecond || waits {
			t.Fatalf("seed %d: after a quick answer the span is %v", seed, clock.Span)
		}
	}
}
