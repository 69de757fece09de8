package rules

import (
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
)

// Succession says what new rules can take over from a monitor's old ones.
type Succession struct {
	Old, New *Entity
	// Heirs has, for each old rule, the new one that goes on with its work, or nil.
	Heirs []*Rule
	// Late lists the new rules that may need events which the old ones did not keep.
	Late []*Rule

	donors      map[*Term][]*Term // the first that has a role for an old event's type counts
	projections map[int]int
}

// Legacy says how far a monitor's events can serve other rules than those that kept them.
type Legacy struct {
	Withdrawn, Late func(*Rule) bool
	// Thinned says that each rule has kept only what it needs of the old events, and Abridged the same of their values.
	Thinned, Abridged bool
	// Adopted says that there were other rules before. A "*" may then have kept an event without the type that it now has.
	Adopted bool
}

// SameAs reports whether two entities give every key the same verdicts. other may be nil.
func (e *Entity) SameAs(other *Entity) bool {
	return other != nil && len(e.Rules) == len(other.Rules) && e.Owner == other.Owner && e.describeIn(e.Owner) == other.describeIn(e.Owner) &&
		!slices.ContainsFunc(e.Rules, func(r *Rule) bool {
			return e.describeRule(r.Name) != other.describeRule(r.Name) || r.Set != other.Rule(r.Name).Set
		})
}

// Succeed works out how e follows an old entity on one monitor.
func (e *Entity) Succeed(old *Entity, legacy Legacy) *Succession {
	s := &Succession{Old: old, New: e, Heirs: make([]*Rule, len(old.Rules)), donors: map[*Term][]*Term{}, projections: map[int]int{}}
	for _, rule := range e.Rules {
		if was := old.Rule(rule.Name); was != nil && was.course == rule.course && !legacy.Withdrawn(was) {
			s.inherit(was, rule)
		} else if !s.borrow(rule, legacy) {
			s.Late = append(s.Late, rule)
		}
	}
	return s
}

func (s *Succession) inherit(was, rule *Rule) {
	s.Heirs[was.Index] = rule
	roles, projections := was.roles(), was.projections()
	for i, role := range rule.roles() {
		s.donors[role.Term] = []*Term{roles[i].Term}
	}
	for i, p := range rule.projections() {
		s.projections[projections[i].id] = p.id
	}
}

// borrow lets a new rule see the events that old ones kept, and reports whether those are all that it would have kept.
// It gets only some of them if more events could not undo a match. Otherwise it sees none, as if they lay before the key's record.
func (s *Succession) borrow(rule *Rule, legacy Legacy) (whole bool) {
	donors, monotone := map[*Term][]*Term{}, true
	whole = true
	for _, role := range rule.roles() {
		if role.Use == AsTrigger || !role.Kept() || role.Use == AsTotal && rule.Kind == Until { // these matter only from a trigger on
			continue
		}
		monotone, whole = monotone && (role.Use == AsStep || role.Use == AsAwaited), whole && !legacy.Thinned
		for _, wanted := range role.Term.roles {
			donor := s.donorOf(wanted, legacy)
			if whole = whole && donor != nil; donor != nil {
				donors[role.Term] = append(donors[role.Term], &Term{roles: []*Role{donor.reading(wanted.Term.Paths)}})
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

// donorOf returns an old role that has kept every event which a new one would, with the values that it reads, or nil.
func (s *Succession) donorOf(wanted *Role, legacy Legacy) *Role {
	typ := s.Old.typeByName[wanted.Type.Name]
	if typ == nil || wanted.Term.Any || legacy.Abridged && len(wanted.Slots) > 0 || len(wanted.Slots) > len(wanted.Term.Paths) {
		return nil
	}
	copies := copiesFor(wanted.Type.Kept.Roles, func(r *Rule) bool { return r.Index != wanted.Rule.Index })
	for _, donor := range typ.Kept.Roles {
		lacks := func(p Path) bool { return !slices.ContainsFunc(donor.Term.Paths, p.Equal) }
		switch rule := s.Old.Rules[donor.Rule.Index]; {
		case donor.Use == AsTrigger, legacy.Withdrawn(rule), legacy.Late(rule), rule.Kind == Until, !donor.latest && copies != 1:
		case donor.Term.Any && legacy.Adopted, s.doubtsMore(wanted, donor):
		case donor.matchesLike(wanted) && !slices.ContainsFunc(wanted.Term.Paths, lacks):
			return donor
		}
	}
	return nil
}

// doubtsMore reports whether a connector may make an event unsure for a new role that was a sure match for an old one.
func (s *Succession) doubtsMore(wanted, donor *Role) bool {
	return wanted.Term.NeedsSure && s.New.Unnamed(wanted.Rule, "") != nil && donor.Rule.Pattern.String() != wanted.Rule.Pattern.String()
}

// matchesLike reports whether two roles of one type surely match the same events as they arrive.
func (r *Role) matchesLike(other *Role) bool {
	a, b := r.Term.Guard, other.Term.Guard
	open := func(g *Guard) bool { return g == nil || len(g.conditions) == 0 }
	switch {
	case r.Term.NeedsSure != other.Term.NeedsSure:
		return false
	case open(a) || open(b):
		return open(a) && open(b)
	case r.Use == AsTotal || other.Use == AsTotal: // whose numbers are exact, and rounded in the source
		return r.Use == other.Use && a.Source == b.Source && !strings.ContainsAny(a.Source, "0123456789")
	}
	return a.Source == b.Source
}

// reading returns the role as if it read only some of its paths.
func (r *Role) reading(paths []Path) *Role {
	narrowed := *r
	narrowed.Slots = nil
	for _, p := range paths {
		narrowed.Slots = append(narrowed.Slots, slices.IndexFunc(r.Type.Paths, p.Equal))
	}
	return &narrowed
}

// Descent says what becomes of the kept events of an old type.
type Descent struct {
	Type *Type
	// Roles and Slots have the old place for each of Type's kept roles and paths, or None.
	Roles, Slots []int
}

// DescentOf needs the new entity to have a type. One that it does not name becomes any, and matches no term.
func (s *Succession) DescentOf(old *Type) Descent {
	t := s.New.Type(old.Name)
	if t == nil {
		t, old = s.New.Types[0], nil
	}
	d := Descent{t, slices.Repeat([]int{None}, t.Kept.Span), slices.Repeat([]int{None}, len(t.Paths))}
	for _, role := range t.Kept.Roles {
		for _, term := range s.donors[role.Term] {
			if donor := term.Role(old); donor != nil {
				d.Roles[role.Index] = donor.Index
				for i, slot := range role.Slots {
					d.Slots[slot] = donor.Slots[i]
				}
			}
		}
	}
	return d
}

// Continues reports whether a new rule is the heir of an old one.
func (s *Succession) Continues(rule *Rule) bool {
	was := s.Old.Rule(rule.Name)
	return was != nil && s.Heirs[was.Index] != nil
}

// KeepsValues reports whether an old event's values can be read as they are.
func (s *Succession) KeepsValues(d Descent) bool {
	for old, id := range s.projections {
		if old != id {
			return false
		}
	}
	for slot, old := range d.Slots {
		if old != None && old != slot {
			return false
		}
	}
	return true
}

// Value returns a kept value as the new rules read it.
func (s *Succession) Value(raw []byte) []byte {
	if len(raw) < abridgedSize || raw[0] != abridgedTag {
		return raw
	}
	b := slices.Clone(raw[:abridgedSize])
	for r := codec.NewReader(raw[abridgedSize:]); r.Len() > 0; {
		id, inherited := s.projections[int(r.Uint())]
		if result := r.Bytes(); inherited {
			b = codec.Bytes(codec.Uint(b, id), result)
		}
	}
	return b
}
