package host

import (
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

const (
	// roundTime is about how long the queue takes to serve every sender with a backlog once.
	// That is within the silence that a client puts up with. Every sender gets an event a round, so shorter ones would blunt the weights.
	roundTime = 500 * time.Millisecond
	// backedUpFor is how long the queue counts as backed up after an event has had to stay in it.
	backedUpFor = 100 * time.Millisecond
	// forgetSenderAfter bounds the memory of senders that have gone.
	forgetSenderAfter = 10 * time.Second
	// maxRetried bounds the events that are remembered until then.
	maxRetried = 1 << 14
)

// class is a kind of batch. The classes alternate, and each is first come, first served.
type class uint8

const (
	steady   class = iota // its sender has the credit for it, and was at work before the overload
	repeated              // it is a small body that has had its wait once, and was told to try again
	light                 // it is small, or its sender has the credit for it
	paced                 // its sender's quota sets its share
	whole                 // it is a body, which can't be cut to a quota
	classes
)

// An event costs its class so much, and the class that has paid least goes next.
// Those with credit have a head start, so that they need not wait out another's run of events.
var (
	costs      = [classes]int{steady: 1, repeated: 4, light: 4, paced: 64, whole: 64}
	headStarts = [classes]int{steady: 128 * prefetchEvents, repeated: 96 * prefetchEvents, light: 64 * prefetchEvents}
)

// queue is the events that wait for the limiter. It is the node's only admission control: what has
// no quota to enter it stays with its sender. See journal/overload.md.
type queue struct {
	waiting [classes]fifo[*batch]
	served  [classes]int // what each class has paid
	events  int

	senders map[request.Sender]*sender
	retried map[uint64]bool // the identities of small bodies' events, since the last sweep
	sweepAt time.Duration
	// These are of the senders that have paced batches waiting.
	backlogged int
	weights    float64

	earnings earnings
	usual    calmRate // of all senders
	calmTime time.Duration

	limit         int     // the limiter's, at the last tick
	throughput    float64 // events in a roundTime, lately
	tickedAt      time.Duration
	backedUpUntil time.Duration
}

func (q *queue) backedUp(now time.Duration) bool { return now < q.backedUpUntil }
func (q *queue) calm(now time.Duration) bool     { return now >= q.backedUpUntil+calmAfter }

func (q *queue) add(b *batch) {
	b.class = q.classify(b)
	if s := b.sender; b.class == paced {
		if s.queued == 0 {
			s.counted = s.weight
			q.backlogged, q.weights = q.backlogged+1, q.weights+s.counted
		}
		s.queued++
	}
	if next, ok := q.nextClass(); ok && q.waiting[b.class].len() == 0 {
		q.served[b.class] = max(q.served[b.class], q.served[next]-headStarts[next]) // an idle class saves nothing up
	}
	q.waiting[b.class].push(b)
	q.events += len(b.Events)
}

// classify finds a batch's sender, and charges it for a light one.
func (q *queue) classify(b *batch) class {
	id, backlogged := b.Sink.Sender()
	b.backlogged = backlogged
	if id == 0 {
		return q.classifyBody(b)
	}
	s := q.senders[id]
	if s == nil {
		s = &sender{weight: 1, credit: float64(min(lightBurst, q.share(1, 1))), earned: q.earnings, firstAt: q.calmTime}
		q.senders[id] = s
	}
	b.sender, s.seenAt = s, b.since
	s.earn(q.earnings, backlogged)
	if q.calm(b.since) {
		s.usual.add(len(b.Events), q.calmTime)
		q.usual.add(len(b.Events), q.calmTime)
		s.credit = max(s.credit, lightBurst)
	} else {
		s.usual.add(0, q.calmTime)
	}
	switch enough := s.spend(len(b.Events)); {
	case !enough:
		return paced
	case q.calmTime-s.firstAt < steadyAfter:
		return light
	}
	return steady
}

func (q *queue) classifyBody(b *batch) class {
	switch {
	case len(b.Events) > request.SmallBatch:
		return whole
	case len(q.retried) > 0 && q.retried[identity(&b.Events[0])]:
		return repeated
	}
	return light
}

// identity hashes what tells an event from others.
func identity(e *event.Event) uint64 {
	return maphash.Comparable(hashSeed, struct {
		key string
		id  event.ID
	}{e.Key, e.ID})
}

// noteRetry is due before an event is answered with Retry. Small bodies have no quota, so
// they can wait until then, and one that always went to the back might never get through.
func (q *queue) noteRetry(w *waiting) {
	if w.batch.sender == nil && w.batch.class != whole && len(q.retried) < maxRetried {
		q.retried[identity(w.event())] = true
	}
}

// nextClass returns the waiting class that has paid least.
func (q *queue) nextClass() (next class, ok bool) {
	least := 0
	for c := range classes {
		served := q.served[c] - headStarts[c]
		if q.waiting[c].len() > 0 && (!ok || served < least) {
			next, least, ok = c, served, true
		}
	}
	return next, ok
}

// take removes up to so many events, all of one batch, and returns where they are in it. Some must be waiting.
func (q *queue) take(most int) (b *batch, from, to int) {
	c, _ := q.nextClass()
	b = q.waiting[c].all()[0]
	from, to = b.taken, min(b.taken+most, len(b.Events))
	n := to - from
	b.taken, q.events, q.throughput = to, q.events-n, q.throughput+float64(n)
	q.served[c] += n * costs[c]
	if c >= paced {
		q.earnings.share += float64(n) / max(1, q.weights+float64(q.waiting[whole].len()))
	}
	if to == len(b.Events) {
		q.waiting[c].pop()
		q.left(b)
	}
	if q.events == 0 {
		q.served = [classes]int{}
	}
	return b, from, to
}

// expire removes a batch that came before a time, or returns nil. Its events from b.taken on have had no place.
func (q *queue) expire(before time.Duration) *batch {
	for c := range classes {
		if waiting := q.waiting[c].all(); len(waiting) > 0 && waiting[0].since <= before {
			b := waiting[0]
			q.waiting[c].pop()
			q.events -= len(b.Events) - b.taken
			q.left(b)
			return b
		}
	}
	return nil
}

func (q *queue) left(b *batch) {
	if b.class != paced {
		return
	}
	b.sender.queued--
	if b.sender.queued == 0 {
		q.backlogged, q.weights = q.backlogged-1, q.weights-b.sender.counted
	}
}

// round is how many events should wait for each class with a backlog.
func (q *queue) round() int {
	return min(max(int(q.throughput), q.limit/2), max(q.limit, request.FirstSharedQuota, request.FirstQuota*q.backlogged))
}

// share is the part of a round for a sender of some weight, if others that weigh so much join those that wait.
func (q *queue) share(weight, joining float64) int {
	return max(1, int(math.Round(float64(q.round())*weight/max(q.weights+joining, weight))))
}

// quotaAfter returns what may be submitted now that a batch has left.
func (q *queue) quotaAfter(b *batch, now time.Duration) request.Quota {
	quota := request.Quota{Fresh: min(request.FirstQuota, q.share(1, 1))}
	if !q.backedUp(now) {
		quota.Shared = max(q.limit, request.FirstSharedQuota)
	}
	s := b.sender
	if s == nil {
		quota.Own = max(quota.Shared, q.round())
		return quota
	}
	share := q.share(s.weight, s.weight)
	if s.queued > 0 {
		share = q.share(s.weight, 0)
	}
	if b.backlogged { // it grows by steps, since the other senders of a flood may not have come yet
		s.quota = min(share, max(s.quota, request.FirstQuota)+len(b.Events))
	} else {
		s.quota = min(share, s.quota)
	}
	s.weight = 1 + (s.weight-1)*math.Exp2(-float64(len(b.Events))/float64(weightLasts*share))
	s.earn(q.earnings, b.backlogged)
	quota.Own = max(1, s.quota+int(s.credit))
	return quota
}

func (q *queue) tick(now time.Duration, limit int) {
	q.limit = limit
	passed, factor := now-q.tickedAt, float64(usualFactor)
	if q.calm(now) {
		q.calmTime += passed
		q.usual.add(0, q.calmTime)
	} else if q.backedUp(now) {
		factor = min(factor, usualShare*q.throughput/roundTime.Seconds()/max(q.usual.perSecond, 1))
	}
	q.earnings.usual += factor * passed.Seconds()
	q.throughput, q.tickedAt = q.throughput*math.Exp(-float64(passed)/float64(roundTime)), now
	if now >= q.sweepAt {
		q.sweepAt = now + forgetSenderAfter
		clear(q.retried)
		maps.DeleteFunc(q.senders, func(_ request.Sender, s *sender) bool { return now-s.seenAt >= forgetSenderAfter })
	}
}

// fifo is a queue in a slice.
type fifo[T any] struct {
	items []T
	first int
}

func (f *fifo[T]) len() int    { return len(f.items) - f.first }
func (f *fifo[T]) all() []T    { return f.items[f.first:] }
func (f *fifo[T]) push(item T) { f.items = append(f.items, item) }

func (f *fifo[T]) pop() {
	clear(f.all()[:1])
	f.first++
	if f.first >= f.len() {
		f.items, f.first = slices.Delete(f.items, 0, f.first), 0
	}
}
