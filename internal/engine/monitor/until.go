package monitor

import (
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// The state has nothing for an until rule but its facts and its open instances. Each instance's totals are
// worked out when an event first needs them, and then only added to. See journal/until.md.

// BecameTrueWith stands before the event in the message of an until rule that is satisfied.
const BecameTrueWith = " became true with "

// judgeUntilAtOnce satisfies an instance that has just opened, if it needs no event.
func (m *Monitor) judgeUntilAtOnce(rule *rules.Rule, i int) {
	if m.reached(rule, i, len(m.history.facts)-1) {
		m.conclude(rule, func() { m.out.SayAssertion(rule, " is true with no further event") }, i)
	}
}

func isCounted(role *rules.Role) bool {
	return role.Use == rules.AsTotal && role.Rule.Kind == rules.Until
}

// judgeCounted satisfies the open instances that the current event completes, which surely matches the term of a total.
func (m *Monitor) judgeCounted(role *rules.Role) {
	f := len(m.history.facts) - 1
	if emitted := m.current.emitted; m.MayBeLate(emitted) || m.answersBacklog(m.current.typ) {
		m.noteLate(f, emitted)
	}
	m.count(role, f)
}

// count satisfies the open instances that a fact completes in the role of a total.
func (m *Monitor) count(role *rules.Role, f int) {
	rule, s := role.Rule, &m.search
	s.AllowAll() // the work depends on when the monitor was loaded, which must not change a verdict
	m.derived.answers = m.derived.answers[:0]
	x, at := m.openTriggers(&m.derived.triggers, rule, f, f), periodOf(m.stampOf(f))
	isOpen := func(t int) bool { return x.open(&m.instances, t) != none }
	if short, usable := s.RaiseCeiling(rule, &x.ceiling, isOpen, x.hopeless); usable {
		m.derived.triggers.Skip(short)
	}
	if m.worthJoining() {
		s.JoinCounting(&m.derived.triggers, rule, role.Term, f)
	}
	for t, i := m.nextOpen(&m.derived.triggers, x, at); t != none && !s.Stopped(); t, i = m.nextOpen(&m.derived.triggers, x, at) {
		if !m.missed(m.instances.At(i), f) && !s.FallsShort(rule, &x.ceiling, t) && m.reached(rule, i, t) {
			m.derived.answers = append(m.derived.answers, i)
		}
	}
	m.conclude(rule, func() {
		m.out.SayAssertion(rule, BecameTrueWith)
		m.out.SayEvent(f)
	}, m.derived.answers...)
}

// reached reports whether an until rule is true of the facts that follow the trigger of an instance, and were in time for it.
func (m *Monitor) reached(rule *rules.Rule, i, trigger int) bool {
	x := &m.notesOn(rule).triggers
	if x.revised != m.instances.Revised() {
		x.tallies, x.revised = nil, m.instances.Revised()
	}
	t := x.tallies[i]
	m.search.StartCounting(rule, trigger)
	if reached, _ := m.search.Reached(rule, &t, func(f int) bool { return m.missed(m.instances.At(i), f) }); reached {
		delete(x.tallies, i)
		return true
	}
	if !t.Empty(trigger) {
		if x.tallies == nil {
			x.tallies = map[int]search.Tally{}
		}
		x.tallies[i] = t
	}
	return false
}
