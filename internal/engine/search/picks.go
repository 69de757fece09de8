package search

import (
	"slices"
	"time"

	"rove.example/rove/internal/engine/rules"
)

// pick is the event that a term has been given.
type pick struct {
	fact   int // len(facts) for the event being judged
	slots  []int
	values []rules.Value
}

func (p *pick) value(path int) *rules.Value { return &p.values[p.slots[path]] }

func (s *Search) pickFact(p *pick, term *rules.Term, f int) {
	if p.fact, p.slots = f, nil; len(term.Paths) > 0 {
		p.slots, p.values = s.facts.Values(term, f)
	}
}

func (s *Search) pickAt(level int) *pick {
	switch level {
	case rules.Trigger:
		return &s.trigger
	case rules.Own:
		return &s.own
	}
	return &s.picks[level]
}

// Pick gives a level a fact, or the event being judged, in the role of a term. The level may be rules.Trigger or rules.Own.
// It is for a caller that tries facts itself.
func (s *Search) Pick(level int, term *rules.Term, f int) { s.pickFact(s.pickAt(level), term, f) }

// Plan returns that of the last search. If that has found a match, the plan's levels have its events.
func (s *Search) Plan() *rules.Plan { return s.plan }

// Picked returns the event of a level, which may be rules.Trigger.
func (s *Search) Picked(level int) int { return s.pickAt(level).fact }

// Trigger returns the last that was picked.
func (s *Search) Trigger() int { return s.trigger.fact }

// PickOf returns the event of the level that has a term.
func (s *Search) PickOf(term *rules.Term) int {
	level := 0
	for s.plan.Levels[level].Term != term {
		level++
	}
	return s.picks[level].fact
}

// AnyPicked reports whether the event of some level passes a test.
func (s *Search) AnyPicked(test func(f int) bool) bool {
	return slices.ContainsFunc(s.picks, func(p pick) bool { return test(p.fact) })
}

// Replace has another search look for a better match, and keeps the present one if that fails.
func (s *Search) Replace(another func() (found bool)) (replaced bool) {
	plan, picks := s.plan, slices.Clone(s.picks)
	if another() {
		return true
	}
	s.Start(plan, true)
	copy(s.picks, picks)
	return false
}

// StatedWithin returns the "within" that the event being judged states as a rule's trigger.
func (s *Search) StatedWithin(rule *rules.Rule) (within time.Duration, ok bool) {
	s.pickFact(&s.trigger, rule.When, s.g.Facts())
	s.loadArgs(&rule.Stated.Check, none)
	return s.Evaluator.Within(rule)
}
