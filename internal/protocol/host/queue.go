package host

import (
	"maps"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/model/request"
)

const (
	// roundTime is about how long the queue takes to serve every sender with a backlog once.
	// So each client hears from its node several times a second, and none leaves and sends it all again.
	roundTime = 250 * time.Millisecond
	// An overload is a queue that has been backed up for overloadAfter.
	overloadAfter = 300 * time.Millisecond
	// refuseAfter is how long a batch that its sender can't cut waits for its first place. It is then refused whole.
	refuseAfter = 800 * time.Millisecond
	// backedUpFor is how long the queue counts as backed up after an event has had to stay in it.
	backedUpFor = 100 * time.Millisecond
	// forgetSenderAfter bounds the memory of senders that have gone.
	forgetSenderAfter = 10 * time.Second
)

// class is a kind of batch. The classes take turns, and each is first come, first served.
type class uint8

const (
	steady class = iota // its sender has the credit for it, and was at work before the overload
	light               // it is small, or its sender has the credit for it
	paced               // its sender's quota sets its share
	whole               // it has no sender that a quota could hold back
	classes
)

// An event costs its class so much, and the class that has paid least goes next.
// Those with credit have a head start, so that they need not wait out another's run of events.
var (
	costs      = [classes]int{steady: 1, light: 4, paced: 64, whole: 64}
	headStarts = [classes]int{steady: 128 * warmEvents, light: 64 * warmEvents}
)

// queue is the events that wait for the limiter. It is the node's only admission control: what has
// no quota to enter it stays with its sender. See journal/overload.md.
type queue struct {
	waiting [classes]fifo[*batch]
	served  [classes]int // what each class has paid
	events  int

	senders map[request.Sender]*sender
	sweepAt time.Duration
	// These are of the senders that have paced batches waiting.
	backlogged int
	weights    float64

	earnings earnings
	usual    calmRate // of all senders
	calmTime time.Duration

	limit                       int     // the limiter's, at the last tick
	throughput                  float64 // events in a roundTime, lately
	tickedAt                    time.Duration
	backedUpFrom, backedUpUntil time.Duration
	bystandersUntil             time.Duration
}

func (q *queue) backedUp(now time.Duration) bool { return now < q.backedUpUntil }
func (q *queue) calm(now time.Duration) bool     { return now >= q.backedUpUntil+calmAfter }

// noteBackedUp is due when events have had to stay in the queue.
func (q *queue) noteBackedUp(now time.Duration) {
	if !q.backedUp(now) {
		q.backedUpFrom = now
	}
	q.backedUpUntil = now + backedUpFor
}

// hasBystanders reports whether steady senders have lately suffered an overload that is mostly others' doing.
func (q *queue) hasBystanders(now time.Duration) bool { return now < q.bystandersUntil }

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
		if len(b.Events) <= lightBurst {
			return light
		}
		return whole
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
	overloaded := q.backedUp(b.since) && b.since-q.backedUpFrom >= overloadAfter
	if overloaded && q.usual.perSecond*roundTime.Seconds() < q.throughput/2 {
		q.bystandersUntil = b.since + calmAfter
	}
	return steady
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
		q.earnings.equal += float64(n) / float64(max(1, q.backlogged+q.waiting[whole].len()))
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

// expire removes the oldest batch of some class, if it has waited for too long. Its events from b.taken on have had no place.
func (q *queue) expire(now, longest time.Duration) (b *batch, result request.Result) {
	for c := range classes {
		for i, b := range q.waiting[c].all() {
			waited := now - b.since
			switch {
			case c == whole && b.taken == 0 && waited >= refuseAfter:
				result = request.Busy
			case waited >= longest:
				result = request.Retry
			case c == whole && b.taken > 0:
				continue
			}
			if result == request.Acked {
				break
			}
			q.waiting[c].remove(i)
			q.events -= len(b.Events) - b.taken
			q.left(b)
			return b, result
		}
	}
	return nil, result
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

// share is the events in a round for a sender of some weight, if others that weigh so much join those that wait.
func (q *queue) share(weight, joining float64) int {
	round := min(max(int(q.throughput), q.limit/2), max(q.limit, request.FirstSharedQuota, request.FirstQuota*q.backlogged))
	return max(1, int(math.Round(float64(round)*weight/max(q.weights+joining, weight))))
}

// quotaAfter returns what may be submitted now that a batch has left.
func (q *queue) quotaAfter(b *batch, now time.Duration) request.Quota {
	quota := request.Quota{Fresh: min(request.FirstQuota, q.share(1, 1))}
	if !q.backedUp(now) {
		quota.Shared = max(q.limit, request.FirstSharedQuota)
	}
	s := b.sender
	if s == nil {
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
func (f *fifo[T]) pop()        { f.remove(0) }

// remove takes time for each item before the one that it removes.
func (f *fifo[T]) remove(i int) {
	all := f.all()
	copy(all[1:], all[:i])
	clear(all[:1])
	f.first++
	if f.first >= f.len() {
		f.items, f.first = slices.Delete(f.items, 0, f.first), 0
	}
}
