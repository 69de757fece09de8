package pace

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"rove.example/rove/internal/base/disk"
)

const tick, step = 20 * time.Millisecond, 2 * time.Millisecond

// crew is goroutines that always have work.
type crew struct {
	*Budget
	worked atomic.Int64
}

func newCrew(t *testing.T, lanes, workers int, rest func(context.Context, *Work)) *crew {
	t.Helper()
	c := &crew{Budget: NewBudget(lanes)}
	var all sync.WaitGroup
	for range workers {
		all.Go(func() {
			for w := c.Begin(); t.Context().Err() == nil; rest(t.Context(), &w) {
				time.Sleep(step)
				c.worked.Add(int64(step))
			}
		})
	}
	t.Cleanup(all.Wait)
	return c
}

// processors returns how many the crew takes in a stretch of time.
func (c *crew) processors(strain disk.Strain, length time.Duration) float64 {
	before := c.worked.Load()
	for range length / tick {
		c.Adjust(strain)
		time.Sleep(tick)
	}
	return float64(c.worked.Load()-before) / float64(length)
}

func spare(ctx context.Context, w *Work) { w.Rest(ctx, Never) }

func wantAbout(t *testing.T, when string, got, want float64) {
	t.Helper()
	if got < 0.85*want || got > 1.15*want {
		t.Errorf("%s, the work took %.4f processors, not %.4f", when, got, want)
	}
}

func TestAnyAmountOfWorkKeepsToOneBudgetAndNeverStops(t *testing.T) {
	for range 10 {
		synctest.Test(t, func(t *testing.T) {
			lanes := 1 + rand.IntN(8)
			workers := lanes + rand.IntN(20)
			c := newCrew(t, lanes, workers, spare)
			wantAbout(t, "on an idle node", c.processors(disk.Idle, time.Second), float64(workers))
			c.processors(disk.Busy, 15*time.Second)
			wantAbout(t, "while events keep up", c.processors(disk.Busy, time.Second), mostShare*float64(lanes))
			c.processors(disk.Behind, time.Second)
			for range 3 { // it does not get impatient
				wantAbout(t, "while they are behind", c.processors(disk.Behind, 90*time.Second), leastShare*float64(lanes))
			}
			if after := c.processors(disk.Busy, time.Second); after > 8*leastShare*float64(lanes) {
				t.Errorf("the work made up for lost time, with %.4f processors", after)
			}
		})
	}
}

func TestWorkThatEventsCauseKeepsTheirPaceThoughTheyAreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrew(t, 1, 1, func(ctx context.Context, w *Work) { w.Rest(ctx, 5*step) })
		wantAbout(t, "with a step due in five", c.processors(disk.Behind, 10*time.Second), 0.2)
	})
}

func TestPromisedWorkKeepsItsPaceInAnyLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrew(t, 8, 1, func(ctx context.Context, w *Work) { w.RestTimes(ctx, 9) })
		wantAbout(t, "while events are behind", c.processors(disk.Behind, 10*time.Second), 0.1)
		wantAbout(t, "while they keep up", c.processors(disk.Busy, 10*time.Second), 0.1)
	})
}

func TestAFlowEvensOutLumpsAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f Flow
		for range 30 {
			f.Add(1000)
			time.Sleep(time.Second)
		}
		if took := f.TimeFor(1000); took < 800*time.Millisecond || took > 1200*time.Millisecond {
			t.Errorf("a second's worth takes %v", took)
		}
		if time.Sleep(time.Minute); f.TimeFor(1000) != Never || new(Flow).TimeFor(1) != Never {
			t.Error("more is expected of a flow that has ended, or never began")
		}
	})
}
