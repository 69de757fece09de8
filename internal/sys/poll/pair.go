package poll

import (
	"context"
	"sync"
	"time"
)

// idleTicks is how often a goroutine that stands by looks up unasked. A chore that hangs while nothing
// at all arrives delays one tick by at most that long.
const idleTicks = 3

// pair is two goroutines, of which at most one takes turns, and at most one is out on a chore.
// Any other stands by at the door. That is open while nobody takes turns, so the next input wakes it.
type pair struct {
	door  *door
	ended chan error

	mu                sync.Mutex
	vacant, out, over bool
	present           int // the last to leave closes the door
}

// MayStepOut reports whether this turn may call StepOut. A laden poller stays on its thread, whose cache it needs.
func (p *Poller) MayStepOut() bool { return p.pair != nil && !p.laden }

// StepOut has the goroutine of this turn do a chore afterwards, so that no thread is woken for it, or by it.
// The chore may block for good, since a second goroutine takes the turns meanwhile. A turn follows it.
// While one is under way the next waits, and a later one takes the place of that. Only a turn calls it.
func (p *Poller) StepOut(chore func()) { p.chore = chore }

// runInPair does not wait for a chore that is under way.
func (p *Poller) runInPair(ctx context.Context, door *door) error {
	p.pair = &pair{door: door, ended: make(chan error, 1), present: 2}
	idle := idleTicks * p.Tick
	go p.partner(ctx, true, idle)
	go p.partner(ctx, false, idle)
	return <-p.pair.ended
}

func (p *Poller) partner(ctx context.Context, inCharge bool, idle time.Duration) {
	defer p.pair.leave()
	for patience := idle; inCharge || p.standBy(patience, idle); {
		if err := p.turn(); err != nil || ctx.Err() != nil {
			p.pair.end(err)
			return
		}
		patience = p.untilDue()
		var chore func()
		chore, inCharge = p.afterTurn()
		if chore != nil {
			chore()
			inCharge, patience = p.comeBack(), idle
		}
	}
}

// afterTurn gives the turns up for a chore, or so that the partner can go straight on when it is back from one.
func (p *Poller) afterTurn() (chore func(), inCharge bool) {
	pair := p.pair
	pair.mu.Lock()
	defer pair.mu.Unlock()
	switch {
	case !pair.out && p.chore != nil:
		chore, p.chore, pair.out = p.chore, nil, true
	case !pair.out || p.laden:
		return nil, true
	}
	pair.vacant = true
	pair.door.set(true)
	p.sleeping.Store(true)
	if p.woken.Load() {
		p.Wake()
	}
	return chore, false
}

// comeBack reports whether the turns were free to take after a chore.
func (p *Poller) comeBack() bool {
	p.pair.mu.Lock()
	defer p.pair.mu.Unlock()
	p.pair.out = false
	inCharge := p.takeCharge()
	p.Wake()
	return inCharge
}

// standBy returns true once this goroutine has taken the turns over, and false once they have ended.
func (p *Poller) standBy(patience, idle time.Duration) bool {
	for ; ; patience = idle {
		p.pair.door.wait(milliseconds(patience))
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
	p.pair.door.set(false)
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
		p.door.close()
	}
}
