package search

import (
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
)

// A match is linkable if none of its events follows the trigger, and it would be a match once the links that the pattern
// asks for were added to the recorded order. Further events can't spoil one, since none lies before an event that is ready.
// So it is enough to look when the instance opens, and when an event comes that could be part of one. See journal/unlinked.md.

// Linkable looks for a match that may be linkable for a trigger. That must give the latest fact to level newest, unless this is -1.
// If it has not come to search, it has not tried, and the work's limit is of no concern.
func (s *Search) Linkable(rule *rules.Rule, trigger, newest int) (found, tried bool) {
	plan := rule.Plans[0]
	s.Start(plan, false)
	s.pickFact(&s.trigger, rule.When, trigger)
	if s.fixed = 0; newest != none {
		s.fixed = 1 << newest
		s.pickFact(&s.picks[newest], plan.Levels[newest].Term, s.g.Facts()-1)
	}
	for k := 1; k < len(plan.Levels); k++ {
		if k != newest && s.openLinkable(k, s.fixed).Next() == none {
			return false, false
		}
	}
	return s.fillLinkable(0), true
}

// fillLinkable gives events to level i and all later ones.
func (s *Search) fillLinkable(i int) bool {
	switch {
	case i == len(s.plan.Levels):
		return s.clearOnceLinked()
	case s.fixed == 1<<i:
		return s.tryLinkable(i)
	}
	c := s.openLinkable(i, 1<<i-1|s.fixed)
	for f := c.Next(); f != none && !s.Exhausted(); f = c.Next() {
		if s.pickFact(&s.picks[i], s.plan.Levels[i].Term, f); s.tryLinkable(i) {
			return true
		}
	}
	return false
}

// openLinkable starts level i's iterator, given the picks of the known levels.
func (s *Search) openLinkable(i int, known uint64) *Iterator {
	step, l, limit := &s.plan.Levels[i], &s.levels[i], s.g.Facts()
	isKnown := func(level int) bool { return level != rules.None && known>>level&1 != 0 }
	if isKnown(step.Twin) {
		limit = s.picks[step.Twin].fact
	}
	c := &l.candidates
	l.among = s.Possible(step.Term)
	c.Open(s.g, l.among, limit, none, nil)
	if step.Not != nil && (step.Next == rules.Trigger || isKnown(step.Next)) {
		l.dropped = s.g.AppendShadow(l.dropped[:0], s.Picked(step.Next), s.Sure(step.Not))
	} else {
		l.dropped = l.dropped.Emptied(len(l.among.Facts()))
	}
	if s.dropUnlinkable(i); isKnown(step.Next) {
		s.dropFollowers(l, step)
	}
	if s.plan.Scope != nil {
		c.From(s.hide(&l.dropped, s.plan.Scope, step.Term, false))
	}
	c.Skip(l.dropped)
	for k := i; k < len(s.plan.Levels) && s.g.Large(); k++ {
		s.Join(c, s.plan.Levels[k].Checks, step.Term, i, known|1<<i)
	}
	return c
}

// tryLinkable tests level i's pick and fills the later levels.
func (s *Search) tryLinkable(i int) bool {
	s.Charge(effort.Candidate)
	f := s.picks[i].fact
	for j := rules.Trigger; j < i; j++ {
		if s.Picked(j) == f {
			return false
		}
	}
	if s.FailedCheck(i) != nil || s.g.Before(s.trigger.fact, f) || !s.inWindow(s.plan.Levels[i].Term, &s.picks[i]) {
		return false
	}
	for k := range s.plan.Levels[i].Barriers {
		if s.barred(&s.plan.Levels[i].Barriers[k]) {
			return false
		}
	}
	later := s.orderOnceLinked(i + 1)
	if later[i]>>i&1 != 0 || s.plan.Concurrent && later[0]|later[i] != 0 {
		return false
	}
	return s.fillLinkable(i + 1)
}

// orderOnceLinked returns, for each of the first n levels, those of them whose events would follow its own. It is valid until the next call.
func (s *Search) orderOnceLinked(n int) []uint64 {
	s.Charge(n * n)
	s.later = s.later.Emptied(n)
	for i := range n {
		for j := range n {
			if s.plan.Levels[i].Next == j || s.g.Before(s.picks[i].fact, s.picks[j].fact) {
				s.later[i] |= 1 << j
			}
		}
	}
	for via := range n {
		for i := range n {
			if s.later[i]>>via&1 != 0 {
				s.later[i] |= s.later[via]
			}
		}
	}
	return s.later
}

// clearOnceLinked reports whether no "not" term or marker would rule the picks out, once the missing links were added.
func (s *Search) clearOnceLinked() bool {
	s.sure = true // only a sure x counts against a match that may be unknown
	defer func() { s.sure = false }()
	for i := range s.plan.Levels {
		level := &s.plan.Levels[i]
		if level.Not != nil && s.barredOnceLinked(&rules.Barrier{Term: level.Not, From: i, To: level.Next}) {
			return false
		}
		if scope := s.plan.Scope; scope != nil && scope.Since != nil && s.barredOnceLinked(&rules.Barrier{Term: scope.Since, From: i, To: rules.Trigger}) {
			return false
		}
		for k := range level.Barriers {
			if s.barredOnceLinked(&level.Barriers[k]) {
				return false
			}
		}
	}
	return true
}

// barredOnceLinked is barred in the order that orderOnceLinked has just worked out for all levels.
func (s *Search) barredOnceLinked(b *rules.Barrier) bool {
	among := s.Sure(b.Term)
	bars := func(x int) bool {
		s.Charge(effort.Candidate)
		s.pickFact(&s.own, b.Term, x)
		return s.followsOnceLinked(x, b.From) && s.failedOf(b.Checks) == nil && s.inWindow(b.Term, &s.own)
	}
	oldest := s.picks[b.From].fact
	for i := range s.later[b.From : b.From+1].Members() {
		oldest = min(oldest, s.picks[i].fact)
	}
	for i := rules.Trigger; i < len(s.picks); i++ {
		leads := i != rules.Trigger && (b.To == rules.Trigger || s.later[i]>>b.To&1 != 0)
		if !leads && i != b.To {
			continue
		}
		end, c := s.Picked(i), &s.others
		if leads && among.Facts().Has(end) && bars(end) {
			return true
		}
		c.Open(s.g, among, end, end, nil)
		if c.From(oldest); s.g.Large() {
			s.Join(c, b.Checks, b.Term, rules.Own, EveryLevel)
		}
		for x := c.Next(); x > oldest && !s.Exhausted(); x = c.Next() {
			if bars(x) {
				return true
			}
		}
	}
	return false
}

// followsOnceLinked reports whether a fact would follow the pick of a level.
func (s *Search) followsOnceLinked(x, level int) bool {
	for i := range s.later[level : level+1].Members() {
		if f := s.picks[i].fact; f == x || s.g.Before(f, x) {
			return true
		}
	}
	return s.g.Before(s.picks[level].fact, x)
}
