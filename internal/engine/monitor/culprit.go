package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
)

// A search finds the match that arrived last. A forbid rule blames the one whose first event's service sorts first,
// so the order of arrival does not choose. See journal/bugs/blame-depends-on-arrival.md.

// services has that of each fact which may match a term.
type services struct {
	of    []string // by fact
	first string
}

// serviceWork is that of naming a source's service.
const serviceWork = 64

func (m *Monitor) servicesOf(term *rules.Term) *services {
	known, members := &m.search.notesOn(term, guardLayer, false).services, m.matching(term, guardLayer, false).facts
	source, service := none, ""
	for f := len(known.of); f < len(m.history.facts); f++ {
		if at := m.history.placeOf(f); members.has(f) && at.source != source {
			source, service = at.source, m.serviceOf(f)
			if m.search.visits += serviceWork; known.first == "" || service < known.first {
				known.first = service
			}
		}
		known.of = append(known.of, service)
	}
	return known
}

// blameCulprit replaces the sure match in the picks with the one that it blames, and returns its plan.
// No verdict depends on that, so it settles for the best that a short search finds.
func (m *Monitor) blameCulprit(trigger *rules.Role, plan *rules.Plan) *rules.Plan {
	rule, s, first := trigger.Rule, &m.search, trigger.Rule.Pattern.Chains[0][0].Term
	known := m.servicesOf(first)
	s.allow(true)
	for blamed := m.firstService(rule, plan); blamed > known.first; blamed = m.firstService(rule, plan) {
		picks := slices.Clone(s.picks)
		better := m.matchFromBefore(rule, known, blamed)
		if better == nil || m.cutSpoilsSearch(trigger, rule, rules.True) {
			s.start(plan, true)
			copy(s.picks, picks)
			break
		}
		plan = better
	}
	m.out.finding.From = m.firstService(rule, plan)
	return plan
}

// matchFromBefore looks for a sure match whose first event's service sorts before another. It returns nil if it finds none.
func (m *Monitor) matchFromBefore(rule *rules.Rule, known *services, service string) *rules.Plan {
	s := &m.search
	for _, plan := range rule.Plans {
		for i := range plan.Levels {
			if !takesFirstEvent(rule, plan, i) || s.exhausted() || !m.prepare(plan, rules.True) {
				continue
			}
			l := &s.levels[i]
			for f := range l.among.facts.members() {
				if s.evaluator.Work++; known.of[f] >= service {
					l.dropped.add(f)
				}
			}
			if _, ok := m.fill(0); ok {
				return plan
			}
		}
	}
	return nil
}

// takesFirstEvent reports whether a level has the pattern's first term, or could swap events with that.
func takesFirstEvent(rule *rules.Rule, plan *rules.Plan, level int) bool {
	for plan.Levels[level].Twin != rules.None {
		level = plan.Levels[level].Twin
	}
	return plan.Levels[level].Term == rule.Pattern.Chains[0][0].Term
}

// firstService names that of the first event of the match in the picks.
func (m *Monitor) firstService(rule *rules.Rule, plan *rules.Plan) (first string) {
	for i := range plan.Levels {
		if takesFirstEvent(rule, plan, i) {
			if service := m.serviceOf(m.search.picks[i].fact); first == "" || service < first {
				first = service
			}
		}
	}
	return first
}
