package ingest

import (
	"cmp"
	"container/heap"
	"context"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/base/limits"
)

const (
	// BudgetBytes bounds the memory of events that were read and not yet answered.
	BudgetBytes = limits.IngestBytes
	// LightBytes is the most that a sender may hold and still count as light.
	// Light senders queue apart, and the budget past HeavyBytes is kept for them.
	LightBytes = 128 << 10
	// HeavyBytes is the most that heavy senders may fill.
	HeavyBytes = BudgetBytes / 4 * 3
	// eventOverhead is about what an unanswered event takes beside its bytes.
	eventOverhead = 192
)

// budget shares out an amount, first come, first served. A node has one of bytes, and one of the events in bodies.
type budget struct {
	// limit and heavyLimit bound what light and heavy claims may bring used to.
	limit, heavyLimit int
	// overdraws says that a claim of any size is granted while used is below its limit.
	overdraws bool

	mu   sync.Mutex
	used int
	// usedLightly is the part that light claims took. They have the room past heavyLimit, whatever others were charged.
	usedLightly  int
	light, heavy line
	asked        uint64    // claims that had to wait
	movedAt      time.Time // when a heavy one of those was last granted
}

// share is what one body or frame holds of the budget.
type share struct {
	amount int
	light  int       // the part that light claims took
	since  time.Time // its claims go ahead of those with later times; a stream's is zero
}

// claim asks for more in a share.
type claim struct {
	share  *share
	amount int
	heavy  bool
	// granted is called, with the budget locked, if the claim is granted later.
	granted func()

	number   uint64 // among those that had to wait
	position int    // in its line, or -1 once it has left that
}

// line is a heap of claims, with the next on top.
type line []*claim

func (l line) Len() int { return len(l) }

func (l line) Less(i, j int) bool {
	return cmp.Or(l[i].share.since.Compare(l[j].share.since), cmp.Compare(l[i].number, l[j].number)) < 0
}

func (l line) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].position, l[j].position = i, j
}

func (l *line) Push(x any) {
	c := x.(*claim)
	c.position, *l = len(*l), append(*l, c)
}

func (l *line) Pop() any {
	last := len(*l) - 1
	(*l)[last].position = -1
	*l = slices.Delete(*l, last, last+1)
	return nil
}

func (b *budget) queueOf(c *claim) *line {
	if c.heavy {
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
	b.asked++
	c.number = b.asked
	queued = new(c)
	heap.Push(b.queueOf(queued), queued)
	return queued
}

func (b *budget) takeAtOnce(c *claim) bool { return len(*b.queueOf(c)) == 0 && b.take(c) }

// withdraw reports whether the claim was still waiting.
func (b *budget) withdraw(c *claim) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	waited := c.position >= 0
	if waited {
		heap.Remove(b.queueOf(c), c.position)
		b.grant(b.queueOf(c))
	}
	return waited
}

// acquire waits until the claim is granted, unless the timeout or ctx runs out first.
func (b *budget) acquire(ctx context.Context, c claim, timeout time.Duration) bool {
	b.mu.Lock()
	taken := b.takeAtOnce(&c)
	b.mu.Unlock()
	if taken || timeout <= 0 {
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
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return !b.withdraw(queued)
}

func (b *budget) take(c *claim) bool {
	limit, needed := b.limit, c.amount
	if c.heavy {
		limit = b.heavyLimit
	}
	if b.overdraws {
		needed = 1
	}
	if b.used+needed > limit && (c.heavy || b.usedLightly+needed > b.limit-b.heavyLimit) {
		return false
	}
	if !c.heavy {
		b.usedLightly += c.amount
		c.share.light += c.amount
	}
	b.used += c.amount
	c.share.amount += c.amount
	return true
}

// charge adds what is already in use, even past the limit.
func (b *budget) charge(s *share, amount int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used += amount
	s.amount += amount
}

// release empties a share, and lets in whoever now fits.
func (b *budget) release(s *share) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used, b.usedLightly = b.used-s.amount, b.usedLightly-s.light
	*s = share{}
	b.grant(&b.light)
	b.grant(&b.heavy)
}

// setLimits takes effect at the next release.
func (b *budget) setLimits(limit, heavyLimit int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limit, b.heavyLimit = limit, heavyLimit
}

func (b *budget) grant(l *line) {
	for len(*l) > 0 && b.take((*l)[0]) {
		c := (*l)[0]
		if heap.Pop(l); c.heavy {
			b.movedAt = time.Now()
		}
		c.granted()
	}
}
