package poll

import (
	"context"
	"time"

	"rove.example/rove/internal/sys/thread"
)

// A poller that had busyInputs or more in the last busyWindow is busy. One that is busy, or read loadedBytes then, is loaded.
// Inputs alone would miss a poller at its limit, whose iterations are few and long.
const (
	busyInputs  = 60
	loadedBytes = 64 << 10
	busyWindow  = 20 * time.Millisecond
)

// Loop is what Run does round the handlers.
type Loop struct {
	// Begin and End are optional. An error from End ends Run.
	Begin func()
	End   func(tick bool) error
	// Tick is how often End is called with tick set.
	Tick time.Duration
	// Dedicated says that the program has a processor (in GOMAXPROCS) to spare
	// for Run. It then keeps that while it waits, which saves the scheduler much work.
	Dedicated bool
	// Pace, if set, gives the least time from the start of a busy poller's iteration to the next.
	Pace func() time.Duration
	// Idle, if set, gives the longest time to wait for an input. It is asked after End.
	Idle func() time.Duration
}

// schedule is when the loop iterates. It belongs to the goroutine that has the loop.
type schedule struct {
	Loop
	began                        time.Time
	tickAt, windowAt, iteratedAt time.Duration
	dueAt                        time.Duration
	inputs, bytesRead            int
	busy, loaded                 bool
}

// Run iterates until ctx ends, and then closes all connections.
// Iterations never overlap, though two goroutines may share them: see StepOut.
func (p *Poller) Run(ctx context.Context, loop Loop) error {
	defer p.stop()
	defer context.AfterFunc(ctx, p.Wake)()
	p.schedule = schedule{Loop: loop, began: time.Now()}
	if loop.Dedicated {
		if gate, err := p.watch.newGate(); err == nil { // without one, nobody steps out
			return p.runInPair(ctx, gate)
		}
	}
	for ctx.Err() == nil {
		if err := p.iterate(); err != nil {
			return err
		}
	}
	return nil
}

func (p *Poller) untilDue() time.Duration { return min(p.tickAt, p.dueAt) - time.Since(p.began) }

func (p *Poller) iterate() error {
	if p.Dedicated {
		thread.Yield()
	}
	if p.busy && p.Pace != nil {
		if rest := p.iteratedAt + p.Pace() - time.Since(p.began); rest > 0 {
			nap(rest, p.Dedicated)
		}
	}
	ready := p.wait(p.untilDue())
	if p.Begin != nil {
		p.Begin()
	}
	p.iteratedAt = time.Since(p.began)
	p.dispatch(ready)

	p.inputs += len(ready)
	if p.iteratedAt >= p.windowAt {
		p.busy = p.inputs >= busyInputs
		p.loaded = p.busy || p.bytesRead >= loadedBytes
		p.inputs, p.bytesRead, p.windowAt = 0, 0, p.iteratedAt+busyWindow
	}
	tick := p.iteratedAt >= p.tickAt
	if tick {
		p.tickAt = p.iteratedAt + p.Tick
	}
	var err error
	if p.End != nil {
		err = p.End(tick)
	}
	p.dueAt = p.tickAt
	if p.Idle != nil {
		p.dueAt = time.Since(p.began) + min(p.Idle(), p.Tick)
	}
	return err
}

func (p *Poller) wait(limit time.Duration) []readiness {
	p.sleeping.Store(true)
	if p.woken.Load() {
		limit = 0
	}
	ready := p.watch.wait(milliseconds(limit), p.Dedicated)
	p.sleeping.Store(false)
	return ready
}

// milliseconds rounds up.
func milliseconds(d time.Duration) int {
	return int((max(d, 0) + time.Millisecond - 1) / time.Millisecond)
}
