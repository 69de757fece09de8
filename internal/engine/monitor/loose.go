package monitor

import "rove.example/rove/internal/engine/rules"

// Only concurrent events can lack a link, and most keys have few. Without this, a search for a linkable match
// would try every pair of a chain's events for every trigger.

// looseEnds has, for one arrow of a pattern, the facts below seen at either end that are concurrent with one at the other.
type looseEnds struct {
	from, to set
	seen     int
}

// looseInto returns those of the arrow that leads to a level, or nil if it is the first of its chain.
func (m *Monitor) looseInto(i int) *looseEnds {
	s, levels := &m.search, m.search.plan.Levels
	if i+1 == len(levels) || levels[i+1].Next != i {
		return nil
	}
	defer s.excuse(s.evaluator.Work)
	l := &s.notesOn(levels[i].Term, guardLayer, false).loose
	from, to := m.matching(levels[i+1].Term, guardLayer, false), m.matching(levels[i].Term, guardLayer, false)
	for ; l.seen < len(m.history.facts) && !s.stopped(); l.seen++ {
		if from.facts.has(l.seen) && m.addConcurrent(&l.to, to, l.seen) {
			l.from.add(l.seen)
		}
		if to.facts.has(l.seen) && m.addConcurrent(&l.from, from, l.seen) {
			l.to.add(l.seen)
		}
	}
	return l
}

// addConcurrent adds the members below a fact that are not in its past, and reports whether there are any.
func (m *Monitor) addConcurrent(into *set, among *selection, f int) bool {
	c := &m.search.spare
	m.open(c, among, f, none, nil)
	c.apart = f
	newest := m.next(c)
	c.skip = *into
	c.reconsider()
	for other := newest; other != none; other = m.next(c) {
		into.add(other)
	}
	return newest != none
}

// dropUnlinkable drops the facts at which no linkable match of a level's chain can end.
func (m *Monitor) dropUnlinkable(i int) {
	s, own := &m.search, m.looseInto(i)
	if own == nil {
		return
	}
	for k := i + 1; m.looseInto(k) != nil; k++ {
		if len(m.looseInto(k).to) > 0 {
			return
		}
	}
	l, linked := &s.levels[i], m.matching(s.plan.Levels[i].Term, prefixLayer, false)
	for block, word := range linked.facts {
		l.dropped[block] |= ^(word | own.to.word(block))
	}
}

// dropFollowers drops facts that follow the pick of the level's next step.
func (m *Monitor) dropFollowers(l *level, step *rules.Level) {
	loose, next := m.looseInto(step.Next), m.search.picks[step.Next].fact
	for block := next >> 6; block < len(l.among.facts); block++ {
		l.dropped[block] |= ^(bitsBelow(block, next) | loose.from.word(block))
	}
}
