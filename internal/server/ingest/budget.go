package ingest

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// BudgetBytes bounds the memory of events that were read and not yet answered.
	BudgetBytes = 24 << 20
	// LightBytes is the most that a sender may hold and still count as light.
	// Light senders queue apart, and the budget past HeavyBytes is kept for them.
	LightBytes = 128 << 10
	// HeavyBytes is the most that heavy senders may fill.
	HeavyBytes = BudgetBytes / 4 * 3
	// Heavy senders together may have windowBytes unanswered from each SliceTime, which
	// keeps the core's queue short for everyone. Older bytes don't count: they
	// wait for a stalled shard, and must not hold up other keys.
	windowBytes = 4 << 20
	// SliceTime is how long bytes count against that window.
	SliceTime = 100 * time.Millisecond
	// eventOverhead is about what an unanswered event takes beside its bytes.
	eventOverhead = 192
)

// budget decides when a body or a frame may be taken in. It needs room in memory, and a turn at the core,
// which gives turns as fast as the cluster works. Each queue is first come, first served.
type budget struct {
	mu           sync.Mutex
	used         int
	light, heavy lane
	allowance    int // of each lane's unstarted events
	favours      int // the sum over the claims that wait

	sliceStart time.Time
	inWindow   int         // the heavy bytes of this slice that are still held
	nextSlice  *time.Timer // runs while the window holds a claim back
}

// lane is for senders of one weight.
type lane struct {
	forRoom, forTurn []*claim
	unstarted        int // events that have their turn, and that the core has not set off yet
}

// share is what one body or frame holds of the budget.
type share struct {
	bytes      int
	inWindow   int
	sliceStart time.Time

	unstarted int
	lane      *lane // which counts those
}

// claim is a wish either for more bytes in a share, or for a turn for its events.
type claim struct {
	share         *share
	lane          *lane
	bytes, events int
	favour        int // how many portions its sender gets beyond one
	// granted is called, with the budget locked, if the wish is granted later.
	granted func()
}

func (c *claim) queue() *[]*claim {
	if c.events > 0 {
		return &c.lane.forTurn
	}
	return &c.lane.forRoom
}

func newBudget() *budget {
	b := &budget{allowance: FirstAllowance}
	b.nextSlice = time.AfterFunc(time.Hour, func() { b.release(&share{}) })
	return b
}

// laneFor returns the lane of a sender that would hold so many bytes.
func (b *budget) laneFor(bytes int) *lane {
	if bytes > LightBytes {
		return &b.heavy
	}
	return &b.light
}

// ask grants the claim now, or else queues it and returns it.
func (b *budget) ask(c claim) (queued *claim) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.takeAtOnce(&c) {
		return nil
	}
	queued = new(c)
	*c.queue(), b.favours = append(*c.queue(), queued), b.favours+c.favour
	return queued
}

func (b *budget) takeAtOnce(c *claim) bool { return len(*c.queue()) == 0 && b.take(c) }

// withdraw reports whether the claim was still waiting.
func (b *budget) withdraw(c *claim) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	queue := c.queue()
	i := slices.Index(*queue, c)
	if i >= 0 {
		b.favours -= c.favour
		*queue = b.grant(slices.Delete(*queue, i, i+1))
	}
	return i >= 0
}

// acquire waits until the claim is granted, unless patience or ctx runs out first.
func (b *budget) acquire(ctx context.Context, c claim, patience time.Duration) bool {
	b.mu.Lock()
	taken := b.takeAtOnce(&c)
	b.mu.Unlock()
	if taken || patience <= 0 {
		return taken
	}
	wake := make(chan struct{})
	c.granted = func() { close(wake) }
	queued := b.ask(c)
	if queued == nil {
		return true
	}
	select {
	case <-wake:
		return true
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return !b.withdraw(queued)
}

func (b *budget) take(c *claim) bool {
	if c.events > 0 {
		return b.takeTurn(c)
	}
	return b.takeRoom(c)
}

func (b *budget) takeRoom(c *claim) bool {
	heavy := c.lane == &b.heavy
	if b.used+c.bytes > BudgetBytes || heavy && b.used+c.bytes > HeavyBytes {
		return false
	}
	if s := c.share; heavy {
		if age := time.Since(b.sliceStart); age >= SliceTime {
			b.sliceStart, b.inWindow = time.Now(), 0
		} else if b.inWindow >= windowBytes {
			b.nextSlice.Reset(SliceTime - age)
			return false
		}
		if !s.sliceStart.Equal(b.sliceStart) {
			s.sliceStart, s.inWindow = b.sliceStart, 0
		}
		b.inWindow += c.bytes
		s.inWindow += c.bytes
	}
	b.used += c.bytes
	c.share.bytes += c.bytes
	return true
}

// charge adds bytes that are already in use, even past the limit.
func (b *budget) charge(s *share, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used += bytes
	s.bytes += bytes
}

// release empties a share, and lets in whoever now fits.
func (b *budget) release(s *share) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= s.bytes
	if s.sliceStart.Equal(b.sliceStart) {
		b.inWindow -= s.inWindow
	}
	b.endTurn(s)
	*s = share{}
	b.light.forRoom, b.heavy.forRoom = b.grant(b.light.forRoom), b.grant(b.heavy.forRoom)
}

func (b *budget) grant(queue []*claim) []*claim {
	for ; len(queue) > 0 && b.take(queue[0]); queue = queue[1:] {
		b.favours -= queue[0].favour
		queue[0].granted()
	}
	return queue
}
