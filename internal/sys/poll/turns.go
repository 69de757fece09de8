package poll

import (
	"context"
	"time"

	"rove.example/rove/internal/sys/thread"
)

// A poller that had busyInputs or more in the last busyWindow is busy. One that is busy, or read ladenBytes then, is laden.
// Inputs alone would miss a poller at its limit, whose turns are few and long.
const (
	busyInputs = 60
	ladenBytes = 64 << 10
	busyWindow = 20 * time.Millisecond
)

// Turns is what Run does round the handlers.
type Turns struct {
	// Begin and End are optional. An error from End ends Run.
	Begin func()
	End   func(tick bool) error
	// Tick is how often End is called with tick set.
	Tick time.Duration
	// Dedicated says that the program has a processor (in GOMAXPROCS) to spare
	// for Run. It then keeps that while it waits, which saves the scheduler much work.
	Dedicated bool
	// Pace, if set, gives the least time from the start of a busy poller's turn to the next.
	Pace func() time.Duration
	// Idle, if set, gives the longest time to wait for an input. It is asked after End.
	Idle func() time.Duration
}

// schedule is when turns are taken. It belongs to the goroutine whose turn it is.
type schedule struct {
	Turns
	began                    time.Time
	tickAt, windowAt, turnAt time.Duration
	dueAt                    time.Duration
	inputs, bytesRead        int
	busy, laden              bool
}

// Run takes turns until ctx ends, and then closes all connections.
// Turns never overlap, though two goroutines may share them: see StepOut.
func (p *Poller) Run(ctx context.Context, turns Turns) error {
	defer p.stop()
	defer context.AfterFunc(ctx, p.Wake)()
	p.schedule = schedule{Turns: turns, began: time.Now()}
	if turns.Dedicated {
		if door, err := p.watch.newDoor(); err == nil { // without one, nobody steps out
			return p.runInPair(ctx, door)
		}
	}
	for ctx.Err() == nil {
		if err := p.turn(); err != nil {
			return err
		}
	}
	return nil
}

func (p *Poller) untilDue() time.Duration { return min(p.tickAt, p.dueAt) - time.Since(p.began) }

func (p *Poller) turn() error {
	if p.Dedicated {
		thread.Yield()
	}
	if p.busy && p.Pace != nil {
		if rest := p.turnAt + p.Pace() - time.Since(p.began); rest > 0 {
			nap(rest, p.Dedicated)
		}
	}
	ready := p.wait(p.untilDue())
	if p.Begin != nil {
		p.Begin()
	}
	p.turnAt = time.Since(p.began)
	p.dispatch(ready)

	p.inputs += len(ready)
	if p.turnAt >= p.windowAt {
		p.busy = p.inputs >= busyInputs
		p.laden = p.busy || p.bytesRead >= ladenBytes
		p.inputs, p.bytesRead, p.windowAt = 0, 0, p.turnAt+busyWindow
	}
	tick := p.turnAt >= p.tickAt
	if tick {
		p.tickAt = p.turnAt + p.Tick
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
