package poll

import (
	"context"
	"sync"
	"time"

	"rove.example/rove/internal/sys/thread"
)

// idleTicks is how often a goroutine that stands by looks up unasked. A task that hangs while nothing
// at all arrives delays one tick by at most that long.
const idleTicks = 3

// pair is two goroutines, of which at most one iterates, and at most one is out on a task.
// Any other stands by at the gate. That is open while nobody iterates, so the next input wakes it.
type pair struct {
	gate  *gate
	ended chan error

	mu                sync.Mutex
	vacant, out, over bool
	present           int // the last to leave closes the gate
}

// MayStepOut reports whether this iteration may call StepOut. A strained poller stays on its thread, whose cache it needs.
func (p *Poller) MayStepOut() bool { return p.pair != nil && !p.strained }

// StepOut has the goroutine of this iteration do a task afterwards, so that no thread is woken for it, or by it.
// The task may block for good, since a second goroutine takes the loop meanwhile. An iteration follows it.
// While one is under way the next waits, and a later one takes the place of that. Only an iteration calls it.
func (p *Poller) StepOut(task func()) { p.task = task }

// runInPair does not wait for a task that is under way.
func (p *Poller) runInPair(ctx context.Context, gate *gate) error {
	p.pair = &pair{gate: gate, ended: make(chan error, 1), present: 2}
	idle := idleTicks * p.Tick
	go p.partner(ctx, true, idle)
	go p.partner(ctx, false, idle)
	return <-p.pair.ended
}

func (p *Poller) partner(ctx context.Context, inCharge bool, idle time.Duration) {
	defer p.pair.leave()
	for timeout := idle; inCharge || p.standBy(timeout, idle); {
		if err := p.iterate(); err != nil || ctx.Err() != nil {
			p.pair.end(err)
			return
		}
		timeout = p.untilDue()
		var task func()
		task, inCharge = p.afterIteration()
		if task != nil {
			thread.Yield() // or the runtime may take it for one long run, and its processor away
			task()
			inCharge, timeout = p.comeBack(), idle
		}
	}
}

// afterIteration gives the loop up for a task, or so that the partner can go straight on when it is back from one.
func (p *Poller) afterIteration() (task func(), inCharge bool) {
	pair := p.pair
	pair.mu.Lock()
	defer pair.mu.Unlock()
	switch {
	case !pair.out && p.task != nil:
		task, p.task, pair.out = p.task, nil, true
	case !pair.out || p.strained:
		return nil, true
	}
	pair.vacant = true
	pair.gate.set(true)
	p.sleeping.Store(true)
	if p.woken.Load() {
		p.Wake()
	}
	return task, false
}

// comeBack reports whether the loop was free to take after a task.
func (p *Poller) comeBack() bool {
	p.pair.mu.Lock()
	defer p.pair.mu.Unlock()
	p.pair.out = false
	inCharge := p.takeCharge()
	p.Wake()
	return inCharge
}

// standBy returns true once this goroutine has taken the loop over, and false once it has ended.
func (p *Poller) standBy(timeout, idle time.Duration) bool {
	for ; ; timeout = idle {
		p.pair.gate.wait(milliseconds(timeout))
		p.pair.mu.Lock()
		inCharge, over := p.takeCharge(), p.pair.over
		p.pair.mu.Unlock()
		if inCharge || over {
			return inCharge
		}
	}
}

// takeCharge is called under the pair's lock.
func (p *Poller) takeCharge() bool {
	if !p.pair.vacant {
		return false
	}
	p.pair.vacant = false
	p.pair.gate.set(false)
	p.sleeping.Store(false)
	return true
}

func (p *pair) end(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.over = true
	p.ended <- err
}

func (p *pair) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.present--
	if p.present == 0 {
		p.gate.close()
	}
}
