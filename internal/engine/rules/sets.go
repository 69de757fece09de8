package rules

import (
	"fmt"
	"slices"
	"strings"
)

// Several rule sets may have rules for one entity. A key still has one monitor, which runs under all of them.

// Share is the rules that have one room on a key.
type Share struct {
	Set    string
	Shadow bool
}

// shareOf returns the place of a rule's share, which it adds if need be.
func (e *Entity) shareOf(r *Rule) int {
	share := Share{r.Set, r.Shadow}
	if !slices.Contains(e.Shares, share) {
		e.Shares = append(e.Shares, share)
	}
	return slices.Index(e.Shares, share)
}

// join makes one entity, which is not linked yet, of its documents in different sets.
// In a key's edition two sets may have a rule or the fields, which have moved between them. Then the later one counts.
func join(documents []*Entity) *Entity {
	e := &Entity{Name: documents[0].Name}
	for _, d := range documents {
		if d.Owner != "" {
			if e.Owner != "" {
				e.hiddenOwners = append(e.hiddenOwners, e.Owner)
			}
			e.Settings = d.Settings
		}
		e.Rules = slices.DeleteFunc(e.Rules, func(old *Rule) bool {
			replaced := slices.ContainsFunc(d.Rules, func(r *Rule) bool { return r.Name == old.Name })
			if replaced {
				e.hidden = append(e.hidden, old)
			}
			return replaced
		})
		e.Rules, e.Sets = append(e.Rules, d.Rules...), append(e.Sets, d.Sets...)
	}
	return e
}

// Rule returns the named rule, or nil. e may be nil.
func (e *Entity) Rule(name string) *Rule {
	if e == nil {
		return nil
	}
	return e.ruleByName[name]
}

// AllRules is Rules for an e that may be nil.
func (e *Entity) AllRules() []*Rule {
	if e == nil {
		return nil
	}
	return e.Rules
}

// Identity is the same for two rules of an entity if they differ at most in their set, labels and annotations.
func (r *Rule) Identity() string { return fmt.Sprintf("%q %t %s", r.Name, r.Shadow, r.meaning) }

// PutAs returns the version in which a rule set was put, or 0 for a plain file.
func (s *Set) PutAs(set string) uint64 { return s.putAs[set] }

// PartOf writes all that a set does for the entity's keys, in no order of its own. That may be nothing. e may be nil.
func (e *Entity) PartOf(set string) string {
	var lines []string
	if e != nil && e.Owner == set {
		lines = append(lines, e.describeIn(set))
	}
	for _, rule := range e.AllRules() {
		if rule.Set == set && !e.Withdrawn(rule) {
			lines = append(lines, fmt.Sprintf("%q %s", rule.Name, e.describeRule(rule.Name)))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// Change is a difference in one rule, or in an entity's own fields if Rule is empty.
// Before is empty for what is added, and After for what is removed.
type Change struct{ Entity, Rule, Before, After string }

// Changes lists what a parsed file changes if it becomes the named set. Either may be nil.
func (s *Set) Changes(name string, inForce *Set) (changes []Change) {
	note := func(entity, rule, before, after string) {
		if before != after {
			changes = append(changes, Change{entity, rule, before, after})
		}
	}
	for _, e := range s.Entities() {
		old := inForce.Entity(e.Name)
		note(e.Name, "", old.describeIn(name), e.describeIn(e.Sets[0]))
		for _, rule := range e.Rules {
			note(e.Name, rule.Name, old.describeRule(rule.Name), e.describeRule(rule.Name))
		}
	}
	for _, old := range inForce.Entities() {
		e := s.Entity(old.Name)
		if e == nil {
			note(old.Name, "", old.describeIn(name), "")
		}
		for _, rule := range old.Rules {
			if rule.Set == name && e.Rule(rule.Name) == nil {
				note(old.Name, rule.Name, old.describeRule(rule.Name), "")
			}
		}
	}
	return changes
}

// describeIn writes what a set says of the entity itself, or nothing if it has no document for it. e may be nil.
func (e *Entity) describeIn(set string) string {
	if e == nil || !slices.Contains(e.Sets, set) {
		return ""
	}
	text := "entity"
	say := func(given bool, more string) {
		if given && e.Owner == set {
			text += ", " + more
		}
	}
	say(len(e.Starts) > 0, "starts "+strings.Join(e.Starts, " | "))
	say(len(e.Ends) > 0, "ends "+strings.Join(e.Ends, " | "))
	say(e.Retain != 0, "retain "+FormatDuration(e.Retain))
	say(e.RetainIdle != 0, "retain-idle "+FormatDuration(e.RetainIdle))
	say(e.Settle > 0, "settle "+FormatDuration(e.Settle))
	say(e.Settle == NeverSettle, "settle never")
	say(e.Labels != "", "labels "+string(e.Labels))
	say(e.Annotations != "", "annotations "+string(e.Annotations))
	return text
}

// describeRule writes all that there is to a rule, or nothing if there is none.
func (e *Entity) describeRule(name string) string {
	r := e.Rule(name)
	if r == nil {
		return ""
	}
	text := r.meaning
	say := func(given bool, more string) {
		if given {
			text += ", " + more
		}
	}
	say(r.Shadow, "mode shadow")
	say(r.Labels != "", "labels "+string(r.Labels))
	say(r.Annotations != "", "annotations "+string(r.Annotations))
	for _, recorded := range r.Record {
		text += fmt.Sprintf(", record %s %q", recorded.Name, recorded.Path.Keys)
	}
	say(e.Withdrawn(r), "withdrawn")
	return text
}

// Subject numbers the rules and their Givens, each of which has its own terms. A rule's number is twice its Index, and its Given has the next.
func (e *Entity) Subject(rule *Rule) int {
	if e.Rules[rule.Index].Given == rule {
		return 2*rule.Index + 1
	}
	return 2 * rule.Index
}
