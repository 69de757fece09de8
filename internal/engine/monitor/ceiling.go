package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
)

// More events never make an until rule false. So an instance can't be complete while its rule would be false even if
// every event since the oldest open trigger counted for it, and some more. Until then no event is tried against it.
// See journal/instances-that-stay-open.md.

// ceiling is that bound for one rule. It changes no verdict, and the state has nothing of it.
type ceiling struct {
	// tally has all facts from floor on, whatever their order and time.
	tally
	floor  int
	totals []rules.Ceiling
	usable bool // each total has one
	// short has the triggers that are not complete under those, or are hopeless.
	short set
	// tries counts the instances that it has lately failed to rule out.
	tries int
}

// raiseCeiling brings that of a rule up to date.
func (m *Monitor) raiseCeiling(rule *rules.Rule, x *triggerIndex) {
	s, c, totals, facts := &m.search, &x.ceiling, rule.Assertion.Totals, len(m.history.facts)
	if slices.ContainsFunc(totals, func(t *rules.Total) bool { return t.ReadsTrigger && t.Element != nil }) {
		return
	}
	holds := c.usable
	if c.subtotals == nil || c.tries > facts-c.floor { // which pays for a closer one
		floor := c.floor
		for floor < facts && x.open(&m.instances, floor) == none {
			floor++
		}
		if c.tries, holds = 0, false; c.subtotals == nil || floor > c.floor {
			*c = ceiling{tally: tally{floor, make([]rules.Subtotal, len(totals))}, floor: floor, totals: make([]rules.Ceiling, len(totals))}
		}
	}
	for k, total := range totals {
		members := m.matching(total.Term, guardLayer, true).facts
		for f := c.seen; f < facts && !s.stopped(); f++ {
			if s.visits++; members.has(f) {
				m.pickFact(&s.own, total.Term, f)
				m.addCounted(total, &c.subtotals[k])
			}
		}
		holds = holds && c.totals[k].Holds(total, &c.subtotals[k])
	}
	if c.seen = facts; holds {
		return
	}
	c.usable, c.short = true, append(c.short[:0], x.hopeless...)
	for k, total := range totals {
		over, ok := total.CeilingOver(&c.subtotals[k], &c.totals[k])
		c.totals[k], c.usable = over, c.usable && ok
	}
}

// fallsShort reports whether a trigger's rule is not true under the ceiling, and notes it if so.
func (m *Monitor) fallsShort(rule *rules.Rule, c *ceiling, trigger int) bool {
	s := &m.search
	if !c.usable {
		return false
	}
	m.pickFact(&s.trigger, rule.When, trigger)
	s.totals = s.totals[:0]
	for _, total := range c.totals {
		s.totals = append(s.totals, total.Value)
	}
	for i := range rule.Assertion.Checks {
		check := &rule.Assertion.Checks[i]
		s.loadArgs(check, none)
		// A check that has all its arguments may be unknown only because the ceiling is too large.
		truth := s.evaluator.Test(check.Condition)
		if truth == rules.False || truth == rules.Unknown && slices.ContainsFunc(s.evaluator.Args, (*rules.Value).Missing) {
			c.short.add(trigger)
			return true
		}
	}
	c.tries++
	return false
}
