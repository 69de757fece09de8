package api

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/event"
)

const (
	// budgetBytes bounds the memory of events that were read and not yet answered.
	budgetBytes = 24 << 20
	// lightBytes is the most that a sender may hold and still count as light.
	// A quarter of the budget is kept for light senders, and they queue apart.
	lightBytes = 128 << 10
	// eventOverhead is about what an unanswered event takes beside its bytes.
	eventOverhead = 192
	// bodyTimeout bounds how long a slow sender can hold a share of the budget.
	bodyTimeout = 10 * time.Second
)

// budget is a semaphore with two lanes, each first come, first served.
type budget struct {
	mu           sync.Mutex
	used         int
	light, heavy lane
}

type lane struct {
	limit   int
	waiting []*claim
}

type claim struct {
	bytes   int
	granted chan struct{}
}

func newBudget(bytes int) *budget {
	return &budget{light: lane{limit: bytes}, heavy: lane{limit: bytes / 4 * 3}}
}

func (b *budget) laneFor(holding int) *lane {
	if holding > lightBytes {
		return &b.heavy
	}
	return &b.light
}

// tryAcquire takes bytes for a sender that already holds some, if there is room now.
func (b *budget) tryAcquire(bytes, held int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	lane := b.laneFor(bytes + held)
	room := len(lane.waiting) == 0 && b.used+bytes <= lane.limit
	if room {
		b.used += bytes
	}
	return room
}

// acquire waits for room, unless patience or ctx runs out first.
func (b *budget) acquire(ctx context.Context, bytes, held int, patience time.Duration) bool {
	if b.tryAcquire(bytes, held) {
		return true
	}
	lane, c := b.laneFor(bytes+held), &claim{bytes: bytes, granted: make(chan struct{})}
	b.mu.Lock()
	lane.waiting = append(lane.waiting, c)
	b.grant(lane)
	b.mu.Unlock()

	select {
	case <-c.granted:
		return true
	case <-time.After(patience):
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	i := slices.Index(lane.waiting, c)
	if i >= 0 {
		lane.waiting = slices.Delete(lane.waiting, i, i+1)
		b.grant(lane)
	}
	return i < 0
}

// charge takes bytes that are already in use, even past the limit.
func (b *budget) charge(bytes int) {
	b.mu.Lock()
	b.used += bytes
	b.mu.Unlock()
}

func (b *budget) release(bytes int) {
	b.mu.Lock()
	b.used -= bytes
	b.grant(&b.light)
	b.grant(&b.heavy)
	b.mu.Unlock()
}

func (b *budget) grant(l *lane) {
	for len(l.waiting) > 0 && b.used+l.waiting[0].bytes <= l.limit {
		b.used += l.waiting[0].bytes
		close(l.waiting[0].granted)
		l.waiting = l.waiting[1:]
	}
}

func (b *budget) inUse() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// buffer is pooled memory whose capacity is a power of two.
type buffer struct{ bytes []byte }

const (
	smallestBuffer = 1 << 10
	// pooledEvents is the longest list of events that is kept for reuse.
	pooledEvents = 8192
)

// buffers has a pool for each capacity, by the number of bits in it.
var buffers = make([]sync.Pool, bits.Len(event.MaxBodyBytes)+1)

// capacityFor is the capacity of the buffer that newBuffer(size) returns.
func capacityFor(size int) int { return 1 << bits.Len(uint(max(size, smallestBuffer)-1)) }

func newBuffer(size int) *buffer {
	capacity := capacityFor(size)
	b, _ := buffers[bits.Len(uint(capacity))].Get().(*buffer)
	if b == nil {
		b = &buffer{make([]byte, capacity)}
	}
	b.bytes = b.bytes[:size]
	return b
}

func (b *buffer) free() { buffers[bits.Len(uint(cap(b.bytes)))].Put(b) }
