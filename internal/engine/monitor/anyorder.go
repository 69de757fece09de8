package monitor

import "rove.example/rove/internal/engine/rules"

// seekEarlierAnswer satisfies an instance that has just opened, if an event that was ready before its trigger answers it.
// Later events answer it as they do for any expect rule. See journal/order-any.md.
func (m *Monitor) seekEarlierAnswer(rule *rules.Rule, i int) {
	s, g, plan := &m.search, m.instances.groupOf(i), rule.Plans[0]
	c, level := &s.spare, &plan.Levels[0]
	m.allowSearch(rule)
	s.start(plan, true)
	m.pickFact(&s.trigger, rule.When, int(g.fact))
	m.open(c, m.matching(level.Term, guardLayer, true), int(g.fact), none, nil)
	if m.history.large() {
		m.join(c, level.Checks, level.Term, 0, everyLevel)
	}
	allowed := m.allowed(g, rule)
	for f := m.next(c); f != none; f = m.next(c) {
		if allowed != allTime && m.history.large() && m.stampsOf(level.Term).skips(c, f, allowed) {
			continue
		}
		if s.evaluator.Work += candidateWork; s.exhausted() {
			m.giveUp(rule, i)
			return
		}
		if m.missed(rule, i, f) {
			continue
		}
		if m.pickFact(&s.picks[0], level.Term, f); m.failedCheck(0) == nil {
			m.conclude(rule, func() { m.sayMatch(rule, plan) }, i)
			return
		}
	}
	if m.anyLoss(rule, allLosses, func(l loss) bool { return l.latest.Unix() >= allowed.from }) {
		m.doubtTrigger(rule, int(g.fact))
	}
}

// stamps has the times of a term's facts below seen.
type stamps struct {
	periods
	seen int
}

func (m *Monitor) stampsOf(term *rules.Term) periods {
	x := &m.search.notesOn(term, guardLayer, true).stamps
	for ; x.seen < len(m.history.facts) && !m.search.stopped(); x.seen++ {
		if m.search.visits++; m.matching(term, guardLayer, true).facts.has(x.seen) {
			x.add(x.seen, periodOf(m.stampOf(x.seen)))
		}
	}
	return x.periods
}
