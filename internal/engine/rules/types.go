package rules

import (
	"maps"
	"slices"
)

// Type is what an entity's rules do with events of one type.
type Type struct {
	Name string
	// Label is the name as a pattern writes it.
	Label string
	// Index is the type's place in Entity.Types.
	Index        int
	Starts, Ends bool
	// Roles lists the terms that match the type, in an order that stored monitor states refer to.
	Roles []*Role
	// Kept has those in which an event can still matter after it became ready.
	// KeptUntracked leaves out the Tracked ones.
	Kept, KeptUntracked Kept
	// Timed says that a rule which Waits measures its time from or to such events.
	Timed bool
	// Paths lists the Paths of all those terms.
	Paths []Path
	// Stamp, unless it is None, is the place in Paths of two that name no attribute. A monitor keeps a replayed event's seconds and nanoseconds there.
	Stamp int
	// ReadsAttrs says that some rule reads an attribute of such events.
	ReadsAttrs bool

	copies int     // see Entity.Copies
	usage  []usage // for each of Paths
}

// Kept is some of a type's roles.
type Kept struct {
	Roles []*Role
	// Span is how many of Type.Roles it takes to cover them.
	Span int
}

func newKept(all []*Role, keep func(*Role) bool) (k Kept) {
	for _, r := range all {
		if keep(r) {
			k.Roles, k.Span = append(k.Roles, r), r.Index+1
		}
	}
	return k
}

// unnamedType is the Name of the type that stands for all others. It is not UTF-8, so no event has it.
const unnamedType = "\xff"

// Use says where in a rule a term stands.
type Use uint8

// The uses of a term.
const (
	AsTrigger  Use = iota // when
	AsStep                // a term of require, forbid, never or given
	AsNot                 // a "not" term
	AsAwaited             // the term of expect
	AsTotal               // the term of a total
	AsTotalled            // Assertion.Totalled
	AsMarker              // the term of since
)

// Role is one type's part in one term.
type Role struct {
	// Rule is a Given for the terms of that.
	Rule *Rule
	Term *Term
	Type *Type
	Use  Use
	// Index is the role's place in Type.Roles.
	Index int
	// Slots gives the place in Type.Paths of each of Term.Paths.
	Slots []int
	// Recorded gives that of each of Rule.Record, for a trigger. No fact keeps those for it.
	Recorded []int
	// Tracked says that this is the trigger of an Unordered rule, which is kept only to notice unlinked events.
	Tracked bool

	// latest says that a later event may match where an earlier, equal one does not.
	latest bool
}

// Kept reports whether an event can still matter in this role after it became ready.
func (r *Role) Kept() bool { return r.Tracked || r.keptUntracked() }

func (r *Role) keptUntracked() bool {
	return (r.Use != AsAwaited || r.Rule.AnyOrder) && (r.Use != AsTrigger || r.Rule.Waits())
}

// link derives the plans and the tables by event type from the parsed rules.
func (e *Entity) link() {
	e.typeByName, e.termByKind = map[string]*Type{}, map[termKind]int{}
	e.ruleByName = make(map[string]*Rule, len(e.Rules))
	projections := 0
	var roles []Role
	for i, rule := range e.Rules {
		rule.Index, projections = i, rule.numberProjections(projections)
		e.ruleByName[rule.Name], rule.Share = rule, e.shareOf(rule)
		rule.plan()
		rule.noteFollowers()
		if g := rule.Given; g != nil {
			g.Index, g.Window, g.Since, g.Set, g.Shadow, g.Share = i, rule.Window, rule.Since, rule.Set, rule.Shadow, rule.Share
			g.plan()
			g.noteFollowers()
		}
		rule.noteSought()
		if rule.Window != nil {
			rule.Window.plan(rule)
		}
		rule.Wanted = rule.demandText()
		timeless := *rule
		if rule.Stated == nil {
			timeless.Within = 0
		}
		rule.meaning, rule.course, roles = rule.fullDefinition(), timeless.fullDefinition(), append(roles, rule.roles()...)
	}
	e.addTypes(roles)
	for _, role := range roles {
		e.addTerm(role)
	}
	for _, t := range e.Types {
		t.arrangeRoles()
		t.noteUsage()
	}
}

// roles lists a role with no type for each of the rule's terms.
func (r *Rule) roles() (roles []Role) {
	if r.When != nil {
		roles = append(roles, Role{Rule: r, Term: r.When, Use: AsTrigger, Tracked: r.Unordered, latest: true})
	}
	roles = append(roles, r.demandedRoles()...)
	if r.Given != nil {
		roles = append(roles, r.Given.demandedRoles()...)
	}
	if r.Since != nil {
		roles = append(roles, Role{Rule: r, Term: r.Since, Use: AsMarker, latest: true})
	}
	return roles
}

func (r *Rule) demandedRoles() (roles []Role) {
	use := AsStep
	if r.Kind == Expect {
		use = AsAwaited
	}
	for _, chain := range r.Pattern.Chains {
		for k, s := range chain {
			// A trigger may follow the start of a run, and be concurrent with the rest.
			latest := s.Not != nil || r.Pattern.Concurrent || r.Unordered && k == len(chain)-1 || r.Unlinked || r.Since != nil
			roles = append(roles, Role{Rule: r, Term: s.Term, Use: use, latest: latest})
			if s.Not != nil {
				roles = append(roles, Role{Rule: r, Term: s.Not, Use: AsNot})
			}
		}
	}
	if a := r.Assertion; a != nil {
		for _, total := range a.Totals {
			roles = append(roles, Role{Rule: r, Term: total.Term, Use: AsTotal, latest: true})
		}
		if a.Totalled != nil {
			roles = append(roles, Role{Rule: r, Term: a.Totalled, Use: AsTotalled, latest: true})
		}
	}
	return roles
}

// addTypes numbers the types in the order of the file.
func (e *Entity) addTypes(roles []Role) {
	for _, role := range roles {
		for _, name := range role.Term.Types {
			e.addType(name)
		}
	}
	for _, name := range e.Ends {
		e.addType(name).Ends = true
	}
	for _, name := range e.Starts {
		e.addType(name).Starts = true
	}
	if slices.ContainsFunc(roles, func(r Role) bool { return r.Term.Any }) {
		e.unnamed = e.addType(unnamedType)
		e.unnamed.Label = anyType
	}
}

// noteUsage works out what conditions need of each of the type's paths.
func (t *Type) noteUsage() {
	t.usage = make([]usage, len(t.Paths))
	for _, role := range t.Roles {
		t.ReadsAttrs = t.ReadsAttrs || len(role.Term.Paths)+len(role.Recorded) > 0 || role.Term.Guard != nil
		for _, slot := range role.Recorded {
			t.usage[slot].whole = true
		}
		t.Timed = t.Timed || role.Rule.Waits()
		for _, in := range role.Rule.inputsFrom(role.Term) {
			switch slot := slices.IndexFunc(t.Paths, in.path.Equal); {
			case slot < 0:
			case in.projection != nil:
				t.usage[slot].projections = append(t.usage[slot].projections, in.projection)
			case !in.equated:
				t.usage[slot].whole = true
			}
		}
	}
}

// numberProjections gives the rule's projections the ids from first on, and returns the next.
func (r *Rule) numberProjections(first int) int {
	for _, p := range r.projections() {
		p.id, first = first, first+1
	}
	return first
}

func (r *Rule) projections() (all []*Projection) {
	for _, c := range slices.Concat(r.conditions(), r.Given.conditions()) {
		for _, in := range c.inputs {
			if in.projection != nil {
				all = append(all, in.projection)
			}
		}
	}
	return all
}

func (e *Entity) addType(name string) *Type {
	t := e.typeByName[name]
	if t == nil {
		t = &Type{Name: name, Label: label(&Term{Types: []string{name}}), Index: len(e.Types), Stamp: None}
		e.Types, e.typeByName[name] = append(e.Types, t), t
	}
	return t
}

// termKind is the same for terms that match the same events.
type termKind struct {
	label     string
	needsSure bool
}

// addTerm gives each of a term's types a copy of role.
func (e *Entity) addTerm(role Role) {
	term := role.Term
	term.Index = e.Terms
	e.Terms++
	term.Alike = term.Index
	// A total's label has its numbers rounded, and what a tied guard means depends on its rule's names.
	// A Given chooses among the triggers.
	if role.Use != AsTotal && !term.Tied() && (role.Use != AsTrigger || role.Rule.Given == nil) {
		kind := termKind{term.Label, term.NeedsSure}
		if _, ok := e.termByKind[kind]; !ok {
			e.termByKind[kind] = term.Index
		}
		term.Alike = e.termByKind[kind]
	}
	names := term.Types
	if term.Any {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(e.typeByName)), func(name string) bool { return !term.HasType(name) })
	}
	for _, name := range names {
		r := role
		r.Type = e.typeByName[name]
		for _, path := range term.Paths {
			r.Slots = append(r.Slots, addPath(&r.Type.Paths, path))
		}
		if role.Use == AsTrigger {
			for _, recorded := range role.Rule.Record {
				r.Recorded = append(r.Recorded, addPath(&r.Type.Paths, recorded.Path))
			}
		}
		if role.Use != AsTrigger && role.Use != AsMarker && (role.Rule.AnyOrder || role.Rule.Kind == Until) {
			r.Type.Stamp = addPath(&r.Type.Paths, Path{Keys: []string{unnamedType, "seconds"}})
			r.Slots = append(r.Slots, r.Type.Stamp, addPath(&r.Type.Paths, Path{Keys: []string{unnamedType, "nanoseconds"}}))
		}
		r.Type.Roles, term.roles = append(r.Type.Roles, &r), append(term.roles, &r)
	}
}

// arrangeRoles moves the roles of KeptUntracked to the front, and works out Kept and copies.
func (t *Type) arrangeRoles() {
	kept := slices.DeleteFunc(slices.Clone(t.Roles), func(r *Role) bool { return !r.keptUntracked() })
	t.Roles = slices.Concat(kept, slices.DeleteFunc(t.Roles, (*Role).keptUntracked))
	for i, r := range t.Roles {
		r.Index = i
	}
	t.Kept, t.KeptUntracked = newKept(t.Roles, (*Role).Kept), newKept(t.Roles, (*Role).keptUntracked)
	t.copies = copiesFor(t.Kept.Roles, func(*Rule) bool { return false })
}

func copiesFor(kept []*Role, withdrawn func(*Rule) bool) (copies int) {
	steps := map[*Rule]int{}
	for _, r := range kept {
		if withdrawn(r.Rule) {
			continue
		}
		if r.latest {
			return 0
		}
		if r.Use == AsStep {
			steps[r.Rule]++
		}
		copies = max(copies, steps[r.Rule], 1)
	}
	return copies
}
