package search

import "rove.example/rove/internal/engine/rules"

// barred reports whether an event between a barrier's two picks rules the match out.
func (s *Search) barred(b *rules.Barrier) bool {
	// An unknown x counts against a sure match, and only a sure x counts against any.
	s.sure = !s.sure
	found := s.findBetween(b)
	s.sure = !s.sure
	return found
}

func (s *Search) findBetween(b *rules.Barrier) bool {
	from, to := s.Picked(b.From), s.Picked(b.To)
	if from >= to {
		return false
	}
	c := &s.others
	c.Open(s.g, s.Matching(b.Term, Guard, s.sure), to, to, nil)
	c.From(from + 1)
	if s.g.Large() {
		s.Join(c, b.Checks, b.Term, rules.Own, EveryLevel)
	}
	for x := c.Next(); x > from && !s.Exhausted(); x = c.Next() {
		s.pickFact(&s.own, b.Term, x)
		if s.failedOf(b.Checks) == nil && s.g.Before(from, x) && s.inWindow(b.Term, &s.own) {
			return true
		}
	}
	return false
}
