// Package rules parses and compiles rule files.
//
// A Set and everything reached from it is immutable and safe for concurrent use.
package rules

import "time"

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
	// Ends lists the event types after which a monitor no longer counts as live.
	Ends  []string
	Rules []*Rule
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
	Kind Kind
	// When is the trigger's term. It is nil for Never.
	When    *Term
	Pattern Pattern
	// Where is the condition on a whole match, or nil.
	Where *Where
	// Within is the time that an Expect rule allows.
	Within time.Duration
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

// Term matches single events.
type Term struct {
	Types []string
	// Guard is the condition in brackets, or nil.
	Guard *Guard
	// Name is what "as" binds, or empty.
	Name string
}

// Guard is a condition on one event's attributes.
type Guard struct{ Source string }

// Where is a condition on the attributes of a match's events.
type Where struct{ Source string }
