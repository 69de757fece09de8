package rules

import "slices"

// ParseAmong is Parse for one set's file. An entity to which it gives no fields keeps those that another set in force gives,
// and has that set as its Owner. The file stands for each set with which it has a rule's name in common.
func ParseAmong(text []byte, inForce *Set) (*Set, error) { return (&reader{among: inForce}).read(text) }

// inheritFields is due before the entities are linked.
func (s *Set) inheritFields(inForce *Set) {
	var replaced []string
	for _, e := range s.entities {
		for _, rule := range e.Rules {
			if theirs := inForce.Entity(e.Name).Rule(rule.Name); theirs != nil {
				replaced = append(replaced, theirs.Set)
			}
		}
	}
	for _, e := range s.entities {
		if theirs := inForce.Entity(e.Name); theirs != nil && e.Owner == "" && !slices.Contains(replaced, theirs.Owner) {
			e.Settings, e.inherits = theirs.Settings, theirs.Owner != ""
		}
	}
}

// Inherits reports whether ParseAmong gave the entity another set's fields.
func (e *Entity) Inherits() bool { return e.inherits }
