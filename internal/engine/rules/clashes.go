package rules

import (
	"cmp"
	"fmt"
	"slices"
)

// Clashes lists why a parsed file cannot become the named set among the rules in force, which may be nil.
func (s *Set) Clashes(name string, inForce *Set) (mistakes Errors) {
	for _, e := range s.Entities() {
		old := inForce.Entity(e.Name)
		if old == nil {
			continue
		}
		if e.Owner != "" && old.Owner != "" && old.Owner != name {
			mistakes = append(mistakes, Error{
				Line: e.settingsAt.line, Column: e.settingsAt.column,
				Message: fmt.Sprintf("the set %q gives the ends, starts, retention and labels of %.80q", old.Owner, e.Name),
				Hint:    `only one set can: leave just "entity" and "rules" here`,
			})
		}
		for _, rule := range e.Rules {
			if other := old.Rule(rule.Name); other != nil && other.Set != name && len(mistakes) < maxMistakes {
				mistakes = append(mistakes, Error{
					Line: rule.Line, Column: 1, Rule: rule.Name,
					Message: fmt.Sprintf("the set %q has a rule of this name for %.80q", other.Set, e.Name),
					Hint:    "choose another name, or first remove the rule from that set",
				})
			}
		}
	}
	if s.outgrows(name, inForce) {
		mistakes = append(mistakes, tooLargeWith("the other sets"))
	}
	return mistakes
}

// outgrows reports whether the file would take the roles of all sets over their common limit, or further over it.
func (s *Set) outgrows(name string, inForce *Set) bool {
	before, after := 0, 0
	for _, old := range inForce.Entities() {
		before += old.roleBytes()
		after += cmp.Or(s.Entity(old.Name), &Entity{}).joinedBytes(name, old)
	}
	for _, e := range s.Entities() {
		if inForce.Entity(e.Name) == nil {
			after += e.roleBytes()
		}
	}
	return after > max(before, maxCompiledBytes)
}

// joinedBytes is what the roles would take if e replaced the named set's part of an entity.
func (e *Entity) joinedBytes(name string, old *Entity) int {
	joined := Entity{Settings: e.Settings, Rules: slices.DeleteFunc(slices.Clone(old.Rules), func(r *Rule) bool { return r.Set == name })}
	if joined.Rules = append(joined.Rules, e.Rules...); e.Owner == "" && old.Owner != name {
		joined.Settings = old.Settings
	}
	return joined.roleBytes()
}

func (e *Entity) roleBytes() (size int) {
	types := e.countTypes()
	for _, rule := range e.Rules {
		size += rule.roleBytes(types)
	}
	return size
}

func tooLargeWith(others string) Error {
	return Error{Line: 1, Column: 1, Message: fmt.Sprintf("with %s, %s", others, tooLargeCompiled), Hint: anyHint}
}
