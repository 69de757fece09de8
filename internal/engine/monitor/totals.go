package monitor

import (
	"math"
	"math/bits"
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// runningTotal has a total for each step, over the facts at or before it. Each starts from that of a step
// that it follows, so it costs as much as the facts that are new there. See journal/totals.md.
type runningTotal struct {
	// ofStep has places in subtotals, which most steps share with the one before.
	ofStep    []int32
	subtotals []rules.Subtotal
	// copied counts the values that were added to the sets of those. Where flows often join, that grows with the square of the facts.
	copied int
	// sights serves in place of those for a Scoped rule, or once too much is copied. The one that was used last comes first.
	sights []sight
}

// sight is some facts that a trigger has seen, and the total over them.
type sight struct {
	facts    set
	subtotal rules.Subtotal
}

// maxSights is how many flows of a key can each go on from their last.
const maxSights = 8

// copiesPerFact bounds runningTotal.copied.
const copiesPerFact = 4

func (r *runningTotal) reset() {
	r.ofStep, r.subtotals, r.sights, r.copied = r.ofStep[:0], r.subtotals[:0], r.sights[:0], 0
}

// judgeAssertion gives the verdict of an assert rule on the current event, a sure trigger.
func (m *Monitor) judgeAssertion(role *rules.Role) {
	rule, s, id := role.Rule, &m.search, m.current.id
	m.allowSearch(rule)
	s.trigger, s.sure, s.totals, s.oldestTotalled = m.pickCurrent(role), false, s.totals[:0], len(m.history.facts)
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
	case m.cutSpoilsTotals(rule, truth):
		m.giveCutOff(rule)
	case m.isUnsureFor(rule) && rule.Since != nil, m.mayLackPast(rule) && !rule.Assertion.Stands(truth):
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
		if run, ok := m.runTotal(total, members); ok {
			return run
		}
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
	s.inSight = s.inSight.emptied(blocksFor(len(h.facts)))
	for f := m.next(c); f != none && !s.exhausted(); f = m.next(c) {
		s.oldestTotalled = min(s.oldestTotalled, f)
		switch {
		case doubtful.has(f):
			m.pickFact(&s.own, total.Term, f)
			m.addOwn(total, &subtotal, rules.Unknown)
		case shared:
			s.inSight[f>>6] |= bitIn(f>>6, f) | c.word&^doubtful.word(f>>6)
			c.word &= doubtful.word(f >> 6)
		default:
			m.addFact(total, &subtotal, f)
		}
	}
	if oldest := s.inSight.nextFrom(c.floor); oldest != none {
		// A window leaves these behind one by one. Until it has, the total of the others only grows.
		for f := oldest; rule.Window != nil && f>>6 == oldest>>6; f = s.inSight.nextFrom(f) {
			m.addFact(total, &subtotal, f)
			s.inSight.drop(f)
		}
		s.oldestTotalled = min(s.oldestTotalled, oldest)
		rest := subtotal
		subtotal = m.totalInSight(total, s.inSight)
		s.evaluator.Merge(total, &subtotal, rest)
	}
	return subtotal
}

// totalInSight returns a total over some facts. It starts from an earlier trigger's, if that had no others.
func (m *Monitor) totalInSight(total *rules.Total, facts set) rules.Subtotal {
	s := &m.search
	if facts.within(nil) {
		return rules.Subtotal{}
	}
	r := &s.notesOn(total.Term, guardLayer, false).total
	i := slices.IndexFunc(r.sights, func(earlier sight) bool { return earlier.facts.within(facts) })
	if i < 0 {
		r.sights = append(r.sights[:min(len(r.sights), maxSights-1)], sight{})
		i = len(r.sights) - 1
	}
	seen := r.sights[i]
	defer s.excuse(s.evaluator.Work)
	for block, word := range facts {
		for word &^= seen.facts.word(block); word != 0 && !s.stopped(); word &= word - 1 {
			m.addFact(total, &seen.subtotal, block<<6+bits.TrailingZeros64(word))
		}
	}
	copy(r.sights[1:], r.sights[:i])
	r.sights[0] = sight{append(seen.facts[:0], facts...), seen.subtotal}
	return seen.subtotal
}

// runTotal is totalOfPast by way of the running total, which it brings up to date. It fails once that takes too much memory.
func (m *Monitor) runTotal(total *rules.Total, members *selection) (_ rules.Subtotal, ok bool) {
	h, s := &m.history, &m.search
	r := &s.notesOn(total.Term, guardLayer, false).total
	if r.copied == math.MaxInt {
		return rules.Subtotal{}, false
	}
	if len(r.ofStep) == 0 {
		r.ofStep, r.subtotals = append(r.ofStep, 0), append(r.subtotals, rules.Subtotal{})
	}
	defer s.excuse(s.evaluator.Work)
	for step := len(r.ofStep); step < len(h.steps) && !s.stopped(); step++ {
		base, subtotal := m.totalBefore(total, members, r, h.linksOf(int32(step)))
		if f := int(h.steps[step].fact); members.facts.has(f) {
			m.addFact(total, &subtotal, f)
		}
		if r.copied += subtotal.Events() - r.subtotals[base].Events(); total.Distinct() && r.copied > copiesPerFact*max(len(h.facts), promisedEvents) {
			*r = runningTotal{copied: math.MaxInt}
			return rules.Subtotal{}, false
		}
		if subtotal.Events() != r.subtotals[base].Events() {
			base, r.subtotals = int32(len(r.subtotals)), append(r.subtotals, subtotal)
		}
		r.ofStep = append(r.ofStep, base)
	}
	if s.stopped() {
		return rules.Subtotal{}, true
	}
	_, subtotal := m.totalBefore(total, members, r, m.current.links)
	return subtotal, true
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

// addFact adds a fact, with all that it stands in for.
func (m *Monitor) addFact(total *rules.Total, subtotal *rules.Subtotal, f int) {
	ev := &m.search.evaluator
	var s standIn
	if m.isOld(f) {
		s = m.cut.standIns[member{f, total.Term.Index}]
	}
	switch {
	case s.copies > 0:
		m.addItself(total, &s.subtotal, f)
		ev.Merge(total, subtotal, ev.Multiple(total, s.subtotal, s.copies))
	case s.subtotal.Events() > 0:
		ev.Merge(total, subtotal, s.subtotal)
	default:
		m.addItself(total, subtotal, f)
	}
}

func (m *Monitor) addItself(total *rules.Total, subtotal *rules.Subtotal, f int) {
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
