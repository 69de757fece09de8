package host

import (
	"container/heap"
	"maps"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/model/request"
)

const (
	// roundTime is about how long a sender's quota lasts it. That is within the silence that a client puts up with.
	roundTime = 400 * time.Millisecond
	// overdueAfter is how long a batch waits for its tag to come up, before it goes by its age too.
	overdueAfter = time.Second
	// maxCredit is how much of its share a sender may save up. In calm it earns that in a second.
	maxCredit = 256
	// backedUpFor is how long the queue counts as backed up after an event has had to stay in it.
	backedUpFor = 100 * time.Millisecond
	// Senders are taken to have a backlog until the queue has been free for backlogFor. That is longer than they pause after a refusal.
	backlogFor = 2 * time.Second
	// forgetSenderAfter bounds the memory of senders that have gone.
	forgetSenderAfter = 10 * time.Second
)

// queue is the events that wait for the limiter. It is the node's only admission control: what has
// no quota to enter it stays with its sender. See journal/overload.md.
//
// It is a self-clocked fair queue. Each event moves its sender's tag on by its cost. The batch with
// the least tag goes next, and sets the virtual time. So a sender that takes less than its share goes ahead of all backlogs.
type queue struct {
	tagged   byTag        // the batches of streams, and small bodies
	arrivals fifo[*batch] // the same by age
	large    fifo[*batch] // bodies that can't be cut to a quota
	kept     fifo[*batch] // copies of the events that have expired from those
	// byAge is how many more events have gone by their age than by their tag, while both kinds were waiting.
	byAge  int
	events int

	virtual  float64
	smallTag float64 // of the last small body
	senders  map[request.Sender]*sender
	sweepAt  time.Duration

	bystanders
	weights        float64 // of the senders that have batches waiting; each is 1 over its cost
	waitingSenders int
	throughput     float64 // events in a roundTime, lately
	limit          int     // the limiter's, at the last tick
	tickedAt       time.Duration
	backedUpUntil  time.Duration
	backlogSince   time.Duration // the start of the latest run of such times
}

func (q *queue) backedUp(now time.Duration) bool { return now < q.backedUpUntil }

func (q *queue) noteBackedUp(now time.Duration) {
	if q.backlogSince == 0 || now-q.backedUpUntil >= backlogFor {
		q.backlogSince = now
	}
	q.backedUpUntil = now + backedUpFor
}

// backlog is since when senders have been held back, or 0. A brief burst does not count.
func (q *queue) backlog(now time.Duration) time.Duration {
	if now-q.backedUpUntil >= backlogFor || q.backedUpUntil-q.backlogSince < roundTime {
		return 0
	}
	return q.backlogSince
}

func (q *queue) add(b *batch) {
	var id request.Sender
	id, b.backlogged = b.Sink.Sender()
	b.posted, b.large = id == 0, id == 0 && max(len(b.Events), b.PartOf) > request.SmallBatch
	q.events += len(b.Events)
	switch {
	case id != 0:
		q.charge(id, b)
	case b.large:
		b.quick = new([]quickResult)
		q.large.push(b)
		return
	default:
		q.chargeSmallBody(b)
	}
	b.payForNext()
	heap.Push(&q.tagged, b)
	q.arrivals.push(b)
	b.listed = true
}

func (q *queue) addKept(b *batch) {
	q.events++
	q.kept.push(b)
}

// charge gives a batch its sender and its tag. No sender owes for longer than it takes a batch to be overdue.
func (q *queue) charge(id request.Sender, b *batch) {
	s := q.senders[id]
	if s == nil {
		s = &sender{tag: q.virtual, caughtUpAt: b.since}
		q.senders[id] = s
	}
	s.noteBatch(b.backlogged, b.since)
	b.sender, b.cost = s, s.cost()
	if s.queued == 0 {
		s.counted = 1 / b.cost
		q.waitingSenders, q.weights = q.waitingSenders+1, q.weights+s.counted
	}
	s.queued++
	if q.goesFirst(b) {
		b.tag, b.cost, b.light = q.virtual-maxCredit, 0, max(len(b.Events), b.PartOf) <= request.SmallBatch
		if s.steady() {
			b.tag--
		}
		return
	}
	maxDebt := max(q.share()*float64(overdueAfter)/float64(roundTime), request.FirstSharedQuota)
	b.tag = min(max(s.tag, q.virtual-maxCredit), q.virtual+maxDebt)
	s.tag = b.tag + float64(len(b.Events))*b.cost
	b.light = !b.backlogged && s.tag <= q.virtual && max(len(b.Events), b.PartOf) <= request.SmallBatch
}

// chargeSmallBody gives one its tag. Together they are a sender that weighs as much as all others.
// They can wait until they are refused, and one that always went to the back might never get through.
func (q *queue) chargeSmallBody(b *batch) {
	b.tag = q.virtual - maxCredit
	if !b.retried {
		b.tag = max(b.tag, q.smallTag) + float64(len(b.Events))/(q.weights+1)
		q.smallTag = b.tag
	}
	b.light = q.smallTag <= q.virtual && q.waitingSenders+q.large.len() > 0 // they don't pass the limit for a backlog of their own
}

// payForNext moves a batch's tag past the events that will be taken next.
func (b *batch) payForNext() { b.tag += float64(min(prefetchEvents, len(b.Events)-b.taken)) * b.cost }

// lightIsNext reports whether the least tag is that of a small batch within its sender's share.
func (q *queue) lightIsNext() bool { return len(q.tagged) > 0 && q.tagged[0].light }

// backlogIsNext reports whether the least tag is that of a sender with a backlog.
func (q *queue) backlogIsNext() bool { return len(q.tagged) > 0 && q.tagged[0].backlogged }

// oldest returns the batch that has waited longest, of those that are large or came by a time, or nil.
func (q *queue) oldest(cameBy time.Duration) (b *batch) {
	if q.large.len() > 0 {
		b = q.large.all()[0]
	}
	if q.arrivals.len() > 0 {
		if first := q.arrivals.all()[0]; first.since <= cameBy && (b == nil || first.since < b.since) {
			b = first
		}
	}
	return b
}

// take removes some events, all of one batch, and returns where they are in it. Some must be waiting.
// Half go by their age, if that many are in kept, large or overdue batches.
func (q *queue) take(now time.Duration) (b *batch, from, to int) {
	if b = q.oldest(now - overdueAfter); q.kept.len() > 0 {
		b = q.kept.all()[0]
	}
	contested := b != nil && len(q.tagged) > 0
	tagged := b == nil || contested && q.byAge > -prefetchEvents
	if tagged {
		b = q.tagged[0]
		q.virtual = max(q.virtual, b.tag)
	}
	from, to = b.taken, min(b.taken+prefetchEvents, len(b.Events))
	switch {
	case !contested:
		q.byAge = 0
	case tagged:
		q.byAge -= to - from
	default:
		q.byAge += to - from
	}
	b.taken, q.events, q.throughput = to, q.events-(to-from), q.throughput+float64(to-from)
	if to == len(b.Events) {
		q.remove(b)
	} else if !b.large {
		b.payForNext()
		heap.Fix(&q.tagged, b.position)
	}
	return b, from, to
}

// remove takes a batch out. A kept or large one must be the first.
func (q *queue) remove(b *batch) {
	b.left = true
	if b.keptAs != 0 {
		q.kept.pop()
		return
	}
	if b.large {
		q.large.pop()
		return
	}
	heap.Remove(&q.tagged, b.position)
	for q.arrivals.len() > 0 && q.arrivals.all()[0].left {
		q.arrivals.all()[0].listed = false
		q.arrivals.pop()
	}
	if s := b.sender; s != nil {
		s.queued--
		if s.queued == 0 {
			q.waitingSenders, q.weights = q.waitingSenders-1, max(0, q.weights-s.counted)
		}
	}
}

// expire removes a batch that came by a time, or returns nil. Its events from b.taken on have had no place.
func (q *queue) expire(cameBy time.Duration) *batch {
	b := q.oldest(cameBy)
	if b == nil || b.since > cameBy {
		return nil
	}
	q.events -= len(b.Events) - b.taken
	q.remove(b)
	return b
}

// round is how many events should wait, if there is a backlog.
func (q *queue) round() int { return max(int(q.throughput), q.limit/2) }

// share is the part of a round for one more sender, whose events cost 1.
func (q *queue) share() float64 { return float64(q.round()) / (q.weights + 1) }

// quotaAfter returns what may be submitted now that a batch has left.
func (q *queue) quotaAfter(b *batch, now time.Duration) request.Quota {
	quota := request.Quota{Fresh: min(request.FirstQuota, max(1, int(q.share()))), Pace: q.paceAfter(b, now)}
	calmQuota := max(q.limit, request.FirstSharedQuota)
	if !q.backedUp(now) {
		quota.Shared = calmQuota
	}
	s := b.sender
	if s == nil {
		quota.Own = max(quota.Shared, min(q.round(), calmQuota))
		quota.Small = max(request.FirstSmallQuota, q.round())
		return quota
	}
	most := max(s.quota, request.FirstQuota)
	if b.backlogged { // it grows by steps, since the other senders of a flood may not have come yet
		most += len(b.Events)
	}
	weight, others := 1/s.cost(), q.weights
	if s.queued > 0 {
		others = max(0, others-s.counted)
	}
	s.quota = max(1, min(most, int(math.Round(float64(q.round())*weight/(others+weight)))))
	quota.Own = max(s.quota, min(int((q.virtual-s.tag)*weight), request.SmallBatch)) // it may spend what it has saved
	if b.cost == 0 {                                                                 // or it has gone first
		quota.Own = max(quota.Own, request.SmallBatch)
	}
	return quota
}

func (q *queue) tick(now time.Duration, limit int) {
	passed := now - q.tickedAt
	left := math.Exp(-float64(passed) / float64(roundTime))
	q.limit, q.tickedAt = limit, now
	q.throughput, q.modest, q.habitual, q.keepingUp = q.throughput*left, q.modest*left, q.habitual*left, q.keepingUp*left
	if !q.backedUp(now) {
		q.virtual += maxCredit * passed.Seconds()
	}
	if now >= q.sweepAt {
		q.sweepAt = now + forgetSenderAfter
		maps.DeleteFunc(q.senders, func(_ request.Sender, s *sender) bool { return now-s.seenAt >= forgetSenderAfter })
	}
}

// byTag is a heap of batches, with the least tag on top.
type byTag []*batch

func (t byTag) Len() int { return len(t) }

func (t byTag) Less(i, j int) bool {
	return t[i].tag < t[j].tag || t[i].tag == t[j].tag && t[i].since < t[j].since
}

func (t byTag) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].position, t[j].position = i, j
}

func (t *byTag) Push(x any) {
	b := x.(*batch)
	b.position, *t = len(*t), append(*t, b)
}

func (t *byTag) Pop() any {
	*t = slices.Delete(*t, len(*t)-1, len(*t))
	return nil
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
