package search

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
)

// More events never make an until rule false. So an instance can't be complete while its rule would be false even if
// every event since the oldest open trigger counted for it, and some more. Until then no event is tried against it.
// See journal/instances-that-stay-open.md.

// Ceiling is that bound for one rule. It changes no verdict, and the state has nothing of it.
type Ceiling struct {
	// tally has all facts from floor on, whatever their order and time.
	tally  Tally
	floor  int
	totals []rules.Ceiling
	usable bool // each total has one
	// short has the triggers that are not complete under those, or are hopeless.
	short bitset.Set
	// tries counts the instances that it has lately failed to rule out.
	tries int
}

// RuleOut notes a trigger that no event can complete.
func (c *Ceiling) RuleOut(trigger int) { c.short.Add(trigger) }

// RaiseCeiling brings that of a rule up to date, given which triggers are open, and those that are ruled out.
// If the ceiling is usable, it returns the triggers that are known to fall short.
func (s *Search) RaiseCeiling(rule *rules.Rule, c *Ceiling, isOpen func(int) bool, ruledOut bitset.Set) (short bitset.Set, usable bool) {
	totals, facts := rule.Assertion.Totals, s.g.Facts()
	if slices.ContainsFunc(totals, func(t *rules.Total) bool { return t.ReadsTrigger && t.Element != nil }) {
		return c.short, c.usable
	}
	holds := c.usable
	if c.tally.subtotals == nil || c.tries > facts-c.floor { // which pays for a closer one
		floor := c.floor
		for floor < facts && !isOpen(floor) {
			floor++
		}
		if c.tries, holds = 0, false; c.tally.subtotals == nil || floor > c.floor {
			*c = Ceiling{tally: Tally{floor, make([]rules.Subtotal, len(totals))}, floor: floor, totals: make([]rules.Ceiling, len(totals))}
		}
	}
	for k, total := range totals {
		members := s.Sure(total.Term).Facts()
		for f := c.tally.seen; f < facts && !s.Stopped(); f++ {
			if s.Visit(1); members.Has(f) {
				s.pickFact(&s.own, total.Term, f)
				s.addCounted(total, &c.tally.subtotals[k])
			}
		}
		holds = holds && c.totals[k].Holds(total, &c.tally.subtotals[k])
	}
	if c.tally.seen = facts; holds {
		return c.short, c.usable
	}
	c.usable, c.short = true, append(c.short[:0], ruledOut...)
	for k, total := range totals {
		over, ok := total.CeilingOver(&c.tally.subtotals[k], &c.totals[k])
		c.totals[k], c.usable = over, c.usable && ok
	}
	return c.short, c.usable
}

// FallsShort reports whether a trigger's rule is not true under the ceiling, and notes it if so.
func (s *Search) FallsShort(rule *rules.Rule, c *Ceiling, trigger int) bool {
	if !c.usable {
		return false
	}
	s.pickFact(&s.trigger, rule.When, trigger)
	s.totals = s.totals[:0]
	for _, total := range c.totals {
		s.totals = append(s.totals, total.Value)
	}
	for i := range rule.Assertion.Checks {
		check := &rule.Assertion.Checks[i]
		s.loadArgs(check, none)
		// A check that has all its arguments may be unknown only because the ceiling is too large.
		truth := s.Evaluator.Test(check.Condition)
		if truth == rules.False || truth == rules.Unknown && slices.ContainsFunc(s.Evaluator.Args, (*rules.Value).Missing) {
			c.short.Add(trigger)
			return true
		}
	}
	c.tries++
	return false
}
