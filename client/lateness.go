package client

import (
	"slices"
	"sync"
	"time"
)

const (
	// An answer is late after lateFactor times the usual time, and at least minLate.
	minLate    = 8 * time.Millisecond
	lateFactor = 3
	// firstLate stands in until some answer has been timed.
	firstLate = 100 * time.Millisecond
	// gathering is the most that a well node adds to an answer that it may defer.
	gathering = 200 * time.Millisecond
	// overloadExcuse is how long a node is not late after it has said that it is overloaded. Repeats would only add to that.
	overloadExcuse = time.Second
	// secondLook gives answers time to be read, in case it was this process that stood still.
	secondLook = time.Millisecond
	// Each item that is handed over is paid for by repeatCost answers. A client that can't pay waits thriftFactor
	// times as long, so uneven answers cause few repeats. It starts with enough for firstRepeats.
	repeatCost, firstRepeats, thriftFactor = 16, 8, 4
	// A link with more than maxRepeats in flight is late through its own queue, which no other node should get too.
	maxRepeats = 2048
)

// handedOver holds the place of an item that the other link has taken. Its answer shows only that the node is alive.
var handedOver = new(item)

// answerTimes has the latest times that nodes took to answer. Where all nodes are slow, as in an overload, none is late.
type answerTimes struct {
	mu     sync.Mutex
	latest [5]time.Duration
	count  int
	median time.Duration
}

func (t *answerTimes) add(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest[t.count%len(t.latest)] = took
	t.count++
	sorted, n := t.latest, min(t.count, len(t.latest))
	slices.Sort(sorted[:n])
	t.median = sorted[n/2]
}

// limit returns how long an answer may take.
func (t *answerTimes) limit() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count == 0 {
		return firstLate
	}
	return max(minLate, lateFactor*t.median)
}

// lateness is what a link needs to tell that its node is late. Numbers are those of items.
type lateness struct {
	answeredUpTo uint64        // one past the highest that was answered
	handedUpTo   uint64        // one past the highest that was handed over
	decidingUpTo uint64        // one past the highest that can decide something
	hurriedAt    time.Duration // when the node was last told not to defer answers
	suspectedAt  time.Duration // when the node first seemed late, or 0
	silent       bool          // the node has answered nothing since items were handed over
	excusedUntil time.Duration
	alarm        *time.Timer
}

// lateAt returns when the node will be late, if it owes an answer. An item that a later one
// has overtaken does not count, since only its key is slow. The caller holds mu.
func (l *link) lateAt() (at time.Duration, owed bool) {
	i := max(l.answeredUpTo, l.handedUpTo, l.base) - l.base
	if i >= uint64(len(l.sent)) {
		return 0, false
	}
	limit := l.sender.answerTimes.limit()
	if int64(uint64(len(l.sent))-i)*repeatCost > l.sender.repeatCredit.Load() {
		limit *= thriftFactor
	}
	at = max(l.sent[i].sentAt, l.hurriedAt) + limit
	if l.deferrable {
		at += gathering
	}
	return max(at, l.excusedUntil), true
}

// setAlarm has the sender woken when the node will be late. The caller holds mu.
func (l *link) setAlarm(now time.Duration) {
	if len(l.sender.nodes) == 1 {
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
	return now-l.suspectedAt >= secondLook && l.inFlight <= maxRepeats, false
}

// handOver puts the unanswered events and notices at the front of the backlog.
// Reports stay, since a count of drops that reached two nodes would be counted twice.
func (l *link) handOver() {
	s, again := l.sender, queue{}
	l.mu.Lock()
	defer l.mu.Unlock()
	moved := l.retried
	for i, it := range l.sent {
		if it != nil && it != handedOver && !it.isReport() {
			l.sent[i], it.sentAt = handedOver, 0
			again.push(it)
			moved++
		}
	}
	for it := l.later.pop(); it != nil; it = l.later.pop() {
		it.sentAt = 0
		again.push(it)
	}
	again.append(s.backlog)
	s.backlog = again
	l.handedUpTo, l.batchInterval, l.retried, l.waiting = l.base+uint64(len(l.sent)), batchInterval{}, 0, false
	l.silent = true
	s.repeatCredit.Add(-min(repeatCost*int64(moved), s.repeatCredit.Load()))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.Resent += moved
}

// earnRepeats takes note of answered items.
func (s *sender) earnRepeats(answers int) {
	if s.repeatCredit.Load() < maxRepeats*repeatCost {
		s.repeatCredit.Add(int64(answers))
	}
}

// standBy says that the backlog goes to the other link from now on.
func (l *link) standBy() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = false
}
