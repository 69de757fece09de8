package monitor

import (
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// A forbid or assert rule judges a trigger's past, so it would pass whatever nothing links to the trigger.
// Such a rule has one more instance, which gets "unordered" once a trigger and such events are all ready.
// One of them becomes ready last, and no fact follows that one. So it is enough to look when a trigger comes,
// and when an event comes that can be the newest of a match. See journal/unordered.md.

// tracks reports whether the monitor still looks for a rule's unlinked events.
func (m *Monitor) tracks(rule *rules.Rule) bool {
	return rule.Unordered && m.format != untrackedFormat && !m.decided.Has(rule.Index) && !m.isWithdrawn(rule)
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

// trackTrigger looks for facts that make a rule unordered with the current event, a sure trigger.
func (m *Monitor) trackTrigger(role *rules.Role) {
	rule, current := role.Rule, len(m.history.facts)
	if rule.Kind == rules.Assert {
		if f := m.search.NewestBeside(m.search.Sure(rule.Assertion.Totalled)); f != none && m.old.MayBeLinked(rule, f, current) {
			m.cutOff(rule)
		} else if f != none {
			m.out.SayEvent(f)
			m.giveUnordered(rule, f, current)
		}
		return
	}
	m.allowSearch(rule)
	if found, ended := m.search.Beside(rule); ended {
		m.endTracking(rule, found)
	}
}

// trackStep looks for a trigger that is concurrent with a match whose newest event is the current one.
func (m *Monitor) trackStep(role *rules.Role) {
	rule := role.Rule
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
	if found, ended := m.search.TriggerBeside(rule, plan); ended {
		m.endTracking(rule, found)
	} else if m.flags&forgotTriggers != 0 {
		m.markFor(rule, verdict.Limit, "the key has too many triggers of rule "+wording.Clip(rule.Name)+" to tell whether all are linked to event "+wording.Name(m.current.id))
	}
}

// endTracking gives the verdict of a search beside a trigger that has ended early.
func (m *Monitor) endTracking(rule *rules.Rule, found bool) {
	switch s := &m.search; {
	case s.Exhausted(): // a "not" term may have been left unchecked
		m.overran(rule)
	case found && m.old.SpoilsMatchBeside(rule):
		m.cutOff(rule)
	case found:
		m.out.SayMatch(rule)
		m.giveUnordered(rule, s.Unlinked(), s.Trigger())
	}
}

// trackTotalled looks for a trigger that is concurrent with the current event, whose type the rule totals.
func (m *Monitor) trackTotalled(rule *rules.Rule) {
	if t := m.search.NewestBeside(m.search.Sure(rule.When)); t != none && m.old.MayBeLinked(rule, t, len(m.history.facts)) {
		m.cutOff(rule)
	} else if t != none {
		m.out.SayEvent(len(m.history.facts))
		m.giveUnordered(rule, len(m.history.facts), t)
	}
}

// UnlinkedTo stands before the trigger in the message of an "unordered" verdict.
const UnlinkedTo = ", which no context links to "

// giveUnordered ends the message that names the unlinked events. One of those and the trigger are each a fact or the current event.
func (m *Monitor) giveUnordered(rule *rules.Rule, unlinked, trigger int) {
	switch {
	case m.isMisled(rule):
		m.out.PutAside()
		m.markLate(rule)
	case m.isTried(rule):
		m.out.PutAside()
		m.markAfterTrial(rule, "a missing link")
	default:
		m.out.BlameUnlinked(unlinked, trigger)
		m.out.Say(UnlinkedTo)
		m.out.SayEvent(trigger)
		m.give(rule, event.ID{}, verdict.Inconclusive, verdict.Unordered)
	}
	m.decide(rule)
}
