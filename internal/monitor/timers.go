package monitor

import (
	"cmp"
	"time"

	"rove.example/rove/internal/verdict"
)

type timerKind uint8

const (
	instanceTimer timerKind = iota
	waiterTimer
)

// timer is the deadline of an open instance or of a waiter.
type timer struct {
	at    time.Duration
	kind  timerKind
	index int
}

func (t timer) before(u timer) bool {
	return cmp.Or(cmp.Compare(t.at, u.at), cmp.Compare(t.kind, u.kind), cmp.Compare(t.index, u.index)) < 0
}

// timers is a binary heap. A timer stays in it after its owner is done, until it comes to the top.
// (container/heap would allocate for each push.)
type timers []timer

func (ts *timers) push(t timer) {
	h := append(*ts, t)
	for i := len(h) - 1; i > 0 && h[i].before(h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*ts = h
}

func (ts *timers) pop() {
	h, n := *ts, len(*ts)-1
	h[0], *ts = h[n], h[:n]
	for i, child := 0, 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && h[child+1].before(h[child]) {
			child++
		}
		if !h[child].before(h[i]) {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}

// later returns the deadline that lies d after now. It is never 0, which means none.
func later(now, d time.Duration) time.Duration {
	if d > 0 && now > Forever-d {
		return Forever
	}
	return max(now+d, 1)
}

// nextTimer returns the earliest timer that still counts, or the zero timer.
func (m *Monitor) nextTimer() timer {
	for len(m.timers) > 0 {
		t := m.timers[0]
		if t.kind == waiterTimer && m.waiting.waiters[t.index].deadline != 0 ||
			t.kind == instanceTimer && m.instances.list[t.index].deadline != 0 {
			return t
		}
		m.timers.pop()
	}
	return timer{}
}

// Expire fires the deadlines up to and including now.
func (m *Monitor) Expire(now time.Duration) {
	for t := m.nextTimer(); t.at != 0 && t.at <= now; t = m.nextTimer() {
		if t.kind == instanceTimer {
			m.expireInstance(t.index)
			continue
		}
		message := m.describeGap(t.index)
		m.mark(verdict.MissingEvent, message)
		m.closeWaiter(t.index, verdict.MissingEvent, message)
	}
	m.tidy()
}
