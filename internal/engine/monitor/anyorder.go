package monitor

import (
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// seekEarlierAnswer satisfies an instance that has just opened, if an event that was ready before its trigger answers it.
// Later events answer it as they do for any expect rule. See journal/order-any.md.
func (m *Monitor) seekEarlierAnswer(rule *rules.Rule, i int) {
	s, in, plan := &m.search, m.instances.At(i), rule.Plans[0]
	c, level := &m.derived.scratch, &plan.Levels[0]
	m.allowSearch(rule)
	s.Start(plan, true)
	s.Pick(rules.Trigger, rule.When, in.Trigger())
	c.Open(&m.history.Graph, m.search.Sure(level.Term), in.Trigger(), none, nil)
	if m.history.Large() {
		m.search.Join(c, level.Checks, level.Term, 0, search.EveryLevel)
	}
	allowed := m.allowed(in)
	for f := c.Next(); f != none; f = c.Next() {
		if allowed != allTime && m.history.Large() && m.stampsOf(rule, level.Term).skips(c, f, allowed) {
			continue
		}
		if s.Charge(effort.Candidate); s.Exhausted() {
			m.giveUp(rule, i)
			return
		}
		if m.missed(in, f) {
			continue
		}
		if s.Pick(0, level.Term, f); m.search.FailedCheck(0) == nil {
			m.conclude(rule, func() { m.out.SayMatch(rule) }, i)
			return
		}
	}
	if m.old.LostSince(rule, allowed.from) {
		m.doubtTrigger(rule, in.Trigger())
	}
}

// stamps has the times of a term's facts below seen.
type stamps struct {
	periods
	seen int
}

func (m *Monitor) stampsOf(rule *rules.Rule, term *rules.Term) periods {
	x := &m.notesOn(rule).stamps
	for ; x.seen < len(m.history.facts) && !m.work.Stopped(); x.seen++ {
		if m.work.Visit(1); m.search.Sure(term).Facts().Has(x.seen) {
			x.add(x.seen, periodOf(m.stampOf(x.seen)))
		}
	}
	return x.periods
}
