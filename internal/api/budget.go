package api

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// budgetBytes bounds the memory of events that were read and not yet answered.
	budgetBytes = 24 << 20
	// lightBytes is the most that a sender may hold and still count as light.
	// Light senders queue apart, and the budget past heavyBytes is kept for them.
	lightBytes = 128 << 10
	heavyBytes = budgetBytes / 4 * 3
	// Heavy senders together may have windowBytes unanswered from each sliceTime, which
	// keeps the core's queue short for everyone. Older bytes don't count: they
	// wait for a stalled shard, and must not hold up other keys.
	windowBytes = 4 << 20
	sliceTime   = 100 * time.Millisecond
	// eventOverhead is about what an unanswered event takes beside its bytes.
	eventOverhead = 192
	// bodyTimeout bounds how long a slow sender can hold a share of the budget.
	bodyTimeout = 10 * time.Second
)

// budget decides when a body or a frame may be taken in. Each of its two lanes is first come, first served.
type budget struct {
	mu           sync.Mutex
	used         int
	light, heavy []*claim

	sliceStart time.Time
	inWindow   int         // the heavy bytes of this slice that are still held
	nextSlice  *time.Timer // runs while the window holds a claim back
}

// share is what one body or frame holds of the budget.
type share struct {
	bytes      int
	inWindow   int
	sliceStart time.Time
}

// claim is a wish for more bytes in a share.
type claim struct {
	share *share
	bytes int
	heavy bool
	// granted is called, with the budget locked, if the bytes come later.
	granted func()
}

func newBudget() *budget {
	b := &budget{}
	b.nextSlice = time.AfterFunc(time.Hour, func() { b.release(&share{}) })
	return b
}

// newClaim is for a sender that already holds some bytes.
func newClaim(s *share, bytes, held int, granted func()) claim {
	return claim{share: s, bytes: bytes, heavy: bytes+held > lightBytes, granted: granted}
}

func (b *budget) lane(c *claim) *[]*claim {
	if c.heavy {
		return &b.heavy
	}
	return &b.light
}

// ask takes the bytes now, or else queues the claim and returns it.
func (b *budget) ask(c claim) (queued *claim) {
	b.mu.Lock()
	defer b.mu.Unlock()
	lane := b.lane(&c)
	if len(*lane) == 0 && b.take(&c) {
		return nil
	}
	queued = new(c)
	*lane = append(*lane, queued)
	return queued
}

// withdraw reports whether the claim was still waiting.
func (b *budget) withdraw(c *claim) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	lane := b.lane(c)
	i := slices.Index(*lane, c)
	if i >= 0 {
		*lane = b.grant(slices.Delete(*lane, i, i+1))
	}
	return i >= 0
}

// acquire waits until it can add bytes to a sender's only share, unless patience or ctx runs out first.
func (b *budget) acquire(ctx context.Context, s *share, bytes int, patience time.Duration) bool {
	wake := make(chan struct{})
	queued := b.ask(newClaim(s, bytes, s.bytes, func() { close(wake) }))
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
	if b.used+c.bytes > budgetBytes || c.heavy && b.used+c.bytes > heavyBytes {
		return false
	}
	if s := c.share; c.heavy {
		if age := time.Since(b.sliceStart); age >= sliceTime {
			b.sliceStart, b.inWindow = time.Now(), 0
		} else if b.inWindow >= windowBytes {
			b.nextSlice.Reset(sliceTime - age)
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
	if b.used -= s.bytes; s.sliceStart.Equal(b.sliceStart) {
		b.inWindow -= s.inWindow
	}
	*s = share{}
	b.light, b.heavy = b.grant(b.light), b.grant(b.heavy)
}

func (b *budget) grant(lane []*claim) []*claim {
	for ; len(lane) > 0 && b.take(lane[0]); lane = lane[1:] {
		lane[0].granted()
	}
	return lane
}

func (b *budget) inUse() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}
