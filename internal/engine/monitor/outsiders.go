package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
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

// predatesConnector reports whether a fact can be a sure match for a role that NeedsSure only because it came before a connector was known.
func (m *Monitor) predatesConnector(role *rules.Role, f int) bool {
	return m.rules.AnyUnnamed() && m.doubts.flags&connected == 0 && m.rules.Unnamed(role.Rule, m.history.factID(f).Source) != nil
}

// followsOutsider reports whether the current event's past may have one.
func (m *Monitor) followsOutsider(rule *rules.Rule) bool {
	if !m.hasOutsider(rule) {
		return false
	}
	defer m.work.Excuse(m.work.Charged())
	return m.flagsOf(rule)&outsiders != 0 || m.search.InPast(len(m.history.facts), m.outsidersOf(rule), nil)
}

// racesOutsider reports whether the current event may only seem to be concurrent with one.
func (m *Monitor) racesOutsider(rule *rules.Rule) bool {
	return rule.Pattern.Concurrent && m.rules.Unnamed(rule, "") != nil && m.hasOutsider(rule)
}

func (m *Monitor) hasOutsider(rule *rules.Rule) bool {
	return len(rule.Followers) > 0 && (m.flagsOf(rule)&outsiders != 0 || !m.outsidersOf(rule).Empty())
}

// outsidersOf returns those among the facts.
func (m *Monitor) outsidersOf(rule *rules.Rule) *order.Selection {
	h, s := &m.history, &m.notesOn(rule).outsiders
	m.work.Visit(len(h.facts) - s.Seen())
	fits := func(term *rules.Term) bool {
		role := term.Role(m.typeOf(s.Seen()))
		return role != nil && m.markOf(s.Seen(), role.Index).Truth(search.Guard) != rules.False
	}
	for s.Seen() < len(h.facts) {
		s.Cover(slices.ContainsFunc(rule.Followers, fits) && !m.rules.Logged(rule, h.factID(s.Seen()).Source))
	}
	return s
}

// noteOutsiders flags the rules that have one among the first facts. The cut may drop it for lack of the very edge that is in doubt.
func (m *Monitor) noteOutsiders(old int) {
	for _, rule := range m.rules.Rules {
		for _, subject := range [...]*rules.Rule{rule, rule.Given} {
			if subject != nil && m.flagsOf(rule)&outsiders == 0 && m.hasOutsider(subject) && m.outsidersOf(subject).Facts().NextFrom(0) < old {
				m.commit(m.appendRuleFlags(rule.Index, outsiders))
			}
		}
	}
}
