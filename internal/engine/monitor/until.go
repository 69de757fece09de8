package monitor

import (
	"iter"

	"rove.example/rove/internal/engine/rules"
)

// The state has nothing for an until rule but its facts and its open instances. Each instance's totals are
// worked out when an event first needs them, and then only added to. See journal/until.md.

// tally is an until instance's totals over the facts below seen.
type tally struct {
	seen      int
	subtotals []rules.Subtotal
}

// BecameTrueWith stands before the event in the message of an until rule that is satisfied.
const BecameTrueWith = " became true with "

// judgeUntilAtOnce satisfies an instance that has just opened, if it needs no event.
func (m *Monitor) judgeUntilAtOnce(rule *rules.Rule, i int) {
	if m.reached(rule, i, len(m.history.facts)-1) {
		m.conclude(rule, func() { m.sayAssertion(rule, " is true with no further event") }, i)
	}
}

func isCounted(role *rules.Role) bool {
	return role.Use == rules.AsTotal && role.Rule.Kind == rules.Until
}

// judgeCounted satisfies the open instances that the current event completes, which surely matches the term of a total.
func (m *Monitor) judgeCounted(role *rules.Role) {
	f := len(m.history.facts) - 1
	if emitted := m.current.emitted; m.MayBeLate(emitted) || m.answersBacklog(m.current.typ) {
		m.noteLate(lateFact{f, emitted})
	}
	m.count(role, f)
}

// count satisfies the open instances that a fact completes in the role of a total.
func (m *Monitor) count(role *rules.Role, f int) {
	rule, s := role.Rule, &m.search
	s.unbounded() // the work depends on when the monitor was loaded, which must not change a verdict
	s.sure, s.answers = true, s.answers[:0]
	x, at := m.openTriggers(&s.triggers, rule, f, f), periodOf(m.stampOf(f))
	if m.raiseCeiling(rule, x); x.ceiling.usable {
		s.triggers.skip = x.ceiling.short
	}
	if m.worthJoining() {
		m.pickFact(&s.own, role.Term, f)
		m.join(&s.triggers, rule.Assertion.TotalOf(role.Term).Checks, rule.When, rules.Trigger, everyLevel)
	}
	for t, i := m.nextOpen(&s.triggers, x, at); t != none && !s.stopped(); t, i = m.nextOpen(&s.triggers, x, at) {
		if !m.missed(rule, i, f) && !m.fallsShort(rule, &x.ceiling, t) && m.reached(rule, i, t) {
			s.answers = append(s.answers, i)
		}
	}
	m.conclude(rule, func() {
		m.sayAssertion(rule, BecameTrueWith)
		m.sayEvent(f)
	}, s.answers...)
}

// reached reports whether an until rule is true of the facts that follow the trigger of an instance, and were in time for it.
func (m *Monitor) reached(rule *rules.Rule, i, trigger int) bool {
	s := &m.search
	x := &s.notesOn(rule.When, guardLayer, true).triggers
	if x.revised != m.instances.revised {
		x.tallies, x.revised = nil, m.instances.revised
	}
	t, known := x.tallies[i]
	if !known {
		t = tally{trigger + 1, make([]rules.Subtotal, len(rule.Assertion.Totals))}
	}
	m.pickFact(&s.trigger, rule.When, trigger)
	s.sure, s.totals = true, s.totals[:0]
	work := s.evaluator.Work
	for k, total := range rule.Assertion.Totals {
		m.addFollowers(rule, i, total, &t.subtotals[k], t.seen)
		s.totals = append(s.totals, total.Result(&t.subtotals[k]))
	}
	s.excuse(work)
	if m.truthOf(rule.Assertion.Checks) == rules.True {
		delete(x.tallies, i)
		return true
	}
	if t.seen < len(m.history.facts) {
		if x.tallies == nil {
			x.tallies = map[int]tally{}
		}
		x.tallies[i] = tally{len(m.history.facts), t.subtotals}
	}
	return false
}

// addFollowers adds the facts from floor on that count for an instance, whose trigger is the search's. It returns how many it has looked at.
func (m *Monitor) addFollowers(rule *rules.Rule, i int, total *rules.Total, subtotal *rules.Subtotal, floor int) (looked int) {
	for f := range m.candidatesFor(total, floor, len(m.history.facts)) {
		if looked++; m.countsFor(rule, i, total, f) {
			m.addCounted(total, subtotal)
		}
	}
	return looked
}

// candidatesFor yields the facts from floor on and below limit that may count for the search's trigger.
func (m *Monitor) candidatesFor(total *rules.Total, floor, limit int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if floor == limit {
			return
		}
		s, c := &m.search, &m.search.others
		m.open(c, m.matching(total.Term, guardLayer, true), limit, none, nil)
		if c.floor = floor; limit-floor > blockSize {
			m.join(c, total.Checks, total.Term, rules.Own, everyLevel)
		}
		for f := m.next(c); f >= floor && !s.stopped() && yield(f); f = m.next(c) {
			s.evaluator.Work += candidateWork
		}
	}
}

// countsFor reports whether such a fact counts for an instance, or at any time if that is none. It is then the search's own pick.
func (m *Monitor) countsFor(rule *rules.Rule, i int, total *rules.Total, f int) bool {
	if !m.happenedBefore(m.search.trigger.fact, f) || i != none && m.missed(rule, i, f) {
		return false
	}
	m.pickFact(&m.search.own, total.Term, f)
	return m.truthOf(total.Checks) == rules.True
}

// addCounted adds the search's own pick, with all that it stands in for.
func (m *Monitor) addCounted(total *rules.Total, subtotal *rules.Subtotal) {
	s := &m.search
	if others, ok := m.cut.standIns[member{s.own.fact, total.Term.Index}]; ok {
		s.evaluator.Merge(total, subtotal, others.subtotal)
		return
	}
	if total.Element != nil {
		s.loadArgs(total.Element, none)
	}
	s.evaluator.AddKnown(total, subtotal)
}
