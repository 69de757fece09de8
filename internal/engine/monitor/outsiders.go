package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/rulebook"
)

// An event of a log follows all that log's earlier ones, so its past is exact. An event of any other source may follow
// some of them with no edge. It is an outsider of a rule if it fits one of the rule's Followers, and only that can
// make the rule misjudge the log's own events. See journal/bugs/a-logs-events-doubted-without-cause.md.

// unnamed returns a connector from whose events a rule may miss an edge that matters for the current event, or nil.
func (m *Monitor) unnamed(rule *rules.Rule) *rulebook.Connector {
	c := m.rules.Unnamed(rule, m.current.id.Source)
	if log := m.rules.Unnamed(rule, ""); c == nil && log != nil && m.followsOutsider(rule) {
		return log
	}
	return c
}

// mayMissEdge reports whether a rule may miss one from a connector's event, to the current event or to any outsider.
func (m *Monitor) mayMissEdge(rule *rules.Rule) bool {
	return m.rules.MayMiss(rule) && (m.rules.Unnamed(rule, m.current.id.Source) != nil || m.hasOutsider(rule))
}

// predatesConnector reports whether a fact can be a sure match for a role only because it came before a connector was known.
func (m *Monitor) predatesConnector(role *rules.Role, f int) bool {
	return role.Term.NeedsSure && m.rules.AnyUnnamed() && m.doubts.flags&connected == 0 && m.rules.Unnamed(role.Rule, m.history.factID(f).Source) != nil
}

// followsOutsider reports whether the current event's past may have one.
func (m *Monitor) followsOutsider(rule *rules.Rule) bool {
	if !m.hasOutsider(rule) {
		return false
	}
	defer m.search.excuse(m.search.evaluator.Work)
	return m.flagsOf(rule)&outsiders != 0 || m.inPast(m.outsidersOf(rule), nil)
}

// racesOutsider reports whether the current event may only seem to be concurrent with one.
func (m *Monitor) racesOutsider(rule *rules.Rule) bool {
	return rule.Pattern.Concurrent && m.rules.Unnamed(rule, "") != nil && m.hasOutsider(rule)
}

func (m *Monitor) hasOutsider(rule *rules.Rule) bool {
	return len(rule.Followers) > 0 && (m.flagsOf(rule)&outsiders != 0 || m.outsidersOf(rule).newest != none)
}

// outsidersOf returns those among the facts.
func (m *Monitor) outsidersOf(rule *rules.Rule) *selection {
	h, s := &m.history, m.search.outsiders.at(m.subjectOf(rule), guardLayer, false)
	s.renew(m.search.epoch)
	m.search.visits += int64(len(h.facts) - s.seen)
	fits := func(term *rules.Term) bool {
		role := term.Role(m.typeOf(s.seen))
		return role != nil && m.markOf(s.seen, role.Index).truth(guardLayer) != rules.False
	}
	for ; s.seen < len(h.facts); s.seen++ {
		if s.makeRoom(); slices.ContainsFunc(rule.Followers, fits) && !m.rules.Logged(rule, h.factID(s.seen).Source) {
			s.add(s.seen)
		}
	}
	return s
}

// noteOutsiders flags the rules that have an old one. The cut may drop it for lack of the very edge that is in doubt.
func (c *cutter) noteOutsiders() {
	for _, rule := range c.rules.Rules {
		for _, subject := range [...]*rules.Rule{rule, rule.Given} {
			if subject != nil && c.flagsOf(rule)&outsiders == 0 && c.hasOutsider(subject) && c.outsidersOf(subject).facts.nextFrom(0) < c.facts {
				c.commit(c.appendRuleFlags(rule.Index, outsiders))
			}
		}
	}
}
