package monitor

import "rove.example/rove/internal/engine/rules"

// barred reports whether an event between a barrier's two picks rules the match out.
func (m *Monitor) barred(b *rules.Barrier) bool {
	s := &m.search
	// An unknown x counts against a sure match, and only a sure x counts against any.
	s.sure = !s.sure
	found := m.findBetween(b)
	s.sure = !s.sure
	return found
}

func (m *Monitor) findBetween(b *rules.Barrier) bool {
	s := &m.search
	from, to := s.factAt(b.From), s.factAt(b.To)
	if from >= to {
		return false
	}
	c := &s.others
	m.open(c, m.matching(b.Term, guardLayer, s.sure), to, to, nil)
	c.floor = max(c.floor, from+1)
	if m.history.large() {
		m.join(c, b.Checks, b.Term, rules.Own, everyLevel)
	}
	for x := m.next(c); x > from && !s.exhausted(); x = m.next(c) {
		m.pickFact(&s.own, b.Term, x)
		if m.failedOf(b.Checks) == nil && m.happenedBefore(from, x) && m.inWindow(b.Term, &s.own) {
			return true
		}
	}
	return false
}
