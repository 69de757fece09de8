package monitor

import (
	"math/bits"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// runningTotal has a total for each step, over the facts at or before it. Each starts from that of a step
// that it follows, so it costs as much as the facts that are new there. See journal/totals.md.
type runningTotal struct {
	// ofStep has places in subtotals, which most steps share with the one before.
	ofStep    []int32
	subtotals []rules.Subtotal
	// ofBlock serves a Scoped rule in place of those. It has the subtotals of the full blocks that were wholly in sight.
	ofBlock []rules.Subtotal
}

func (r *runningTotal) reset() {
	r.ofStep, r.subtotals, r.ofBlock = r.ofStep[:0], r.subtotals[:0], r.ofBlock[:0]
}

// judgeAssertion gives the verdict of an assert rule on the current event, a sure trigger.
func (m *Monitor) judgeAssertion(role *rules.Role) {
	rule, s, id := role.Rule, &m.search, m.current.id
	m.allowSearch()
	s.trigger, s.sure, s.totals = m.pickCurrent(role), false, s.totals[:0]
	for _, total := range rule.Assertion.Totals {
		subtotal := m.totalOfPast(rule, total)
		if own := total.Term.Role(m.current.typ); own != nil {
			s.own = m.pickCurrent(own)
			m.addOwn(total, &subtotal, m.current.guards[own.Index])
		}
		s.totals = append(s.totals, total.Result(&subtotal))
	}
	switch truth := m.truthOf(rule.Assertion.Checks); {
	case s.exhausted():
		m.out.say(m.overran(rule))
		m.give(rule, id, verdict.Inconclusive, verdict.Limit)
	case m.current.unsure && rule.Since != nil, m.current.mayLackPast() && !rule.Assertion.Stands(truth):
		m.giveUnsure(rule)
	case truth == rules.True:
		m.sayAssertion(rule, " is true")
		m.give(rule, id, verdict.Satisfied, verdict.Match)
	case truth == rules.False:
		m.sayAssertion(rule, " is false")
		m.give(rule, id, verdict.Violated, verdict.NoMatch)
	default:
		m.sayAssertion(rule, unknownCause)
		m.give(rule, id, verdict.Inconclusive, verdict.RuleError)
	}
}

func (m *Monitor) sayAssertion(rule *rules.Rule, result string) {
	m.out.say(clip(rule.Assertion.Source))
	m.sayWhere(rule)
	m.out.say(clip(rule.ScopeText()), result)
}

// totalOfPast returns a total over what its rule sees of the current event's past.
func (m *Monitor) totalOfPast(rule *rules.Rule, total *rules.Total) (subtotal rules.Subtotal) {
	h, s := &m.history, &m.search
	members, shared := m.matching(total.Term, guardLayer, false), h.large() && !total.ReadsTrigger
	if shared && !rule.Scoped() {
		return m.runTotal(total, members)
	}
	c := &s.others
	m.open(c, members, len(h.facts), len(h.facts), nil)
	var doubtful set
	if rule.Scoped() {
		doubtful = m.narrowTo(c, rule, total.Term)
	}
	if h.large() {
		m.join(c, total.Checks, total.Term, rules.Own, everyLevel)
	}
	for f := m.next(c); f != none && !s.exhausted(); f = m.next(c) {
		switch block := f >> 6; {
		case doubtful.has(f):
			m.pickFact(&s.own, total.Term, f)
			m.addOwn(total, &subtotal, rules.Unknown)
		case shared && block < len(h.facts)>>6 && c.word|bitIn(block, f) == members.facts[block] && c.word&doubtful.word(block) == 0:
			s.evaluator.Merge(total, &subtotal, m.totalOfBlock(total, members, block))
			c.word = 0
		default:
			m.addFact(total, &subtotal, f)
		}
	}
	return subtotal
}

// totalOfBlock returns a total over all its members in a full block.
func (m *Monitor) totalOfBlock(total *rules.Total, members *selection, block int) rules.Subtotal {
	s := &m.search
	r := &s.notesOn(total.Term, guardLayer, false).total
	r.ofBlock = append(r.ofBlock, make([]rules.Subtotal, max(0, block+1-len(r.ofBlock)))...)
	if r.ofBlock[block].Events() == 0 {
		defer s.excuse(s.evaluator.Work)
		for word := members.facts[block]; word != 0; word &= word - 1 {
			m.addFact(total, &r.ofBlock[block], block<<6+bits.TrailingZeros64(word))
		}
	}
	return r.ofBlock[block]
}

// runTotal is totalOfPast by way of the running total, which it brings up to date.
func (m *Monitor) runTotal(total *rules.Total, members *selection) rules.Subtotal {
	h, s := &m.history, &m.search
	r := &s.notesOn(total.Term, guardLayer, false).total
	if len(r.ofStep) == 0 {
		r.ofStep, r.subtotals = append(r.ofStep, 0), append(r.subtotals, rules.Subtotal{})
	}
	defer s.excuse(s.evaluator.Work)
	for step := len(r.ofStep); step < len(h.steps) && !s.stopped(); step++ {
		base, subtotal := m.totalBefore(total, members, r, h.linksOf(int32(step)))
		if f := int(h.steps[step].fact); members.facts.has(f) {
			m.addFact(total, &subtotal, f)
		}
		if subtotal.Events() != r.subtotals[base].Events() {
			base, r.subtotals = int32(len(r.subtotals)), append(r.subtotals, subtotal)
		}
		r.ofStep = append(r.ofStep, base)
	}
	if s.stopped() {
		return rules.Subtotal{}
	}
	_, subtotal := m.totalBefore(total, members, r, m.current.links)
	return subtotal
}

// totalBefore returns the total over the past that l gives, and the place of the subtotal that it started from.
func (m *Monitor) totalBefore(total *rules.Total, members *selection, r *runningTotal, l links) (base int32, subtotal rules.Subtotal) {
	h := &m.history
	var fullest int32
	alike := l.spelled == nil
	for _, step := range h.someSteps(l) {
		place := r.ofStep[step]
		alike = alike && (place == base || place == 0 || base == 0)
		if r.subtotals[place].Events() > r.subtotals[base].Events() {
			base, fullest = place, step
		}
	}
	subtotal = r.subtotals[base]
	if alike {
		return base, subtotal
	}
	for band := 0; band*bandSize <= int(members.newest); band++ {
		pasts := h.column(band, nil)
		known := h.rowAt(pasts, fullest)
		if known == fullRow {
			continue
		}
		var fresh row
		h.gather(&fresh, pasts, l)
		fresh.exclude(&h.rows[known])
		for i, word := range fresh {
			block := band*bandBlocks + i
			for word &= members.facts.word(block); word != 0 && !m.search.stopped(); word &= word - 1 {
				m.addFact(total, &subtotal, block*blockSize+bits.TrailingZeros64(word))
			}
		}
	}
	return base, subtotal
}

func (m *Monitor) addFact(total *rules.Total, subtotal *rules.Subtotal, f int) {
	m.pickFact(&m.search.own, total.Term, f)
	m.addOwn(total, subtotal, m.markOf(f, total.Term.Role(m.typeOf(f)).Index).truth(guardLayer))
}

// addOwn adds the search's own pick, given what the part of the guard that reads only that event says.
func (m *Monitor) addOwn(total *rules.Total, subtotal *rules.Subtotal, guard rules.Truth) {
	s := &m.search
	s.evaluator.Work += candidateWork
	if guard != rules.False {
		guard = min(guard, m.truthOf(total.Checks))
	}
	if guard == rules.False {
		return
	}
	if total.Element != nil {
		s.loadArgs(total.Element, none)
	}
	s.evaluator.Add(total, subtotal, guard)
}

// truthOf says whether all checks hold.
func (m *Monitor) truthOf(checks []rules.Check) rules.Truth {
	truth := rules.True
	for i := 0; i < len(checks) && truth != rules.False; i++ {
		m.search.loadArgs(&checks[i], none)
		truth = min(truth, m.search.evaluator.Test(checks[i].Condition))
	}
	return truth
}
