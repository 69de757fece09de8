package search

import (
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
)

// A match lies beside a trigger if none of its events is or follows that, and one is concurrent with it.

// Beside looks for a sure match beside the event being judged, which is a trigger. It reports whether it has ended early,
// with one or because the work is exhausted.
func (s *Search) Beside(rule *rules.Rule) (found, ended bool) {
	// If some event of a match is concurrent with the trigger, so is the last of its chain.
	for _, plan := range rule.Plans {
		for i := range plan.Levels {
			level := &plan.Levels[i]
			if level.Next != rules.None || s.NewestBeside(s.Matching(level.Term, layerOf(i), true)) == none {
				continue
			}
			s.pickFact(&s.trigger, rule.When, s.g.Facts())
			s.fixed = 0
			if found := s.matchBeside(plan, i); found || s.Exhausted() {
				return found, true
			}
		}
	}
	return false, false
}

// TriggerBeside is Beside for any trigger, and a match of a plan whose newest event is the one being judged.
func (s *Search) TriggerBeside(rule *rules.Rule, plan *rules.Plan) (found, ended bool) {
	c, first := &s.triggers, &plan.Levels[0]
	c.OpenBeside(s.g, s.Sure(rule.When))
	for t, tried := c.Next(), 0; t != none; t, tried = c.Next(), tried+1 {
		s.pickFact(&s.trigger, rule.When, t)
		s.fixed = 1
		if found := s.matchBeside(plan, 0); found || s.Exhausted() {
			return found, true
		}
		if !plan.ReadsTrigger && !rule.Pattern.EndsWithNot() {
			// Whatever follows this trigger also follows those in its past, so they fail too.
			s.skipPastOf(c, t, tried == 0)
		}
		if tried == 0 {
			s.pickFact(&s.picks[0], first.Term, s.g.Facts())
			s.Join(c, first.Checks, rule.When, rules.Trigger, 1)
		}
	}
	return false, false
}

// Unlinked returns the event of such a match that is concurrent with its trigger.
func (s *Search) Unlinked() int { return s.picks[s.unlinked].fact }

// NewestBeside returns the newest member of a selection that is concurrent with the event being judged, or -1.
func (s *Search) NewestBeside(among *order.Selection) int {
	if among.Empty() {
		return none
	}
	s.scratch.OpenBeside(s.g, among)
	return s.scratch.Next()
}

// matchBeside looks for a sure match beside the trigger, which is concurrent with the event of level unlinked.
func (s *Search) matchBeside(plan *rules.Plan, unlinked int) (found bool) {
	s.beside, s.unlinked = true, unlinked
	s.Charge(effort.Candidate)
	switch first := plan.Levels[0].Term; {
	case !s.prepare(plan, rules.True):
	case s.fixed == 0:
		_, found = s.fill(0)
	default:
		if s.pickFact(&s.picks[0], first, s.g.Facts()); s.inWindow(first, &s.picks[0]) {
			_, found = s.try(0)
		}
	}
	s.beside = false
	return found
}

// skipPastOf makes the iterator of triggers leave out the facts that happened before one.
func (s *Search) skipPastOf(c *Iterator, f int, first bool) {
	if !s.g.Large() {
		return
	}
	if first {
		s.skipped = s.skipped.Emptied(bitset.BlocksFor(s.g.Facts()))
		c.Skip(s.skipped)
	}
	for band := 0; band*bitset.BandSize < f; band++ {
		var past bitset.Row
		s.g.PastOf(&past, f, band)
		skipped := s.skipped.Row(band)
		past.Include(&skipped)
		copy(s.skipped[band*bitset.BandBlocks:], past[:])
	}
	c.Reconsider()
}

// dropForTrigger drops from a level at the end of a chain the facts that the trigger's past rules out.
func (s *Search) dropForTrigger(i int) {
	switch l := &s.levels[i]; {
	case i == s.unlinked:
		l.dropped = s.g.AppendShadow(l.dropped, s.trigger.fact, nil)
	case l.not != nil:
		l.dropped = s.g.AppendShadow(l.dropped, s.trigger.fact, l.not)
	}
}
