package search

import (
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
)

// Only concurrent events can lack a link, and most keys have few. Without this, a search for a linkable match
// would try every pair of a chain's events for every trigger.

// looseEnds has, for one arrow of a pattern, the facts below seen at either end that are concurrent with one at the other.
type looseEnds struct {
	from, to bitset.Set
	seen     int
}

// looseInto returns those of the arrow that leads to a level, or nil if it is the first of its chain.
func (s *Search) looseInto(i int) *looseEnds {
	levels := s.plan.Levels
	if i+1 == len(levels) || levels[i+1].Next != i {
		return nil
	}
	defer s.Excuse(s.Charged())
	l := &s.notesOn(levels[i].Term, Guard, false).loose
	from, to := s.Possible(levels[i+1].Term), s.Possible(levels[i].Term)
	for ; l.seen < s.g.Facts() && !s.Stopped(); l.seen++ {
		if from.Facts().Has(l.seen) && s.addConcurrent(&l.to, to, l.seen) {
			l.from.Add(l.seen)
		}
		if to.Facts().Has(l.seen) && s.addConcurrent(&l.from, from, l.seen) {
			l.to.Add(l.seen)
		}
	}
	return l
}

// addConcurrent adds the members below a fact that are not in its past, and reports whether there are any.
func (s *Search) addConcurrent(into *bitset.Set, among *order.Selection, f int) bool {
	c := &s.scratch
	c.Open(s.g, among, f, none, nil)
	c.NotBefore(f)
	newest := c.Next()
	c.Skip(*into)
	c.Reconsider()
	for other := newest; other != none; other = c.Next() {
		into.Add(other)
	}
	return newest != none
}

// dropUnlinkable drops the facts at which no linkable match of a level's chain can end.
func (s *Search) dropUnlinkable(i int) {
	own := s.looseInto(i)
	if own == nil {
		return
	}
	for k := i + 1; s.looseInto(k) != nil; k++ {
		if len(s.looseInto(k).to) > 0 {
			return
		}
	}
	l, linked := &s.levels[i], s.Matching(s.plan.Levels[i].Term, Prefix, false)
	for block, word := range linked.Facts() {
		l.dropped[block] |= ^(word | own.to.Word(block))
	}
}

// dropFollowers drops facts that follow the pick of the level's next step.
func (s *Search) dropFollowers(l *level, step *rules.Level) {
	loose, next := s.looseInto(step.Next), s.picks[step.Next].fact
	for block := next >> 6; block < len(l.among.Facts()); block++ {
		l.dropped[block] |= ^(bitset.BitsBelow(block, next) | loose.from.Word(block))
	}
}

// HasLooseArrow reports whether the two ends of an arrow have concurrent facts. If none has, only links to the trigger can be missing.
func (s *Search) HasLooseArrow(rule *rules.Rule) bool {
	s.Start(rule.Plans[0], false)
	for i := range rule.Plans[0].Levels {
		if l := s.looseInto(i); l != nil && len(l.to) > 0 {
			return true
		}
	}
	return false
}
