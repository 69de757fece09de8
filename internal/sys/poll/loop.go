package poll

import (
	"context"
	"time"

	"rove.example/rove/internal/sys/thread"
)

// A poller that had busyInputs or more in the last busyWindow is busy.
const (
	busyInputs = 60
	busyWindow = 20 * time.Millisecond
)

// longestHold is the most milliseconds for which a wait keeps its processor at a time.
// After 10 the runtime would interrupt it, and wake another thread to look for work.
const longestHold = 9

// A poller that has worked for strainedShare percent of a window is strained, until that falls below easedShare.
// Its inputs queue anyway, so a short rest adds little to their wait, and fewer iterations leave more time for them.
const (
	strainedShare, easedShare = 70, 55
	strainedPace              = 200 * time.Microsecond
)

// A poller is behind after longGap without an iteration, for as long again, up to longestBehind.
const longGap, longestBehind = 100 * time.Millisecond, time.Second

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
	// Spare says that the program has a second processor to spare, and the machine a core, for a Guest.
	Spare bool
	// Pace, if set, gives the least time from the start of a busy poller's iteration to the next.
	// A strained poller then also keeps to strainedPace.
	Pace func() time.Duration
	// Rest, if set, is like Pace, but holds whether or not the poller is busy.
	Rest func() time.Duration
	// Idle, if set, gives the longest time to wait for an input. It is asked after End.
	Idle func() time.Duration
}

// schedule is when the loop iterates. It belongs to the goroutine that has the loop.
type schedule struct {
	Loop
	began                        time.Time
	tickAt, windowAt, iteratedAt time.Duration
	dueAt, behindUntil           time.Duration
	worked                       time.Duration // in this window
	inputs                       int
	busy, strained, parallel     bool
}

func (s *schedule) noteIteration(now time.Duration) {
	if gap := now - s.iteratedAt; gap >= longGap {
		s.behindUntil = max(s.behindUntil, now+min(gap, longestBehind))
	}
	s.iteratedAt = now
}

// isBehind reports whether input may have lain in the sockets for long.
func (s *schedule) isBehind(now time.Duration) bool {
	return now < s.behindUntil || now-s.iteratedAt >= longGap
}

func (s *schedule) endWindow(now time.Duration) {
	share := 100 * s.worked / (now - s.windowAt + busyWindow)
	s.busy, s.strained = s.inputs >= busyInputs, s.parallel || share >= strainedShare || s.strained && share >= easedShare
	s.inputs, s.worked, s.windowAt = 0, 0, now+busyWindow
}

// pace is the least time from the start of one iteration to the next.
func (s *schedule) pace() time.Duration {
	switch {
	case !s.busy || s.Pace == nil:
		return 0
	case s.strained:
		return max(s.Pace(), strainedPace)
	}
	return s.Pace()
}

func (s *schedule) rest() time.Duration {
	if s.Rest == nil {
		return 0
	}
	return s.Rest()
}

// Worked is how long all iterations so far have taken.
func (p *Poller) Worked() time.Duration { return time.Duration(p.workedInAll.Load()) }

// OnTick has f called in each tick, which costs no wake-up as a timer would. A guest without connections has none.
func (p *Poller) OnTick(f func()) { p.onTick.Store(&f) }

// SetParallel says whether the loop passes its work on to other threads. It then counts as strained, however little it does itself. Only an iteration calls it.
func (p *Poller) SetParallel(parallel bool) { p.parallel = parallel }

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
	if rest := p.iteratedAt + max(p.pace(), p.rest()) - time.Since(p.began); rest > 0 {
		nap(rest, p.Dedicated)
	}
	return p.handle(p.wait(p.untilDue()))
}

// handle is the work of an iteration.
func (p *Poller) handle(ready []readiness) error {
	if p.Begin != nil {
		p.Begin()
	}
	p.noteIteration(time.Since(p.began))
	p.dispatch(ready)

	p.inputs += len(ready)
	if p.iteratedAt >= p.windowAt {
		p.endWindow(p.iteratedAt)
	}
	tick := p.iteratedAt >= p.tickAt
	if tick {
		p.tickAt = p.iteratedAt + p.Tick
		p.acks.delayAgain(p.iteratedAt)
		if f := p.onTick.Load(); f != nil {
			(*f)()
		}
		for _, g := range p.guests {
			g.tick(p.iteratedAt)
		}
	}
	var err error
	if p.End != nil {
		err = p.End(tick)
	}
	now := time.Since(p.began)
	p.worked += now - p.iteratedAt
	p.workedInAll.Add(int64(now - p.iteratedAt))
	p.dueAt = p.tickAt
	if p.Idle != nil {
		p.dueAt = now + min(p.Idle(), p.Tick)
	}
	return err
}

func (p *Poller) wait(limit time.Duration) []readiness {
	p.sleeping.Store(true)
	if p.woken.Load() {
		limit = 0
	}
	var ready []readiness
	left := milliseconds(limit)
	for end := time.Since(p.began) + limit; p.Dedicated && left > longestHold && len(ready) == 0; left = milliseconds(end - time.Since(p.began)) {
		ready = p.watch.wait(longestHold, true)
		thread.Yield()
	}
	if len(ready) == 0 {
		ready = p.watch.wait(left, p.Dedicated)
	}
	p.sleeping.Store(false)
	return ready
}

// milliseconds rounds up.
func milliseconds(d time.Duration) int {
	return int((max(d, 0) + time.Millisecond - 1) / time.Millisecond)
}
