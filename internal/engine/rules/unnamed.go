package rules

import (
	"slices"

	"rove.example/rove/internal/model/rulebook"
)

// No token has a connector's event unless a program has asked for that, so any later event may follow it with no edge.
// For just the rules that look for such an event in a past, every event is unsure. See journal/edges-from-connectors.md.
// A database's row has no token either. So it is unsure for the rules that look for a type which that database is not known to give.

// WithConnectors returns the set as it holds beside some connectors. The two sets read each other's monitor states.
func (s *Set) WithConnectors(all []rulebook.Connector) *Set {
	if s == nil || len(all) == 0 && !slices.ContainsFunc(s.entities, func(e *Entity) bool { return len(e.announced) > 0 }) {
		return s
	}
	next := s.copyEntities()
	for _, e := range next.entities {
		e.connectors, e.slots, e.announced = nil, nil, all
		e.backlog = slices.ContainsFunc(all, func(c rulebook.Connector) bool { return c.MayLog(e.Name) })
	}
	for i := range all {
		for _, u := range all[i].Unnamed {
			if e := next.byName[u.Entity]; e != nil {
				e.note(&e.connectors, &all[i], func(t *Term) bool { return u.Type == rulebook.AnyType || t.HasType(u.Type) })
			}
		}
		for _, e := range next.entities {
			if c := &all[i]; c.IsSlot() && c.MayLog(e.Name) {
				foreign := func(name string) bool {
					return !slices.Contains(c.Unnamed, rulebook.Unnamed{Entity: e.Name, Type: name})
				}
				e.note(&e.slots, c, func(t *Term) bool { return t.Any || slices.ContainsFunc(t.Types, foreign) })
			}
		}
	}
	return next
}

// note lists a connector under each rule that looks in a past for a term which matches.
func (e *Entity) note(lists *map[*Rule][]*rulebook.Connector, c *rulebook.Connector, matches func(*Term) bool) {
	for _, rule := range e.Rules {
		for _, r := range []*Rule{rule, rule.Given} {
			if r == nil || slices.Contains((*lists)[r], c) || !slices.ContainsFunc(r.soughtInPasts(), matches) {
				continue
			}
			if *lists == nil {
				*lists = map[*Rule][]*rulebook.Connector{}
			}
			(*lists)[r] = append((*lists)[r], c)
		}
	}
}

// soughtInPasts lists the terms from whose events a further edge could turn a verdict.
func (r *Rule) soughtInPasts() []*Term {
	terms := r.Demanded()
	switch {
	case r.Kind.looksAhead(): // it can only be overdue
		return nil
	case r.Since != nil:
		terms = append(terms, r.Since)
	case r.Kind == Never && !r.Pattern.Concurrent:
		for _, chain := range r.Pattern.Chains {
			terms = slices.DeleteFunc(terms, func(t *Term) bool { return t == chain[len(chain)-1].Term })
		}
	}
	return terms
}

// AnyUnnamed reports whether Unnamed can return a connector.
func (e *Entity) AnyUnnamed() bool { return e.connectors != nil || e.slots != nil }

// MayMiss reports whether Unnamed can return a connector for a rule.
func (e *Entity) MayMiss(r *Rule) bool { return e.connectors[r] != nil || e.slots[r] != nil }

// MayMissConnector is MayMiss for a rule or its Given.
func (e *Entity) MayMissConnector(r *Rule) bool {
	return e.AnyUnnamed() && (e.MayMiss(r) || e.MayMiss(r.Given))
}

// Unnamed returns a connector whose events a rule may miss in the past of a source's event, or whose row that event is, or nil.
func (e *Entity) Unnamed(r *Rule, source string) *rulebook.Connector {
	for _, c := range e.connectors[r] {
		if !c.Orders(source) {
			return c
		}
	}
	for _, c := range e.slots[r] {
		if c.Orders(source) {
			return c
		}
	}
	return nil
}

// Logged reports whether a source belongs to a log that orders itself, and that is all which a rule may miss.
func (e *Entity) Logged(r *Rule, source string) bool {
	if e.connectors[r] != nil {
		return e.Unnamed(r, source) == nil
	}
	return e.Unnamed(r, source) == nil && slices.ContainsFunc(e.announced, func(c rulebook.Connector) bool { return c.Orders(source) })
}

// noteFollowers sets Followers.
func (r *Rule) noteFollowers() {
	terms := []*Term{r.Since}
	for _, step := range slices.Concat(r.Pattern.Chains...) {
		if terms = append(terms, step.Not); step.Term.UsesPast {
			terms = append(terms, step.Term)
		}
	}
	r.Followers = slices.DeleteFunc(terms, func(t *Term) bool { return t == nil })
	for _, t := range r.Followers {
		t.Follower = true
	}
}

// NoOtherConnector says among those of a file that there are no more, whatever its sources are called.
var NoOtherConnector = rulebook.Connector{Name: "no other"}

// KnowsConnector reports whether WithConnectors was given one for a topic, or for spans if that is empty.
func (e *Entity) KnowsConnector(topic string) bool {
	return slices.ContainsFunc(e.announced, func(c rulebook.Connector) bool { return c.Topic() == topic || c.Name == NoOtherConnector.Name })
}

// MayHaveBacklog reports whether a connector of a topic may send the entity's events. One whose events are followed does not list them.
func (e *Entity) MayHaveBacklog() bool { return e.backlog }
