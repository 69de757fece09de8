package drain

import (
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/base/limits"
)

const (
	// An answer is late after lateFactor times the usual time, and at least minLate.
	minLate    = 8 * time.Millisecond
	lateFactor = 3
	// firstLate stands in until some answer has been timed.
	firstLate = 250 * time.Millisecond
	// gathering is the most that a well node adds to an answer that it may defer.
	gathering = limits.ClientDeferral
	// overloadExcuse is how long a node is not late after it has said that it is overloaded. Repeats would only add to that.
	overloadExcuse = time.Second
	// secondLook gives answers time to be read, in case it was this process that stood still.
	secondLook = time.Millisecond
	// Each hand-over doubles the limit, up to maxStretch times, and each timed answer takes a stretchDecay of it back.
	// So where answers are merely uneven, about one in 44 leads to repeats.
	maxStretch, stretchDecay = 4, 1.0 / 64
	// A link with more than maxRepeats in flight is late through its own queue, which no other node should get too.
	// A new drainer may hand over firstRepeats, and one more for each historyShare events acknowledged, so its first burst is not doubled.
	maxRepeats, firstRepeats, historyShare = 2048, 8, 8
)

// handedOver holds the place of an item that the other link has taken. Its answer shows only that the node is alive.
var handedOver = new(item)

// answerTimes has the latest times that nodes took to answer. Where all nodes are slow, as in an overload, none is late.
type answerTimes struct {
	mu      sync.Mutex
	latest  [5]time.Duration
	count   int
	median  time.Duration
	stretch float64 // of the limit; less than 1 counts as 1
}

func (t *answerTimes) add(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest[t.count%len(t.latest)] = took
	t.count++
	t.stretch *= 1 - stretchDecay
	sorted, n := t.latest, min(t.count, len(t.latest))
	slices.Sort(sorted[:n])
	t.median = sorted[n/2]
}

// limit returns how long an answer may take.
func (t *answerTimes) limit() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	limit := max(minLate, lateFactor*t.median)
	if t.count == 0 {
		limit = firstLate
	}
	return time.Duration(float64(limit) * max(t.stretch, 1))
}

// knownLimit is 0 until an answer has been timed.
func (t *answerTimes) knownLimit() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Duration(float64(lateFactor*t.median) * max(t.stretch, 1))
}

// handedOver takes note that some answers were late.
func (t *answerTimes) handedOver() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stretch = min(2*max(t.stretch, 1), maxStretch)
}

// lateness is what a link needs to tell that its node is late. Numbers are those of items.
type lateness struct {
	answeredUpTo uint64        // one past the highest that was answered
	handedUpTo   uint64        // one past the highest that was handed over
	awaitedFrom  uint64        // deciding items from this one on went in awaited frames
	excusedUntil time.Duration // the node could defer its answers until then, or said that it is overloaded
	suspectedAt  time.Duration // when the node first seemed late, or 0
	silent       bool          // the node has answered nothing since items were handed over
	taking       bool          // it was handed items, and must answer one before it hands any back, or they could go to and fro for ever
	alarm        *time.Timer
}

// lateAt returns when the node will be late, if it owes an answer. An item that a later one
// has overtaken does not count, since only its key is slow. The caller holds mu.
func (l *link) lateAt() (at time.Duration, owed bool) {
	i := max(l.answeredUpTo, l.handedUpTo, l.base) - l.base
	if i >= uint64(len(l.sent)) {
		return 0, false
	}
	since := max(l.sent[i].sentAt, l.excusedUntil)
	limit := l.drainer.answerTimes.limit()
	if l.deferrable {
		limit = max(limit, minLate+l.drainer.beat.Period())
		since += gathering
		for ; i < uint64(len(l.sent)); i++ {
			if l.awaited(l.base+i, l.sent[i]) {
				since = min(since, max(l.sent[i].sentAt, l.excusedUntil))
			}
		}
	}
	return since + limit, true
}

// awaited reports whether the node was told to answer an item promptly, whatever its deferral. The caller holds mu.
func (l *link) awaited(number uint64, it *item) bool { return it.decides && number >= l.awaitedFrom }

// setAlarm has the drainer woken when the node will be late. The caller holds mu.
func (l *link) setAlarm(now time.Duration) {
	if len(l.drainer.config.Nodes) == 1 {
		return
	}
	switch at, owed := l.lateAt(); {
	case !owed:
		l.alarm.Stop()
	case at > now:
		l.alarm.Reset(at - now)
	}
}

// health reports whether the node is late with items that could be handed over, and whether it is fit to take some.
func (l *link) health(now time.Duration) (late, well bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at, owed := l.lateAt()
	if !owed || now < at {
		l.suspectedAt = 0
		return false, !l.silent
	}
	if l.suspectedAt < at {
		l.suspectedAt = now
		l.alarm.Reset(secondLook)
	}
	return now-l.suspectedAt >= secondLook && !l.taking && l.inFlight <= l.drainer.mostRepeats(), false
}

// mostRepeats returns how many items may be handed over at once.
func (s *Drainer) mostRepeats() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(min(firstRepeats+s.ledger.counts.Acked/historyShare, maxRepeats))
}

// handOver puts the unanswered events and notices at the front of the backlog, for the other link.
// Reports stay, since no verdict waits for them.
func (l *link) handOver(to *link) {
	to.mu.Lock()
	to.taking = true
	to.mu.Unlock()
	s, again := l.drainer, queue{}
	l.mu.Lock()
	defer l.mu.Unlock()
	moved := l.retried
	for i, it := range l.sent {
		if it != nil && it != handedOver && !it.isReport() {
			l.sent[i], it.sentAt = handedOver, 0
			if l.stalledItems[l.base+uint64(i)] {
				s.stalled.push(it)
			} else {
				again.push(it)
			}
			moved++
		}
	}
	for it := l.later.pop(); it != nil; it = l.later.pop() {
		it.sentAt = 0
		s.stalled.push(it)
	}
	again.append(s.backlog)
	s.backlog = again
	l.handedUpTo, l.batchInterval, l.retried, l.waiting = l.base+uint64(len(l.sent)), batchInterval{}, 0, false
	l.silent = true
	s.answerTimes.handedOver()
	s.resent.Add(moved)
}

// standBy says that the backlog goes to the other link from now on.
func (l *link) standBy() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = false
}
