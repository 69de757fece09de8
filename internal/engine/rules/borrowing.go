package rules

import (
	"cmp"
	"math"
	"slices"
)

// A new rule sees a key's earlier events through the old roles that kept them, which are its donors.

// readsPast reports whether a role matters for events that were ready before a trigger.
func (r *Role) readsPast() bool {
	return r.Use != AsTrigger && r.Kept() && (r.Use != AsTotal || r.Rule.Kind != Until)
}

// TermsOfPast lists the terms of such roles.
func (r *Rule) TermsOfPast() (terms []*Term) {
	for _, role := range r.roles() {
		if role.readsPast() {
			terms = append(terms, role.Term)
		}
	}
	return terms
}

// Monotone reports whether no further event in a trigger's past could undo a match of the rule, or hide events from it.
func (r *Rule) Monotone() bool {
	return !slices.ContainsFunc(r.roles(), func(role Role) bool { return role.Use == AsNot || role.Use == AsMarker })
}

// borrow lets a new rule see the events that old ones kept, and reports whether those are all that it would have kept.
// It gets only some of them if more events could not undo a match. Otherwise it sees none, as if they lay before the key's record.
func (s *Succession) borrow(rule *Rule) (whole bool) {
	donors, monotone := map[*Term][]*Role{}, true
	whole = true
	for _, role := range rule.roles() {
		if !role.readsPast() {
			continue
		}
		monotone, whole = monotone && (role.Use == AsStep || role.Use == AsAwaited), whole && !s.legacy.Thinned
		for _, name := range s.typesOf(role.Term) {
			donor := s.donorOf(role.Term.Role(s.New.Type(name)), s.Old.typeByName[name])
			if whole = whole && donor != nil; donor != nil {
				donors[role.Term] = append(donors[role.Term], donor.reading(role.Term.Paths))
			}
		}
	}
	for term, list := range donors {
		if whole || monotone {
			s.donors[term] = list
		}
	}
	return whole
}

// typesOf names the types under which the old rules would have kept the events of a new term.
func (s *Succession) typesOf(term *Term) []string {
	names := slices.Clone(term.Types)
	if term.Any {
		names = append(names, unnamedType)
		for _, t := range s.Old.NamedTypes() {
			if term.HasType(t.Name) {
				names = append(names, t.Name)
			}
		}
	}
	return names
}

// donorOf returns an old role that has kept every event of a type which a new one would, with the values that it reads, or nil.
func (s *Succession) donorOf(wanted *Role, typ *Type) *Role {
	if typ == nil {
		return nil
	}
	for _, donor := range typ.Kept.Roles {
		switch rule := s.Old.Rules[donor.Rule.Index]; {
		case !donor.readsPast(), s.legacy.Withdrawn.Has(rule.Index), s.legacy.Late.Has(rule.Index):
		case donor.Term.Any != wanted.Term.Any && s.legacy.Adopted:
		case !s.holds(typ) && (donor.Term.Guard.open() || donor.matchesLike(wanted)): // so there has been no such event
			return donor
		case !donor.matchesLike(wanted), wanted.readsStamp(), s.doubtsMore(wanted, donor):
		case s.hasValues(donor, wanted.Term) && donor.copies() >= wanted.copies():
			return donor
		}
	}
	return nil
}

// borrowTriggers lets an Unordered rule notice the events that nothing links to a trigger which its namesake has judged.
// It reports false if those lack values that it needs for that.
func (s *Succession) borrowTriggers(was, rule *Rule) (whole bool) {
	if was == nil || !was.Unordered || !rule.Unordered || s.legacy.Untracked || s.legacy.Withdrawn.Has(was.Index) {
		return true
	}
	whole, alike := true, was.givenText() == rule.givenText()
	for _, donor := range was.When.roles {
		wanted := rule.When.Role(s.New.Type(donor.Type.Name))
		switch {
		case !s.holds(donor.Type):
		case donor.Type == s.Old.unnamed && !rule.When.Any:
			s.Standing[rule.Index] |= LostTriggers
		case wanted != nil:
			whole = whole && (rule.Kind == Assert || s.hasValues(donor, rule.When))
			if !whole || !alike || !donor.matchesLike(wanted) {
				s.Standing[rule.Index] |= OtherTriggers
			}
			s.donors[rule.When] = append(s.donors[rule.When], donor.reading(rule.When.Paths))
		}
	}
	return whole
}

// givenText is the same for two rules only if their Given chooses the same triggers.
func (r *Rule) givenText() string {
	if r.Given == nil {
		return ""
	}
	return r.Given.fullDefinition()
}

// hasValues reports whether an old role's events have all that a new term reads.
func (s *Succession) hasValues(donor *Role, term *Term) bool {
	return !slices.ContainsFunc(term.Paths, func(p Path) bool {
		return !slices.ContainsFunc(donor.Term.Paths, p.Equal) || s.legacy.Abridged && !donor.readsWhole(p)
	})
}

// readsWhole reports whether the role keeps an attribute from being abridged.
func (r *Role) readsWhole(p Path) bool {
	return slices.ContainsFunc(r.Rule.inputsFrom(r.Term), func(in input) bool { return in.path.Equal(p) && in.projection == nil && !in.equated })
}

// copies says how many of a run of equal events the role's rule needs.
func (r *Role) copies() int {
	if r.latest {
		return math.MaxInt
	}
	return cmp.Or(copiesFor(r.Type.Kept.Roles, func(other *Rule) bool { return other.Index != r.Rule.Index }), math.MaxInt)
}

func (r *Role) readsStamp() bool { return len(r.Slots) > len(r.Term.Paths) }

// doubtsMore reports whether a connector may make an event unsure for a new role that was a sure match for an old one.
func (s *Succession) doubtsMore(wanted, donor *Role) bool {
	return wanted.Term.NeedsSure && s.New.MayMiss(wanted.Rule) && donor.Rule.Pattern.String() != wanted.Rule.Pattern.String()
}

// open reports whether every event passes as it arrives. g may be nil.
func (g *Guard) open() bool { return g == nil || len(g.conditions) == 0 }

// matchesLike reports whether two roles of one type surely match the same ready events.
func (r *Role) matchesLike(other *Role) bool {
	return r.Term.NeedsSure == other.Term.NeedsSure && r.guardsLike(other)
}

// guardsLike is matchesLike for events as they arrive.
func (r *Role) guardsLike(other *Role) bool {
	a, b := r.Term.Guard, other.Term.Guard
	if a.open() || b.open() {
		return a.open() && b.open()
	}
	return (r.Use == AsTotal) == (other.Use == AsTotal) && a.Source == b.Source && slices.Equal(a.decimals, b.decimals)
}

// reading returns the role as if it read other paths.
func (r *Role) reading(paths []Path) *Role {
	narrowed := *r
	narrowed.Slots = nil
	for _, p := range paths {
		narrowed.Slots = append(narrowed.Slots, slices.IndexFunc(r.Type.Paths, p.Equal))
	}
	return &narrowed
}
