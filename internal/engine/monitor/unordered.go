package monitor

import (
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// A forbid or assert rule judges a trigger's past, so it would pass whatever nothing links to the trigger.
// Such a rule has one more instance, which gets "unordered" once a trigger and such events are all ready.
// One of them becomes ready last, and no fact follows that one. So it is enough to look when a trigger comes,
// and when an event comes that can be the newest of a match. See journal/unordered.md.

// tracks reports whether the monitor still looks for a rule's unlinked events.
func (m *Monitor) tracks(rule *rules.Rule) bool {
	return rule.Unordered && m.format != untrackedFormat && !m.instances.decided.has(rule.Index) && !m.isWithdrawn(rule)
}

// track looks for unlinked events once the current event surely matches a role.
func (m *Monitor) track(role *rules.Role) {
	switch role.Use {
	case rules.AsTrigger:
		m.trackTrigger(role)
	case rules.AsStep:
		m.trackStep(role)
	case rules.AsTotalled:
		m.trackTotalled(role.Rule)
	default:
	}
}

// openUnlinked starts c on the members of a selection that are concurrent with the current event.
func (m *Monitor) openUnlinked(c *cursor, among *selection) {
	m.open(c, among, len(m.history.facts), none, nil)
	h := &m.history
	if c.apart = len(h.facts); h.large() && h.followsAll(m.current.links, len(h.facts)) {
		c.limit = 0
	}
}

// newestUnlinked returns the newest of those, or none.
func (m *Monitor) newestUnlinked(among *selection) int {
	if among.newest == none {
		return none
	}
	m.openUnlinked(&m.search.spare, among)
	return m.next(&m.search.spare)
}

// trackTrigger looks for facts that make a rule unordered with the current event, a sure trigger.
func (m *Monitor) trackTrigger(role *rules.Role) {
	rule, s, current := role.Rule, &m.search, len(m.history.facts)
	if rule.Kind == rules.Assert {
		if f := m.newestUnlinked(m.matching(rule.Assertion.Totalled, guardLayer, true)); f != none && m.mayBeLinked(rule, f, current) {
			m.cutOff(rule)
		} else if f != none {
			m.sayEvent(f)
			m.giveUnordered(rule, f, current)
		}
		return
	}
	m.allowSearch(rule)
	// If some event of a match is concurrent with the trigger, so is the last of its chain.
	for _, plan := range rule.Plans {
		for i := range plan.Levels {
			level := &plan.Levels[i]
			if level.Next != rules.None || m.newestUnlinked(m.matching(level.Term, layerOf(i), true)) == none {
				continue
			}
			s.trigger, s.fixed = m.pickCurrent(role), 0
			found := m.matchBeside(plan, i, nil)
			if m.endsTracking(rule, found) {
				return
			}
		}
	}
}

// trackStep looks for a trigger that is concurrent with a match whose newest event is the current one.
func (m *Monitor) trackStep(role *rules.Role) {
	rule, s := role.Rule, &m.search
	var plan *rules.Plan
	for _, p := range rule.Plans {
		if p.Levels[0].Term == role.Term {
			plan = p
		}
	}
	if plan == nil {
		return
	}
	m.allowSearch(rule)
	m.openUnlinked(&s.triggers, m.matching(rule.When, guardLayer, true))
	for t, tried := m.next(&s.triggers), 0; t != none; t, tried = m.next(&s.triggers), tried+1 {
		m.pickFact(&s.trigger, rule.When, t)
		s.fixed = 1
		found := m.matchBeside(plan, 0, role)
		if m.endsTracking(rule, found) {
			return
		}
		if !plan.ReadsTrigger && !rule.Pattern.EndsWithNot() {
			// Whatever follows this trigger also follows those in its past, so they fail too.
			m.skipPastOf(&s.triggers, t)
		}
		if tried == 0 {
			s.picks[0] = m.pickCurrent(role)
			m.join(&s.triggers, plan.Levels[0].Checks, rule.When, rules.Trigger, 1)
		}
	}
	if m.flags&forgotTriggers != 0 {
		m.markFor(rule, verdict.Limit, "the key has too many triggers of rule "+clip(rule.Name)+" to tell whether all are linked to event "+name(m.current.id))
	}
}

// skipPastOf makes the cursor of triggers leave out the facts that happened before one.
func (m *Monitor) skipPastOf(c *cursor, f int) {
	s := &m.search
	if !m.history.large() {
		return
	}
	if c.skip == nil {
		s.skipped = s.skipped.emptied(blocksFor(len(m.history.facts)))
		c.skip = s.skipped
	}
	for band := 0; band*bandSize < f; band++ {
		var past row
		m.pastOf(&past, f, band)
		skipped := c.skip.row(band)
		past.include(&skipped)
		copy(c.skip[band*bandBlocks:], past[:])
	}
	c.reconsider()
}

// endsTracking gives the verdict that the result of matchBeside calls for, and reports whether there was one.
func (m *Monitor) endsTracking(rule *rules.Rule, found bool) bool {
	switch s := &m.search; {
	case s.exhausted(): // a "not" term may have been left unchecked
		m.overran(rule)
	case found && m.cutSpoilsMatchBeside(rule):
		m.cutOff(rule)
	case found:
		m.sayMatch(rule, s.plan)
		m.giveUnordered(rule, s.picks[s.unlinked].fact, s.trigger.fact)
	default:
		return false
	}
	return true
}

// trackTotalled looks for a trigger that is concurrent with the current event, whose type the rule totals.
func (m *Monitor) trackTotalled(rule *rules.Rule) {
	if t := m.newestUnlinked(m.matching(rule.When, guardLayer, true)); t != none && m.mayBeLinked(rule, t, len(m.history.facts)) {
		m.cutOff(rule)
	} else if t != none {
		m.sayEvent(len(m.history.facts))
		m.giveUnordered(rule, len(m.history.facts), t)
	}
}

// UnlinkedTo stands before the trigger in the message of an "unordered" verdict.
const UnlinkedTo = ", which no context links to "

// giveUnordered ends the message that names the unlinked events. One of those and the trigger are each a fact or the current event.
func (m *Monitor) giveUnordered(rule *rules.Rule, unlinked, trigger int) {
	switch {
	case m.isMisled(rule):
		m.out.putAside()
		m.markLate(rule)
	case m.isTried(rule):
		m.out.putAside()
		m.markAfterTrial(rule, "a missing link")
	default:
		m.blameUnlinked(unlinked, trigger)
		m.out.say(UnlinkedTo)
		m.sayEvent(trigger)
		m.give(rule, event.ID{}, verdict.Inconclusive, verdict.Unordered)
	}
	m.decide(rule)
}

// matchBeside looks for a sure match in which no event is or follows the search's trigger, and that of
// level unlinked is concurrent with it. If newest is set, level 0 takes the current event in that role.
func (m *Monitor) matchBeside(plan *rules.Plan, unlinked int, newest *rules.Role) (found bool) {
	s := &m.search
	s.beside, s.unlinked = true, unlinked
	s.evaluator.Work += candidateWork
	switch {
	case !m.prepare(plan, rules.True):
	case newest == nil:
		_, found = m.fill(0)
	default:
		if s.picks[0] = m.pickCurrent(newest); m.inWindow(newest.Term, &s.picks[0]) {
			_, found = m.try(0)
		}
	}
	s.beside = false
	return found
}

// dropForTrigger drops from a level at the end of a chain the facts that the trigger's past rules out.
func (m *Monitor) dropForTrigger(i int) {
	s := &m.search
	switch l := &s.levels[i]; {
	case i == s.unlinked:
		l.dropped = m.appendShadow(l.dropped, s.trigger.fact, nil)
	case l.not != nil:
		l.dropped = m.appendShadow(l.dropped, s.trigger.fact, l.not)
	}
}

// appendShadow fills an empty set with the facts that a member of by separates from an anchor. If by is nil, that is its whole past.
func (m *Monitor) appendShadow(shadow set, anchor int, by *selection) set {
	h := &m.history
	if !h.large() {
		past := m.smallPastOf(anchor)
		if by != nil {
			past &^= m.orderedInSmall(&cursor{anchor: anchor, not: by, apart: none})
		}
		return append(shadow, past)
	}
	for band := 0; band*bandSize < len(h.facts); band++ {
		var out row
		if by == nil {
			m.pastOf(&out, anchor, band)
		} else {
			h.gather(&out, h.column(band, by), m.linksTo(anchor))
		}
		shadow = append(shadow, out[:]...)
		m.search.evaluator.Work += bandBlocks
	}
	return shadow
}
