package monitor

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/model/event"
)

// Rewind moves every deadline back by so much, for a clock that has gone back. It rewrites the whole state.
func (m *Monitor) Rewind(by time.Duration) {
	for i := range m.waiting.waiters {
		w := &m.waiting.waiters[i]
		if w.deadline != 0 {
			w.deadline = instance.Later(w.deadline, -by)
		}
		w.emitted = max(w.emitted-by, 0)
	}
	for i := range m.questions.open {
		q := &m.questions.open[i]
		q.since, q.arrived = instance.Later(q.since, -by), instance.Later(q.arrived, -by)
	}
	m.lost.due, m.lost.until = max(m.lost.due-by, 0), max(m.lost.until-by, 0)
	m.questions.askAt = instance.Later(m.questions.askAt, -by)
	m.instances.Rewind(by)
	m.doubts.rewind(by)
	m.compact()
}

// Postpone has the deadlines that were set by a Fold at one time count from a later one, so that the time which
// the fold took is not held against senders. It rewrites the whole state if there are any.
func (m *Monitor) Postpone(from, to, pendingTimeout time.Duration) {
	moved := m.instances.Postpone(instance.Postponement{
		From: from, To: to, OfDoubt: min(pendingTimeout, doubtGrace), OfTimed: pendingTimeout, KeepCutoffs: m.setting != InFormat5,
	})
	for _, w := range m.waiting.present() {
		if w.deadline == instance.Later(from, pendingTimeout) {
			w.deadline, moved = instance.Later(to, pendingTimeout), true
		}
	}
	if moved {
		m.compact()
	}
}

// ExtendWaits lets the unready events that were first due at a time or later wait until another, but none for over most in all.
// It rewrites the whole state if there are any.
func (m *Monitor) ExtendWaits(from, until, most time.Duration) {
	m.extendWaits(func(w *waiter) time.Duration {
		if w.deadline-w.extended < from {
			return 0
		}
		return min(until-w.deadline, most-w.extended)
	})
}

// Wait is that of an unready event.
type Wait struct {
	ID       event.ID // valid only during the call
	Deadline time.Duration
	Extended time.Duration // how much of that has been added
	// Trigger is the event's type, if it is a trigger.
	Trigger string
}

// ExtendEachWait lets each unready event wait until a time of its own. It rewrites the whole state if any moves.
func (m *Monitor) ExtendEachWait(until func(Wait) time.Duration) {
	m.extendWaits(func(w *waiter) time.Duration {
		wait := Wait{ID: m.history.id(w.at), Deadline: w.deadline, Extended: w.extended}
		if typ := new(codec.NewReader(m.log[w.body.start:])).Uint(); w.trigger && typ > 0 {
			wait.Trigger = m.rules.Types[typ-1].Name
		}
		return until(wait) - w.deadline
	})
}

func (m *Monitor) extendWaits(extension func(*waiter) time.Duration) {
	moved := false
	for i := range m.waiting.waiters {
		if w := &m.waiting.waiters[i]; w.deadline != 0 {
			by := max(extension(w), 0)
			w.deadline, w.extended, moved = w.deadline+by, w.extended+by, moved || by > 0
		}
	}
	if moved {
		m.compact()
	}
}

func (m *Monitor) compactExtended() {
	for _, w := range m.waiting.waiters {
		if w.deadline != 0 && w.extended != 0 {
			m.log = codec.Uint(appendPlace(m.begin(tagExtended), w.at), w.extended)
		}
	}
}

func (m *Monitor) decodeExtended(r *codec.Reader) {
	if i, by := m.decodeWaiter(r), instance.ReadDeadline(r); r.Err() == nil {
		m.waiting.waiters[i].extended = by
	}
}
