package monitor

import (
	"time"

	"rove.example/rove/internal/model/verdict"
)

// timer is the deadline of a waiter, or of an open instance.
type timer struct {
	at    time.Duration
	index int
}

func (t timer) Before(u timer) bool { return t.at < u.at || t.at == u.at && t.index < u.index }

// nextTimer returns the earliest timer that still counts, or the zero timer. An instance's goes first.
func (m *Monitor) nextTimer() (t timer, ofWaiter bool) {
	w := &m.waiting
	for len(w.timers) > 0 && w.waiters[w.timers[0].index].deadline == 0 {
		w.timers.Pop()
	}
	if t.at, t.index = m.instances.Next(); len(w.timers) > 0 && (t.at == 0 || w.timers[0].at < t.at) {
		return w.timers[0], true
	}
	return t, false
}

// NextDeadline is that of Summary, but leaves out the work that is due at once.
func (m *Monitor) NextDeadline() time.Duration { return m.nextDeadline() }

// nextDeadline returns when Expire has work next, or 0.
func (m *Monitor) nextDeadline() time.Duration {
	next, _ := m.nextTimer()
	at, q := next.at, &m.questions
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
	for t, ofWaiter := m.nextTimer(); t.at != 0 && t.at <= now && !m.putsOff(); t, ofWaiter = m.nextTimer() {
		if !ofWaiter {
			m.expireInstance(m.instances.At(t.index))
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
