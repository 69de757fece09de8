package search

import (
	"iter"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
)

// Tally is an until instance's totals over the facts below seen. The zero value has none.
type Tally struct {
	seen      int
	subtotals []rules.Subtotal
}

// Empty reports whether no fact has come since its trigger.
func (t *Tally) Empty(trigger int) bool { return t.seen <= trigger+1 }

// Missed reports whether a fact came too late to count for an instance. A nil one lets all count.
type Missed func(f int) bool

// StartCounting makes a fact the trigger of an until rule.
func (s *Search) StartCounting(rule *rules.Rule, trigger int) {
	s.pickFact(&s.trigger, rule.When, trigger)
	s.sure = true
}

// Reached brings the trigger's tally up to date, and reports whether the rule is true of it, and how many facts it has looked at.
func (s *Search) Reached(rule *rules.Rule, t *Tally, missed Missed) (reached bool, looked int) {
	if t.subtotals == nil {
		*t = Tally{s.trigger.fact + 1, make([]rules.Subtotal, len(rule.Assertion.Totals))}
	}
	charged := s.Charged()
	s.totals = s.totals[:0]
	for k, total := range rule.Assertion.Totals {
		for f := range s.CandidatesFor(total, t.seen, s.g.Facts()) {
			if looked++; s.CountsFor(total, f, missed) {
				s.addCounted(total, &t.subtotals[k])
			}
		}
		s.totals = append(s.totals, total.Result(&t.subtotals[k]))
	}
	s.Excuse(charged)
	t.seen = s.g.Facts()
	return s.TruthOf(rule.Assertion.Checks) == rules.True, looked
}

// JoinCounting narrows an iterator over an until rule's triggers to those for which a fact may count in the role of a term.
func (s *Search) JoinCounting(c *Iterator, rule *rules.Rule, term *rules.Term, f int) {
	s.pickFact(&s.own, term, f)
	s.sure = true
	s.Join(c, rule.Assertion.TotalOf(term).Checks, rule.When, rules.Trigger, EveryLevel)
}

// CandidatesFor yields the facts from floor on and below limit that may count for the search's trigger.
func (s *Search) CandidatesFor(total *rules.Total, floor, limit int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if floor == limit {
			return
		}
		c := &s.others
		c.Open(s.g, s.Sure(total.Term), limit, none, nil)
		if c.From(floor); limit-floor > bitset.BlockSize {
			s.Join(c, total.Checks, total.Term, rules.Own, EveryLevel)
		}
		for f := c.Next(); f >= floor && !s.Stopped() && yield(f); f = c.Next() {
			s.Charge(effort.Candidate)
		}
	}
}

// CountsFor reports whether such a fact counts. It is then the search's own pick.
func (s *Search) CountsFor(total *rules.Total, f int, missed Missed) bool {
	if !s.g.Before(s.trigger.fact, f) || missed != nil && missed(f) {
		return false
	}
	s.pickFact(&s.own, total.Term, f)
	return s.TruthOf(total.Checks) == rules.True
}

// AddCounted adds a fact that counts, with all that it stands in for.
func (s *Search) AddCounted(total *rules.Total, subtotal *rules.Subtotal, f int) {
	s.pickFact(&s.own, total.Term, f)
	s.addCounted(total, subtotal)
}

// addCounted is AddCounted for the search's own pick.
func (s *Search) addCounted(total *rules.Total, subtotal *rules.Subtotal) {
	if others := s.facts.StandIn(total.Term, s.own.fact); others.Subtotal.Events() > 0 {
		s.Evaluator.Merge(total, subtotal, others.Subtotal)
		return
	}
	if total.Element != nil {
		s.loadArgs(total.Element, none)
	}
	s.Evaluator.AddKnown(total, subtotal)
}
