// Package rules parses and compiles rule files.
//
// A Set and everything reached from it is immutable and safe for concurrent use.
package rules

import (
	"strings"
	"time"
)

// Set holds the rules of every entity in one file.
type Set struct {
	entities []*Entity
	byName   map[string]*Entity
}

// Entity returns the rules for the named entity, or nil. s may be nil.
func (s *Set) Entity(name string) *Entity {
	if s == nil {
		return nil
	}
	return s.byName[name]
}

// Entities lists the entities in the order of the file. s may be nil.
func (s *Set) Entities() []*Entity {
	if s == nil {
		return nil
	}
	return s.entities
}

// Entity is one YAML document: the rules for one kind of thing.
type Entity struct {
	Name string
	// Index is the entity's place in Set.Entities.
	Index int
	// Ends lists the event types after which a monitor no longer counts as live.
	Ends  []string
	Rules []*Rule

	// Types lists every event type that the document names. Stored monitor states refer to its indexes.
	Types []*Type
	// Terms is the number of terms in all rules.
	Terms int

	typeByName  map[string]*Type
	termByLabel map[string]int
}

// Type returns what the rules do with events of the named type, or nil if they never name it.
func (e *Entity) Type(name string) *Type {
	const few = 12 // are quicker to compare than to hash
	if len(e.Types) > few {
		return e.typeByName[name]
	}
	for _, t := range e.Types {
		if len(t.Name) == len(name) && (name == "" || t.Name[0] == name[0]) && t.Name == name {
			return t
		}
	}
	return nil
}

// Kind says what a rule asks of its pattern.
type Kind uint8

// The kinds of rule.
const (
	Require Kind = iota
	Forbid
	Expect
	Never
)

// String returns the YAML field that introduces the kind.
func (k Kind) String() string { return [...]string{"require", "forbid", "expect", "never"}[k] }

// Rule is one compiled rule.
type Rule struct {
	Name string
	// Index is the rule's place in Entity.Rules, and Line its place in the file.
	Index, Line int
	Kind        Kind
	// When is the trigger's term. It is nil for Never.
	When    *Term
	Pattern Pattern
	// Where is the condition on a whole match, or nil.
	Where *Where
	// Within is the time that an Expect rule allows.
	Within time.Duration

	// Plans find a match for a trigger, one for each chain that may hold the match's newest event.
	Plans []*Plan
}

// Pattern is a list of chains in no order.
type Pattern struct {
	Chains []Chain
	// Concurrent marks the form "a || b": there are two chains of one step each.
	Concurrent bool
}

// Chain is a list of steps, each of which happened before the next.
type Chain []Step

// Step is a term that a match gives an event to.
type Step struct {
	Term *Term
	// Not, if set, must match nothing between this step and the next, or between a last step and the trigger.
	Not *Term
}

// String writes the pattern as a rules file would.
func (p Pattern) String() string {
	chains := make([]string, len(p.Chains))
	for i, c := range p.Chains {
		chains[i] = c.String()
	}
	if p.Concurrent {
		return strings.Join(chains, " || ")
	}
	return strings.Join(chains, ", ")
}

// String writes the chain as a rules file would.
func (c Chain) String() string {
	var parts []string
	for _, s := range c {
		parts = append(parts, s.Term.String())
		if s.Not != nil {
			parts = append(parts, "not "+s.Not.String())
		}
	}
	return strings.Join(parts, " -> ")
}

// Term matches single events.
type Term struct {
	Types []string
	// Guard is the condition in brackets, or nil.
	Guard *Guard
	// Name is what "as" binds, or empty.
	Name string

	// Index numbers the terms of an entity.
	Index int
	// Alike is the Index of the entity's first term with the same Label, which matches the same events.
	Alike int
	// Label is the term without its name, for messages.
	Label string
	// Paths lists the attributes of the term's event that "where" reads.
	Paths []Path
	// Prefix, if set, finds a match of the term's chain that ends with this term.
	Prefix *Plan
	// Whole, if set, finds a match of the whole pattern whose newest event is this term's.
	// Neither plan looks at a trigger.
	Whole *Plan

	roles []*Role
}

// String writes the term as a rules file would.
func (t *Term) String() string {
	if t.Name == "" {
		return t.Label
	}
	return t.Label + " as " + t.Name
}

// Role returns the role that events of type typ have in the term, or nil.
func (t *Term) Role(typ *Type) *Role {
	for _, r := range t.roles {
		if r.Type == typ {
			return r
		}
	}
	return nil
}

// Guard is a condition on one event's attributes.
type Guard struct {
	Source string

	conditions []*Condition
}

// Paths lists the attributes that the guard reads. g may be nil.
func (g *Guard) Paths() (paths []Path) {
	if g == nil {
		return nil
	}
	for _, c := range g.conditions {
		for _, in := range c.inputs {
			addPath(&paths, in.path)
		}
	}
	return paths
}

// Where is a condition on the attributes of a match's events.
type Where struct {
	Source string

	conditions []*Condition
}

// Truth is a value of three-valued logic. "And" is min and "or" is max. The numbers are stored.
type Truth uint8

// The truth values.
const (
	False Truth = iota
	Unknown
	True
)

func truthOf(b bool) Truth {
	if b {
		return True
	}
	return False
}
