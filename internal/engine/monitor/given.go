package monitor

import (
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// weighGiven says whether the past of the current event, a trigger, matches its rule's Given.
func (m *Monitor) weighGiven(trigger *rules.Role) rules.Truth {
	c, given := &m.current, trigger.Rule.Given
	if given == nil {
		return rules.True
	}
	m.allowSearch(given)
	found := m.search.Before(trigger.Term, given)
	c.givenCutOff = !m.work.Exhausted() && m.old.SpoilsSearch(trigger, given, found)
	if m.work.Exhausted() || c.givenCutOff || m.isUnsureFor(given) && given.MorePastMaySpoil() || found == rules.False && m.mayLackPast(given) {
		return rules.Unknown
	}
	return found
}

// UnknownGiven begins the message of a rule_error that lies in a Given.
const UnknownGiven = "no match of given is sure: a guard or where"

// giveUnknownGiven gives the verdict of a trigger for which weighGiven has just said Unknown.
func (m *Monitor) giveUnknownGiven(rule *rules.Rule) {
	switch id := m.current.id; {
	case m.work.Exhausted():
		m.out.Say(m.overran(rule))
		m.give(rule, id, verdict.Inconclusive, verdict.Limit)
	case m.mayLackPast(rule.Given):
		m.giveUnsure(rule)
	default:
		m.out.Say(UnknownGiven, unknownCause)
		m.give(rule, id, verdict.Inconclusive, verdict.RuleError)
	}
}
