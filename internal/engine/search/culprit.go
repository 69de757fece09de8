package search

import (
	"rove.example/rove/internal/engine/effort"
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

func (s *Search) servicesOf(term *rules.Term) *services {
	known, members := &s.notesOn(term, Guard, false).services, s.Possible(term).Facts()
	for f := len(known.of); f < s.g.Facts(); f++ {
		var service string
		if members.Has(f) {
			service = s.facts.Service(f)
			if s.Visit(serviceWork); known.first == "" || service < known.first {
				known.first = service
			}
		}
		known.of = append(known.of, service)
	}
	return known
}

// Culprit replaces the sure match in the picks with the one that it blames, among those that stand, and returns that service.
// No verdict depends on that, so it settles for the best that a short search finds.
func (s *Search) Culprit(rule *rules.Rule, stands func() bool) (service string) {
	known := s.servicesOf(rule.Pattern.Chains[0][0].Term)
	s.Allow(effort.Reduced)
	for service = s.firstService(rule); service > known.first; service = s.firstService(rule) {
		if !s.Replace(func() bool { return s.matchFromBefore(rule, known, service) && stands() }) {
			break
		}
	}
	return service
}

// matchFromBefore looks for a sure match whose first event's service sorts before another.
func (s *Search) matchFromBefore(rule *rules.Rule, known *services, service string) bool {
	for _, plan := range rule.Plans {
		for i := range plan.Levels {
			if !takesFirstEvent(rule, plan, i) || s.Exhausted() || !s.prepare(plan, rules.True) {
				continue
			}
			l := &s.levels[i]
			for f := range l.among.Facts().Members() {
				if s.Charge(1); known.of[f] >= service {
					l.dropped.Add(f)
				}
			}
			if _, ok := s.fill(0); ok {
				return true
			}
		}
	}
	return false
}

// takesFirstEvent reports whether a level has the pattern's first term, or could swap events with that.
func takesFirstEvent(rule *rules.Rule, plan *rules.Plan, level int) bool {
	for plan.Levels[level].Twin != rules.None {
		level = plan.Levels[level].Twin
	}
	return plan.Levels[level].Term == rule.Pattern.Chains[0][0].Term
}

// firstService names that of the first event of the match in the picks.
func (s *Search) firstService(rule *rules.Rule) (first string) {
	for i := range s.plan.Levels {
		if takesFirstEvent(rule, s.plan, i) {
			if service := s.facts.Service(s.picks[i].fact); first == "" || service < first {
				first = service
			}
		}
	}
	return first
}
