package rules

import (
	"fmt"
	"slices"
)

// Clashes lists why a parsed file cannot become the named set among the rules in force, which may be nil.
func (s *Set) Clashes(name string, inForce *Set) (mistakes Errors) {
	size := 0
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
		if size += e.joinedBytes(name, old); size > maxCompiledBytes {
			return append(mistakes, tooLargeJoined(e))
		}
	}
	return mistakes
}

// ClashesOnKeys lists why a parsed file, which may be nil, cannot become the named set on the live keys that have an entity.
// A rule that is just the same may move between sets there. The set that gets it must come first, so that the keys never lack it.
func (s *Set) ClashesOnKeys(name string, theirs *Entity, inForce *Set) (mistakes Errors) {
	const remedy = "first put that set for existing keys"
	e, newest := s.Entity(theirs.Name), inForce.Entity(theirs.Name)
	note := func(line int, rule, hint, format, set string) {
		if len(mistakes) < maxMistakes {
			mistakes = append(mistakes, Error{Line: line, Column: 1, Rule: rule, Message: fmt.Sprintf(format, set, theirs.Name), Hint: hint})
		}
	}
	for _, had := range theirs.Rules {
		switch rule, now := e.Rule(had.Name), newest.Rule(had.Name); {
		case had.Set != name && rule != nil && rule.Identity() != had.Identity():
			note(rule.Line, had.Name, "choose another name, or "+remedy, "the set %q still has a rule of this name on live keys of %.80q", had.Set)
		case had.Set == name && rule == nil && now != nil && now.Set != name && now.Identity() == had.Identity():
			note(1, had.Name, remedy, "this rule has moved to the set %q, and live keys of %.80q would lose it", now.Set)
		}
	}
	for _, hidden := range theirs.hidden {
		if theirs.Rule(hidden.Name).Set == name && e.Rule(hidden.Name) == nil {
			note(1, hidden.Name, remedy, "the set %q still has a rule of this name, which would judge live keys of %.80q again", hidden.Set)
		}
	}
	if theirs.Owner == name && newest != nil && newest.Owner != "" && newest.Owner != name {
		note(1, "", remedy, "the entity's own fields have moved to the set %q, and live keys of %.80q would lose them", newest.Owner)
	}
	if e != nil && e.joinedBytes(name, theirs) > maxCompiledBytes {
		mistakes = append(mistakes, tooLargeJoined(e))
	}
	return mistakes
}

// joinedBytes is what the roles would take if e replaced the named set's part of an entity.
func (e *Entity) joinedBytes(name string, old *Entity) (size int) {
	joined := Entity{Settings: e.Settings, Rules: slices.DeleteFunc(slices.Clone(old.Rules), func(r *Rule) bool { return r.Set == name })}
	if joined.Rules = append(joined.Rules, e.Rules...); e.Owner == "" && old.Owner != name {
		joined.Settings = old.Settings
	}
	types := joined.countTypes()
	for _, rule := range joined.Rules {
		size += rule.roleBytes(types)
	}
	return size
}

func tooLargeJoined(e *Entity) Error {
	return Error{Line: 1, Column: 1, Message: fmt.Sprintf("with the other sets of %.80q, %s", e.Name, tooLargeCompiled), Hint: anyHint}
}
