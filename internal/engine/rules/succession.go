package rules

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
)

// Succession says what new rules can take over from a monitor's old ones.
type Succession struct {
	Old, New *Entity
	// Heirs has, for each old rule, the new one that goes on with its work, or nil.
	Heirs []*Rule
	// Standing is for each new rule. An heir's is 0.
	Standing []Standing

	legacy      Legacy
	asked       bitset.Set        // the old types for which it matters whether the monitor holds one
	continuing  bitset.Set        // the heirs
	donors      map[*Term][]*Role // the first of an old event's type counts
	projections map[int]int
}

// Standing says how a new rule's knowledge of the earlier events falls short.
type Standing uint8

// The bits of a Standing.
const (
	// Late says that the rule may need events which the old ones did not keep.
	Late Standing = 1 << iota
	// OtherTriggers says that it has triggers of its namesake that it might not have passed, and LostTriggers that it lacks some.
	OtherTriggers
	LostTriggers
)

// Legacy says how far a monitor's events can serve other rules than those that kept them.
type Legacy struct {
	// These have indexes of rules. Unaware and MissesTriggers say that one was on that list of an earlier Unseen.
	Withdrawn, Late, Unaware, MissesTriggers bitset.Set
	// Holds has those of the types of which the monitor has an event, ready or not.
	Holds bitset.Set
	// Thinned says that each rule has kept only what it needs of the old events, and Abridged the same of their values.
	Thinned, Abridged bool
	// Adopted says that there were other rules before. An event may then have been kept without the type that it now has.
	Adopted bool
	// Untracked says that the monitor keeps no Tracked role.
	Untracked bool
}

// Succeed works out how e follows an old entity on one monitor. The result keeps legacy, and never changes.
func (e *Entity) Succeed(old *Entity, legacy Legacy) *Succession {
	s := &Succession{
		Old: old, New: e, Heirs: make([]*Rule, len(old.Rules)), Standing: make([]Standing, len(e.Rules)),
		legacy: legacy, donors: map[*Term][]*Role{}, projections: map[int]int{},
	}
	for _, rule := range e.Rules {
		was := old.Rule(rule.Name)
		if was != nil && was.course == rule.course && !legacy.Withdrawn.Has(was.Index) {
			s.inherit(was, rule)
		} else if events, triggers := s.borrow(rule), s.borrowTriggers(was, rule); !events || !triggers {
			if s.Standing[rule.Index] |= Late; s.donors[rule.When] != nil {
				s.Standing[rule.Index] |= OtherTriggers
			}
		}
	}
	return s
}

func (s *Succession) holds(t *Type) bool {
	s.asked.Add(t.Index)
	return s.legacy.Holds.Has(t.Index)
}

// Fits reports whether Succeed would give the same for another monitor.
func (s *Succession) Fits(old, next *Entity, other *Legacy) bool {
	own := &s.legacy
	for block, asked := range s.asked {
		if asked&(own.Holds.Word(block)^other.Holds.Word(block)) != 0 {
			return false
		}
	}
	return s.Old == old && s.New == next &&
		slices.Equal(own.Withdrawn, other.Withdrawn) && slices.Equal(own.Late, other.Late) &&
		slices.Equal(own.Unaware, other.Unaware) && slices.Equal(own.MissesTriggers, other.MissesTriggers) &&
		own.Thinned == other.Thinned && own.Abridged == other.Abridged && own.Adopted == other.Adopted && own.Untracked == other.Untracked
}

func (s *Succession) inherit(was, rule *Rule) {
	s.Heirs[was.Index] = rule
	s.continuing.Add(rule.Index)
	roles, projections := was.roles(), was.projections()
	for i, role := range rule.roles() {
		s.donors[role.Term] = roles[i].Term.roles
	}
	for i, p := range rule.projections() {
		s.projections[projections[i].id] = p.id
	}
}

// donorFor returns the role through which a new term sees the events of an old type, or nil.
func (s *Succession) donorFor(term *Term, old *Type) *Role {
	return (&Term{roles: s.donors[term]}).Role(old)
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
		if donor := s.donorFor(role.Term, old); donor != nil {
			d.Roles[role.Index] = donor.Index
			for i, from := range donor.Slots {
				d.Slots[role.Slots[i]] = from
			}
		}
	}
	return d
}

// Unseen lists the new rules to which a waiting event may matter in ways that the old ones did not work out:
// as a trigger for those in MissesTriggers, and otherwise for those in Unaware.
type Unseen struct{ Unaware, MissesTriggers []*Rule }

// DescentOfWaiter is DescentOf for an event that is not ready, which has all roles of its type. That is nil if no old rule names it.
func (s *Succession) DescentOfWaiter(old *Type) (d Descent, unseen Unseen) {
	if old != nil {
		d.Type = s.New.Type(old.Name)
	}
	if d.Type != nil {
		d.Roles = slices.Repeat([]int{None}, len(d.Type.Roles))
		for _, p := range d.Type.Paths {
			d.Slots = append(d.Slots, slices.IndexFunc(old.Paths, p.Equal))
		}
	}
	for _, rule := range s.New.Rules {
		sees := true
		for _, role := range rule.roles() {
			var donor *Role
			wanted := role.Term.Role(d.Type)
			if s.Continues(rule) || role.readsPast() && s.Standing[rule.Index]&Late == 0 {
				donor = s.donorFor(role.Term, old)
			} else if donor = s.donorOfWaiter(wanted, old); donor == nil && s.mayHaveType(role.Term, old) {
				if role.Use == AsTrigger {
					unseen.MissesTriggers = append(unseen.MissesTriggers, rule)
				} else {
					sees = false
				}
			}
			if donor != nil {
				d.Roles[wanted.Index] = donor.Index
			}
		}
		if !sees {
			unseen.Unaware = append(unseen.Unaware, rule)
		}
	}
	return d, unseen
}

// donorOfWaiter returns an old role that has worked out for a waiting event all that a new one needs, or nil. wanted may be nil.
func (s *Succession) donorOfWaiter(wanted *Role, old *Type) *Role {
	if wanted == nil {
		return nil
	}
	for _, donor := range old.Roles {
		switch rule := s.Old.Rules[donor.Rule.Index]; {
		case s.legacy.Withdrawn.Has(rule.Index), wanted.readsStamp() && !donor.readsStamp():
		case wanted.Rule.Waits() && (!rule.Waits() || donor.Rule != rule): // so the event may lack its time
		case wanted.Use == AsTrigger && donor.Use != AsTrigger && wanted.Rule.Waits():
		case donor.Use == AsTrigger && (s.legacy.MissesTriggers.Has(rule.Index) || wanted.Use != AsTrigger && s.legacy.Adopted):
		case donor.Use != AsTrigger && (s.legacy.Unaware.Has(rule.Index) || s.legacy.Late.Has(rule.Index)):
		case donor.guardsLike(wanted) && s.hasValues(donor, wanted.Term):
			return donor
		}
	}
	return nil
}

// IsNamed reports whether a type, which may be nil, says what its events are called.
func (e *Entity) IsNamed(t *Type) bool { return t != nil && t != e.unnamed }

// mayHaveType reports whether an event that was kept under an old type, or under none, may have one of a new term's.
func (s *Succession) mayHaveType(term *Term, old *Type) bool {
	if s.Old.IsNamed(old) {
		return term.HasType(old.Name)
	}
	return term.Any && (old != nil || !s.waitersShow(s.Old.unnamed)) ||
		slices.ContainsFunc(term.Types, func(name string) bool { return !s.waitersShow(s.Old.typeByName[name]) })
}

// waitersShow reports whether each waiting event of an old type, which may be nil, is stored under it. One that came under
// still older rules may not be, but then the rules that the type triggers know that they may miss it.
func (s *Succession) waitersShow(old *Type) bool {
	return old != nil && (!s.legacy.Adopted || slices.ContainsFunc(old.Roles, func(role *Role) bool {
		return role.Use == AsTrigger && role.Term.Any == (old == s.Old.unnamed) && !s.legacy.MissesTriggers.Has(role.Rule.Index)
	}))
}

// Continues reports whether a new rule is the heir of an old one.
func (s *Succession) Continues(rule *Rule) bool { return s.continuing.Has(rule.Index) }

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
