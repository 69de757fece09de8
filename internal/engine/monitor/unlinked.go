package monitor

import (
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// A match is linkable if none of its events follows the trigger, and it would be a match once the links that the pattern
// asks for were added to the recorded order. Further events can't spoil one, since none lies before an event that is ready.
// So it is enough to look when the instance opens, and when an event comes that could be part of one. See journal/unlinked.md.

// ButForLinks ends the message of a linkable match.
const ButForLinks = ", but for missing links"

// mayLackEvents reports whether an event that was dropped, or was acknowledged and could be ready, may be missing among the facts.
func (m *Monitor) mayLackEvents() bool {
	return m.flags&(forgetful|suspected) != 0 || m.history.blind || m.hasDrops() || m.lapsed > 0
}

// judgeLinkable ends the open instances that have a linkable match with the current event in the role of a step.
func (m *Monitor) judgeLinkable(role *rules.Role) {
	rule, s, f := role.Rule, &m.search, len(m.history.facts)-1
	plan, at := rule.Plans[0], 0
	for plan.Levels[at].Term != role.Term {
		at++
	}
	if plan.Levels[at].Twin != rules.None {
		return
	}
	m.allowSearch(rule)
	s.start(plan, false)
	x := m.openTriggers(&s.triggers, rule, f, none)
	if s.triggers.apart = f; m.worthJoining() {
		m.pickFact(&s.picks[at], role.Term, f)
		m.join(&s.triggers, plan.Levels[at].Checks, rule.When, rules.Trigger, 1<<at)
	}
	for _, i := m.nextOpen(&s.triggers, x, allTime); i != none && !s.stopped(); _, i = m.nextOpen(&s.triggers, x, allTime) {
		m.seekLinkable(rule, i, at)
	}
}

// seekLinkable ends an open instance if it may have a linkable match. That must give the latest fact to level newest, unless this is none.
func (m *Monitor) seekLinkable(rule *rules.Rule, i, newest int) {
	s, plan := &m.search, rule.Plans[0]
	s.start(plan, false)
	m.pickFact(&s.trigger, rule.When, int(m.instances.groupOf(i).fact))
	if s.fixed = 0; newest != none {
		s.fixed = 1 << newest
		m.pickFact(&s.picks[newest], plan.Levels[newest].Term, len(m.history.facts)-1)
	}
	possible := true
	for k := 1; k < len(plan.Levels) && possible; k++ {
		possible = k == newest || m.next(m.openLinkable(k, s.fixed)) != none
	}
	switch found := possible && m.fillLinkable(0); {
	case possible && s.exhausted():
		m.giveUp(rule, i)
	case found && m.cutSpoilsLinkable(rule):
		m.out.say(m.cutOff(rule))
		m.end(rule, i, verdict.Inconclusive, verdict.Limit)
	case found:
		m.conclude(rule, func() {
			m.sayMatch(rule, plan)
			m.out.say(ButForLinks)
			m.blameMissingLink()
		}, i)
	case !m.isDoubted(rule, s.trigger.fact) && m.cutHidesLinkable(rule, newest):
		m.doubtTrigger(rule, s.trigger.fact)
	}
}

// fillLinkable gives events to level i and all later ones.
func (m *Monitor) fillLinkable(i int) bool {
	s := &m.search
	switch {
	case i == len(s.plan.Levels):
		return m.clearOnceLinked()
	case s.fixed == 1<<i:
		return m.tryLinkable(i)
	}
	c := m.openLinkable(i, 1<<i-1|s.fixed)
	for f := m.next(c); f != none && !s.exhausted(); f = m.next(c) {
		if m.pickFact(&s.picks[i], s.plan.Levels[i].Term, f); m.tryLinkable(i) {
			return true
		}
	}
	return false
}

// openLinkable starts level i's cursor, given the picks of the known levels.
func (m *Monitor) openLinkable(i int, known uint64) *cursor {
	s := &m.search
	step, l, limit := &s.plan.Levels[i], &s.levels[i], len(m.history.facts)
	isKnown := func(level int) bool { return level != rules.None && known>>level&1 != 0 }
	if isKnown(step.Twin) {
		limit = s.picks[step.Twin].fact
	}
	c := &l.candidates
	l.among = m.matching(step.Term, guardLayer, false)
	m.open(c, l.among, limit, none, nil)
	if step.Not != nil && (step.Next == rules.Trigger || isKnown(step.Next)) {
		l.dropped = m.appendShadow(l.dropped[:0], s.factAt(step.Next), m.matching(step.Not, guardLayer, true))
	} else {
		l.dropped = l.dropped.emptied(len(l.among.facts))
	}
	if m.dropUnlinkable(i); isKnown(step.Next) {
		m.dropFollowers(l, step)
	}
	if s.plan.Scope != nil {
		c.floor = m.hide(&l.dropped, s.plan.Scope, step.Term, false)
	}
	c.skip = l.dropped
	for k := i; k < len(s.plan.Levels) && m.history.large(); k++ {
		m.join(c, s.plan.Levels[k].Checks, step.Term, i, known|1<<i)
	}
	return c
}

// factAt returns the pick of a level, or the trigger.
func (s *search) factAt(level int) int {
	if level == rules.Trigger {
		return s.trigger.fact
	}
	return s.picks[level].fact
}

// tryLinkable tests level i's pick and fills the later levels.
func (m *Monitor) tryLinkable(i int) bool {
	s := &m.search
	s.evaluator.Work += candidateWork
	f := s.picks[i].fact
	for j := rules.Trigger; j < i; j++ {
		if s.factAt(j) == f {
			return false
		}
	}
	if m.failedCheck(i) != nil || m.happenedBefore(s.trigger.fact, f) || !m.inWindow(s.plan.Levels[i].Term, &s.picks[i]) {
		return false
	}
	for k := range s.plan.Levels[i].Barriers {
		if m.barred(&s.plan.Levels[i].Barriers[k]) {
			return false
		}
	}
	later := m.orderOnceLinked(i + 1)
	if later[i]>>i&1 != 0 || s.plan.Concurrent && later[0]|later[i] != 0 {
		return false
	}
	return m.fillLinkable(i + 1)
}

// orderOnceLinked returns, for each of the first n levels, those of them whose events would follow its own. It is valid until the next call.
func (m *Monitor) orderOnceLinked(n int) []uint64 {
	s := &m.search
	s.evaluator.Work += int64(n * n)
	s.later = s.later.emptied(n)
	for i := range n {
		for j := range n {
			if s.plan.Levels[i].Next == j || m.happenedBefore(s.picks[i].fact, s.picks[j].fact) {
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
func (m *Monitor) clearOnceLinked() bool {
	s := &m.search
	s.sure = true // only a sure x counts against a match that may be unknown
	defer func() { s.sure = false }()
	for i := range s.plan.Levels {
		level := &s.plan.Levels[i]
		if level.Not != nil && m.barredOnceLinked(&rules.Barrier{Term: level.Not, From: i, To: level.Next}) {
			return false
		}
		if scope := s.plan.Scope; scope != nil && scope.Since != nil && m.barredOnceLinked(&rules.Barrier{Term: scope.Since, From: i, To: rules.Trigger}) {
			return false
		}
		for k := range level.Barriers {
			if m.barredOnceLinked(&level.Barriers[k]) {
				return false
			}
		}
	}
	return true
}

// barredOnceLinked is barred in the order that orderOnceLinked has just worked out for all levels.
func (m *Monitor) barredOnceLinked(b *rules.Barrier) bool {
	s, among := &m.search, m.matching(b.Term, guardLayer, true)
	bars := func(x int) bool {
		s.evaluator.Work += candidateWork
		m.pickFact(&s.own, b.Term, x)
		return m.followsOnceLinked(x, b.From) && m.failedOf(b.Checks) == nil && m.inWindow(b.Term, &s.own)
	}
	oldest := s.picks[b.From].fact
	for i := range s.later[b.From : b.From+1].members() {
		oldest = min(oldest, s.picks[i].fact)
	}
	for i := rules.Trigger; i < len(s.picks); i++ {
		leads := i != rules.Trigger && (b.To == rules.Trigger || s.later[i]>>b.To&1 != 0)
		if !leads && i != b.To {
			continue
		}
		end, c := s.factAt(i), &s.others
		if leads && among.facts.has(end) && bars(end) {
			return true
		}
		m.open(c, among, end, end, nil)
		if c.floor = max(c.floor, oldest); m.history.large() {
			m.join(c, b.Checks, b.Term, rules.Own, everyLevel)
		}
		for x := m.next(c); x > oldest && !s.exhausted(); x = m.next(c) {
			if bars(x) {
				return true
			}
		}
	}
	return false
}

// followsOnceLinked reports whether a fact would follow the pick of a level.
func (m *Monitor) followsOnceLinked(x, level int) bool {
	s := &m.search
	for i := range s.later[level : level+1].members() {
		if f := s.picks[i].fact; f == x || m.happenedBefore(f, x) {
			return true
		}
	}
	return m.happenedBefore(s.picks[level].fact, x)
}
