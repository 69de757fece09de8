package monitor

import (
	"time"

	"rove.example/rove/internal/base/codec"
)

// Rewind moves every deadline back by so much, for a clock that has gone back. It rewrites the whole state.
func (m *Monitor) Rewind(by time.Duration) {
	for i := range m.waiting.waiters {
		w := &m.waiting.waiters[i]
		if w.deadline != 0 {
			w.deadline = later(w.deadline, -by)
		}
		w.emitted = max(w.emitted-by, 0)
	}
	for i := range m.questions.open {
		q := &m.questions.open[i]
		q.since, q.arrived = later(q.since, -by), later(q.arrived, -by)
	}
	m.lost.due, m.lost.until = max(m.lost.due-by, 0), max(m.lost.until-by, 0)
	m.questions.askAt = later(m.questions.askAt, -by)
	for i := range m.instances.groups {
		g := &m.instances.groups[i]
		g.start = later(g.start, -by)
	}
	m.doubts.rewind(by)
	if m.wallClock != 0 {
		m.wallClock += by
	}
	for i := range m.instances.late {
		l := &m.instances.late[i]
		l.arrived = max(l.arrived-by, 0)
	}
	m.compact()
}

// Postpone has the deadlines that were set by a Fold at one time count from a later one, so that the time which
// the fold took is not held against senders. It rewrites the whole state if there are any.
func (m *Monitor) Postpone(from, to, pendingTimeout time.Duration) {
	moved := false
	move := func(deadline *time.Duration, lengths ...time.Duration) {
		for _, d := range lengths {
			if *deadline == later(from, d) {
				*deadline, moved = later(to, d), true
				return
			}
		}
	}
	for i := range m.waiting.waiters {
		if w := &m.waiting.waiters[i]; !w.left {
			move(&w.deadline, pendingTimeout)
		}
	}
	for i := range m.instances.groups {
		g := &m.instances.groups[i]
		before := g.start
		switch {
		case g.fact == none:
			move(&g.start, min(pendingTimeout, doubtGrace))
		case !g.triggered.IsZero():
			move(&g.start, pendingTimeout)
		case g.stated != 0:
			move(&g.start, g.stated)
		case len(g.rules) == 1:
			move(&g.start, m.within(g.rules[0], g.triggered))
		default:
			move(&g.start, 0)
		}
		if g.fact != none && g.triggered.IsZero() && m.setting != InFormat5 { // an answer's time does not wait for the fold
			g.early += g.start - before
		}
	}
	if moved {
		m.compact()
	}
}

// ExtendWaits lets the unready events whose deadlines lie between two times wait until the second, but none for over most in all.
// It rewrites the whole state if there are any.
func (m *Monitor) ExtendWaits(from, until, most time.Duration) {
	moved := false
	for i := range m.waiting.waiters {
		if w := &m.waiting.waiters[i]; w.deadline >= max(from, 1) && w.deadline < until && w.extended < most {
			by := min(until-w.deadline, most-w.extended)
			w.deadline, w.extended, moved = w.deadline+by, w.extended+by, true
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
	if i, by := m.decodeWaiter(r), decodeDeadline(r); r.Err() == nil {
		m.waiting.waiters[i].extended = by
	}
}
