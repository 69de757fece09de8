package monitor

import (
	"cmp"
	"time"

	"rove.example/rove/internal/model/verdict"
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

func (t timer) Before(u timer) bool {
	return cmp.Or(cmp.Compare(t.at, u.at), cmp.Compare(t.kind, u.kind), cmp.Compare(t.index, u.index)) < 0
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
		if t.kind == waiterTimer {
			if m.waiting.waiters[t.index].deadline != 0 {
				return t
			}
			m.timers.Pop()
			continue
		}
		if m.instances.awaits(t.index) {
			return t
		}
		m.timers.Pop()
		m.renewTimer(t)
	}
	return timer{}
}

// nextDeadline returns when Expire has work next, or 0.
func (m *Monitor) nextDeadline() time.Duration {
	at, q := m.nextTimer().at, &m.questions
	if settles := m.doubts.deadline(); settles != 0 && (at == 0 || settles < at) {
		at = settles
	}
	if len(q.open) > 0 && (at == 0 || at >= q.askAt || at >= m.holdFrom()) {
		return q.askAt
	}
	return at
}

// Expire fires the deadlines up to and including now, or a Portion of them. Its verdicts mean nothing if m then Lacks a piece.
func (m *Monitor) Expire(now time.Duration) {
	if now != Forever {
		m.SetTime(max(m.now, now))
	}
	if now >= atOnce {
		m.pay()
		m.giveAnswers()
	}
	m.expireQuestions(now)
	if len(m.questions.open) > 0 && now != Forever {
		now = min(now, m.holdFrom()-1)
	}
	gaps := gaps{began: m.work.Visited()}
	for t := m.nextTimer(); t.at != 0 && t.at <= now && !m.putsOff(); t = m.nextTimer() {
		if t.kind == instanceTimer {
			m.expireInstance(t.index)
			continue
		}
		if m.portion > 0 && m.work.Visited()-gaps.began > expiryWork {
			m.current.putOff = true
			break
		}
		var message string
		if m.flags&marked == 0 || m.waiting.waiters[t.index].trigger {
			message = m.describeGap(t.index, &gaps)
		}
		m.mark(verdict.MissingEvent, message)
		m.closeWaiter(t.index, verdict.MissingEvent, message)
	}
	settler{m}.expire(now)
	m.tidy()
}
