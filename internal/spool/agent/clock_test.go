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

// The pump runs only between its program's blocks, and then answers the rolls that have come.
func TestABusyProgramsRingIsReadWithANarrowSpan(t *testing.T) {
	t.Parallel()
	const way = 2 * time.Millisecond
	for block := 100 * time.Millisecond; block <= 4*time.Second; block += 130 * time.Millisecond {
		var c pumpClock
		c.heard(time.Hour)
		now := time.Hour + block
		turn := now + block
		if !c.note(now, now) {
			t.Fatalf("no probe follows a block of %v", block)
		}
		var rolls []time.Duration
		for gap, again := c.goesOn(now); again && now < turn-way; gap, again = c.goesOn(now) {
			if clock, waits := c.read(now); !waits {
				t.Fatalf("with blocks of %v, the ring is read with a span of %v", block, clock.Span)
			}
			rolls, now = append(rolls, now), now+gap
		}
		for _, sent := range rolls {
			c.heard(sent)
			c.note(turn, turn)
		}
		if clock, waits := c.read(turn); waits || clock.Span > looseSpan {
			t.Fatalf("with blocks of %v, the span is %v after a probe", block, clock.Span)
		}
	}
}

func TestAProbeOfASilentPumpEnds(t *testing.T) {
	t.Parallel()
	var c pumpClock
	c.heard(time.Hour)
	c.note(0, 2*time.Hour)
	_, waits := c.read(2*time.Hour + mostHold)
	if _, again := c.goesOn(2*time.Hour + probePatience); waits || again {
		t.Errorf("it holds up the ring: %v, and it goes on: %v", waits, again)
	}
}
