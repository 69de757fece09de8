package rules

import (
	"fmt"
	"slices"
)

// Existing keys have each set as of their birth, or of its last put for them. So they may have in one set what the newest rules have in another.

// KeyClash is a reason why such keys can't take a file.
type KeyClash struct {
	Mistake Error
	// Set is the other set that they have in an older form, or "" if the clash is not due to one.
	Set string
}

// ClashesOnKeys lists why a parsed file, which may be nil, cannot become the named set on the existing keys that have an entity.
// A rule that is just the same may move between sets there. The set that gets it must come first, so that the keys never lack it.
func (s *Set) ClashesOnKeys(name string, theirs *Entity, inForce *Set) (clashes []KeyClash) {
	const remedy = "first put that set for existing keys"
	e, newest := s.Entity(theirs.Name), inForce.Entity(theirs.Name)
	note := func(line int, rule, hint, format, set string) {
		clashes = append(clashes, KeyClash{Error{Line: line, Column: 1, Rule: rule, Message: fmt.Sprintf(format, set, theirs.Name), Hint: hint}, set})
	}
	for _, had := range theirs.Rules {
		switch rule, now := e.Rule(had.Name), newest.Rule(had.Name); {
		case had.Set != name && rule != nil && rule.Identity() != had.Identity():
			note(rule.Line, had.Name, "choose another name, or "+remedy, "the set %q still has a rule of this name on existing keys of %.80q", had.Set)
		case had.Set == name && rule == nil && now != nil && now.Set != name && !theirs.Withdrawn(had) && !e.renames(theirs, had):
			note(1, had.Name, remedy+", or keep the rule here under another name until then",
				"this rule has moved to the set %q, and existing keys of %.80q would lose it", now.Set)
		}
	}
	for _, hidden := range theirs.hidden {
		if theirs.Rule(hidden.Name).Set == name && e.Rule(hidden.Name) == nil {
			note(1, hidden.Name, remedy, "the set %q still has a rule of this name, which would judge existing keys of %.80q again", hidden.Set)
		}
	}
	switch owner := newest.owner(); {
	case theirs.Owner != name:
	case owner != "" && owner != name:
		note(1, "", remedy, "the entity's own fields have moved to the set %q, and existing keys of %.80q would lose them", owner)
	case e.owner() == "":
		for _, set := range theirs.hiddenOwners {
			note(1, "", remedy, "the set %q still has the entity's own fields, which would hold for existing keys of %.80q again", set)
		}
	}
	if e != nil && e.joinedBytes(name, theirs) > maxCompiledBytes {
		clashes = append(clashes, KeyClash{Mistake: tooLargeWith(fmt.Sprintf("the other sets on existing keys of %.80q", e.Name))})
	}
	return clashes
}

// owner is Owner for an e that may be nil.
func (e *Entity) owner() string {
	if e == nil {
		return ""
	}
	return e.Owner
}

// renames reports whether e, which may be nil, has a rule that differs from one of theirs only in its name.
func (e *Entity) renames(theirs *Entity, had *Rule) bool {
	return slices.ContainsFunc(e.AllRules(), func(r *Rule) bool { return e.describeRule(r.Name) == theirs.describeRule(had.Name) })
}

// Part is one rule of an entity, or its own fields if Rule is empty.
type Part struct{ Entity, Rule string }

// part returns the set that has one, and all that there is to it. Both are empty if e, which may be nil, lacks it.
func (e *Entity) part(rule string) (set, text string) {
	if r := e.Rule(rule); r != nil {
		return r.Set, e.describeRule(rule)
	}
	if rule == "" {
		return e.owner(), e.describeIn(e.owner())
	}
	return "", ""
}

// Swap is a put for existing keys whose set waits for others that wait for it. The keys can only take them all at once.
type Swap struct {
	Name          string
	File, InForce *Set
	Others        []string
	// Moved has the parts over which they wait.
	Moved map[Part]bool
}

// OnlyMoves reports whether the newest files of the other sets bring the keys that have an entity nothing but the moves.
func (s *Swap) OnlyMoves(theirs *Entity) bool {
	newest, parts := s.InForce.Entity(theirs.Name), []string{""}
	for _, rule := range slices.Concat(theirs.Rules, newest.AllRules()) {
		parts = append(parts, rule.Name)
	}
	for _, rule := range newest.AllRules() {
		if slices.Contains(s.Others, rule.Set) && newest.Withdrawn(rule) { // it would apply again
			return false
		}
	}
	return !slices.ContainsFunc(parts, func(part string) (changes bool) {
		from, before := theirs.part(part)
		to, after := newest.part(part)
		if slices.Contains(s.Others, to) { // a key that was born halfway through the moves may lack it
			return before != after && (before != "" || !s.Moved[Part{theirs.Name, part}])
		}
		_, after = s.File.Entity(theirs.Name).part(part)
		return slices.Contains(s.Others, from) && before != after
	})
}
