package rules

import "slices"

// Type is what an entity's rules do with events of one type.
type Type struct {
	Name string
	// Label is the name as a pattern writes it.
	Label string
	// Index is the type's place in Entity.Types.
	Index int
	Ends  bool
	// Roles lists the terms that name the type. The first Kept are those in which an event
	// can still matter after it became ready.
	Roles []*Role
	Kept  int
	// Paths lists the attributes that any "where" reads from events of this type.
	Paths []Path
	// ReadsAttrs says that some guard or "where" reads an attribute of such events.
	ReadsAttrs bool
	// Copies, unless it is 0, says how many events of a run of equal ones can matter:
	// any match that uses a later one is also a match with the first Copies alone.
	Copies int

	usage []usage // for each of Paths
}

// Use says where in a rule a term stands.
type Use uint8

// The uses of a term.
const (
	AsTrigger Use = iota // when
	AsStep               // a term of require, forbid or never
	AsNot                // a "not" term
	AsAwaited            // the term of expect
)

// Role is one type's part in one term.
type Role struct {
	Rule *Rule
	Term *Term
	Type *Type
	Use  Use
	// Index is the role's place in Type.Roles.
	Index int
	// Slots gives the place in Type.Paths of each of Term.Paths.
	Slots []int

	// latest says that a later event may match where an earlier, equal one does not.
	latest bool
}

func (r *Role) kept() bool {
	return r.Use == AsStep || r.Use == AsNot || r.Use == AsTrigger && r.Rule.Kind == Expect
}

// link derives the plans and the tables by event type from the parsed rules.
func (e *Entity) link() {
	e.typeByName, e.termByLabel = map[string]*Type{}, map[string]int{}
	views := 0
	for i, rule := range e.Rules {
		rule.Index, views = i, rule.numberViews(views)
		rule.plan()
		if rule.When != nil {
			e.addTerm(Role{Rule: rule, Term: rule.When, Use: AsTrigger, latest: true})
		}
		use := AsStep
		if rule.Kind == Expect {
			use = AsAwaited
		}
		for _, s := range slices.Concat(rule.Pattern.Chains...) {
			e.addTerm(Role{Rule: rule, Term: s.Term, Use: use, latest: s.Not != nil || rule.Pattern.Concurrent})
			if s.Not != nil {
				e.addTerm(Role{Rule: rule, Term: s.Not, Use: AsNot})
			}
		}
	}
	for _, name := range e.Ends {
		e.addType(name).Ends = true
	}
	for _, t := range e.Types {
		t.arrangeRoles()
		t.noteUsage()
	}
}

// noteUsage works out what conditions need of each of the type's paths.
func (t *Type) noteUsage() {
	t.usage = make([]usage, len(t.Paths))
	for _, role := range t.Roles {
		t.ReadsAttrs = t.ReadsAttrs || len(t.Paths) > 0 || role.Term.Guard != nil
		for _, c := range role.Rule.conditions() {
			for _, in := range c.inputs {
				slot := slices.IndexFunc(t.Paths, in.path.Equal)
				switch {
				case in.name != role.Term.Name || slot < 0:
				case in.view != nil:
					t.usage[slot].views = append(t.usage[slot].views, in.view)
				case !in.equated:
					t.usage[slot].whole = true
				}
			}
		}
	}
}

// numberViews gives the rule's views the ids from first on, and returns the next.
func (r *Rule) numberViews(first int) int {
	for _, c := range r.conditions() {
		for _, in := range c.inputs {
			if in.view != nil {
				in.view.id, first = first, first+1
			}
		}
	}
	return first
}

func (e *Entity) addType(name string) *Type {
	t := e.typeByName[name]
	if t == nil {
		t = &Type{Name: name, Label: label(&Term{Types: []string{name}}), Index: len(e.Types)}
		e.Types, e.typeByName[name] = append(e.Types, t), t
	}
	return t
}

// addTerm gives each of a term's types a copy of role.
func (e *Entity) addTerm(role Role) {
	term := role.Term
	term.Index = e.Terms
	e.Terms++
	if _, ok := e.termByLabel[term.Label]; !ok {
		e.termByLabel[term.Label] = term.Index
	}
	term.Alike = e.termByLabel[term.Label]
	for _, name := range term.Types {
		r := role
		r.Type = e.addType(name)
		for _, path := range term.Paths {
			r.Slots = append(r.Slots, addPath(&r.Type.Paths, path))
		}
		r.Type.Roles, term.roles = append(r.Type.Roles, &r), append(term.roles, &r)
	}
}

// arrangeRoles moves the kept roles to the front, and works out Copies.
func (t *Type) arrangeRoles() {
	kept := slices.DeleteFunc(slices.Clone(t.Roles), func(r *Role) bool { return !r.kept() })
	t.Kept, t.Roles = len(kept), slices.Concat(kept, slices.DeleteFunc(t.Roles, (*Role).kept))
	for i, r := range t.Roles {
		r.Index = i
	}
	steps := map[*Rule]int{}
	for _, r := range kept {
		if r.latest {
			t.Copies = 0
			return
		}
		if r.Use == AsStep {
			steps[r.Rule]++
		}
		t.Copies = max(t.Copies, steps[r.Rule], 1)
	}
}
