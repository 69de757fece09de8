// Package rules parses and compiles rule files.
//
// A Set and everything reached from it is immutable and safe for concurrent use.
package rules

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
)

// Set holds the rules of every entity in one file, or in one version of all rule sets.
type Set struct {
	// Lapses lists the places where a stored file was misread when it was taken, and so still is.
	Lapses Errors

	entities []*Entity
	byName   map[string]*Entity
	putAs    map[string]uint64 // by rule set
}

func (s *Set) add(e *Entity) {
	e.Index = len(s.entities)
	s.entities, s.byName[e.Name] = append(s.entities, e), e
}

// Entity returns the rules for the named entity, or nil. s may be nil.
func (s *Set) Entity(name string) *Entity {
	if s == nil {
		return nil
	}
	return cmp.Or(builtIn(name), s.byName[name])
}

// These are in every set, and have no rules.
var notesEntity, processEntity = &Entity{Name: event.NotesEntity}, &Entity{Name: event.ProcessEntity}

// builtIn returns the one of those that has a name, or nil.
func builtIn(name string) *Entity {
	switch name {
	case event.NotesEntity:
		return notesEntity
	case event.ProcessEntity:
		return processEntity
	}
	return nil
}

// Entities lists the entities in the order of the file. s may be nil.
func (s *Set) Entities() []*Entity {
	if s == nil {
		return nil
	}
	return s.entities
}

// LongestWithins has the LongestWithin of each entity, and under "" that of all. s may be nil.
func (s *Set) LongestWithins() map[string]time.Duration {
	longest := map[string]time.Duration{}
	for _, e := range s.Entities() {
		longest[e.Name] = e.LongestWithin()
		longest[""] = max(longest[""], longest[e.Name])
	}
	return longest
}

// Settings is what a document says of the entity itself.
type Settings struct {
	// Owner is the one rule set that gives any of these, or empty.
	Owner string
	// Ends lists the event types after which a monitor no longer counts as live.
	Ends []string
	// Starts lists those with which a key begins. If there are any, a trigger that follows none may have more past.
	Starts []string
	// Retain and RetainIdle replace the cluster's times for this entity's monitors, unless they are 0.
	Retain, RetainIdle time.Duration
	// Settle is how long a doubt waits before the recorded order decides. It is 0 if the document does not say, or else may be NeverSettle.
	Settle time.Duration
	// Labels and Annotations go with the "*" verdicts.
	Labels, Annotations verdict.Labels

	settingsAt place
}

// Entity is the rules for one kind of thing: one YAML document, or one of each of several rule sets.
type Entity struct {
	Name string
	// Index is the entity's place in Set.Entities.
	Index int
	// Sets names the rule sets that have a document for the entity.
	Sets []string
	Settings
	Rules  []*Rule
	Shares []Share

	// Types lists every event type that the document names. Stored monitor states refer to its indexes.
	Types []*Type
	// Terms is the number of terms in all rules.
	Terms int

	// unnamed is the last of Types if some term is "*". It stands for all types that the document does not name.
	unnamed    *Type
	typeByName map[string]*Type
	ruleByName map[string]*Rule
	termByKind map[termKind]int
	// hidden has the rules whose names a later set has taken. They are not linked.
	hidden []*Rule
	// hiddenOwners has the sets whose Settings a later one has replaced.
	hiddenOwners []string
	inherits     bool // see Inherits
	// withdrawn is by Rule.Index, or nil if no rule is.
	withdrawn []bool
	// copies is by Type.Index, and leaves the withdrawn rules out. It is nil if there are none.
	copies []int
	// connectors has those whose events each rule or Given looks for in a past, and slots those whose rows may follow what it looks for.
	connectors, slots map[*Rule][]*rulebook.Connector
	// announced has all that are known.
	announced []rulebook.Connector
	backlog   bool // see MayHaveBacklog
	// origin keeps the entity's document known to the Loader that compiled it, if one did.
	origin *sharedDocument
}

// Type returns what the rules do with events of the named type, or nil if no term can match them.
func (e *Entity) Type(name string) *Type {
	const few = 12 // are quicker to compare than to hash
	if len(e.Types) > few || e.unnamed != nil {
		t := e.typeByName[name]
		if t == nil && name != "" && !event.IsSilent(name) {
			return e.unnamed
		}
		return t
	}
	for _, t := range e.Types {
		if len(t.Name) == len(name) && (name == "" || t.Name[0] == name[0]) && t.Name == name {
			return t
		}
	}
	return nil
}

// LongestWithin is the most time that any of the entity's rules allows, or 0.
func (e *Entity) LongestWithin() (longest time.Duration) {
	for _, r := range e.Rules {
		longest = max(longest, r.Within)
	}
	return longest
}

// NamedTypes is Types without the one that stands for all others.
func (e *Entity) NamedTypes() []*Type {
	if e.unnamed != nil {
		return e.Types[:len(e.Types)-1]
	}
	return e.Types
}

// Kind says what a rule asks of its pattern.
type Kind uint8

// The kinds of rule.
const (
	Require Kind = iota
	Forbid
	Expect
	Never
	Assert
	Until
)

// String returns the YAML field that introduces the kind.
func (k Kind) String() string {
	return [...]string{"require", "forbid", "expect", "never", "assert", "until"}[k]
}

// looksAhead reports whether the kind waits for answers to its trigger.
func (k Kind) looksAhead() bool { return k == Expect || k == Until }

// Rule is one compiled rule.
type Rule struct {
	Name string
	// Index is the rule's place in Entity.Rules, and Line its place in the file, or in its document if a Loader compiled it.
	Index, Line int
	Kind        Kind
	// When is the trigger's term. It is nil for Never.
	When    *Term
	Pattern Pattern
	// Wanted is Demand with its "where" and its scope.
	Wanted string
	// Where is the condition on a whole match, or nil.
	Where *Where
	// Given, if set, is a Require rule that a trigger must satisfy to have an instance. It has this one's Name, Index, When, Window and Since.
	Given *Rule
	// Window and Since, if set, narrow what the rule sees of a trigger's past.
	Window *Window
	Since  *Term
	// Within is how long an instance Waits. If Stated is set, it is the most that a trigger may state.
	Within time.Duration
	Stated *Stated
	// AnyOrder says that the answer of an Expect rule need not follow the trigger.
	AnyOrder bool
	// Unlinked says that a Require rule waits for a match that only lacks links before it is violated.
	Unlinked bool
	// Assertion is what an Assert or Until rule has in place of a pattern.
	Assertion *Assertion
	// Unordered says that a Forbid or Assert rule reports events that nothing links to a trigger.
	Unordered bool
	// Labels go with the rule's verdicts to those who route them, and Annotations with those that someone may have to act on.
	Labels, Annotations verdict.Labels
	Record              []Recorded
	// Set names the rule's set. Shadow says that the rule is on trial.
	Set    string
	Shadow bool
	// Share is the place of those two in Entity.Shares.
	Share int

	// Plans find a match for a trigger, one for each chain that may hold the match's newest event.
	Plans []*Plan
	// Followers lists the terms, other than the trigger, for whose events it matters what they follow.
	Followers []*Term
	// Sought lists the terms whose events the rule or its Given looks for in a past.
	Sought []*Term

	// meaning is the same for two rules only if they give the same outcomes. So is course, but for their fixed "within".
	meaning, course string
}

// Waits reports whether an instance can stay open after its trigger is ready.
func (r *Rule) Waits() bool { return r.Kind.looksAhead() || r.Unlinked }

// Terms lists all of the rule's terms, with the trigger first.
func (r *Rule) Terms() []*Term {
	terms := slices.Concat([]*Term{r.When}, r.Demanded(), r.Given.Demanded(), []*Term{r.Since})
	return slices.DeleteFunc(terms, func(t *Term) bool { return t == nil })
}

// Demanded lists the terms of the rule's pattern or assertion. r may be nil.
func (r *Rule) Demanded() (terms []*Term) {
	if r == nil {
		return nil
	}
	for _, step := range slices.Concat(r.Pattern.Chains...) {
		terms = append(terms, step.Term, step.Not)
	}
	if r.Assertion != nil {
		for _, total := range r.Assertion.Totals {
			terms = append(terms, total.Term)
		}
	}
	return slices.DeleteFunc(terms, func(t *Term) bool { return t == nil })
}

// Demand writes what the rule's kind introduces: its pattern or its assertion.
func (r *Rule) Demand() string {
	if r.Assertion != nil {
		return r.Assertion.Source
	}
	return r.Pattern.String()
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
	// Any says that the term is "*", which matches every type but that of silent joins.
	Any bool
	// Guard is the condition in brackets, or nil.
	Guard *Guard
	// Name is what "as" binds, or empty.
	Name string

	// Index numbers the terms of an entity.
	Index int
	// Alike is the Index of the entity's first term that is known to match the same events.
	Alike int
	// NeedsSure says that more past of the term's event could undo a match, and UsesPast that it could undo or make one.
	NeedsSure, UsesPast bool
	// Sought and Follower say that the term is on those lists of its rule, or of that rule's Given.
	Sought, Follower bool
	// Label is the term without its name, for messages.
	Label string
	// Paths lists the attributes of the term's event that are read after it has arrived: by "where", a tie or an assertion.
	Paths []Path
	// Prefix, if set, finds a match of the term's chain that ends with this term.
	Prefix *Plan
	// Whole, if set, finds a match of the whole pattern whose newest event is this term's.
	// Neither plan looks at a trigger.
	Whole *Plan
	// By, if set, gives the time of the term's event in its rule's Window. Its arguments are at level Own.
	By *Check

	roles  []*Role
	inputs []input // see Rule.inputsFrom
}

// String writes the term as a rules file would.
func (t *Term) String() string {
	if t.Name == "" {
		return t.Label
	}
	return t.Label + " as " + t.Name
}

// HasType reports whether the term matches a type, whatever its guard says.
func (t *Term) HasType(name string) bool {
	return t.Any && !event.IsSilent(name) || slices.Contains(t.Types, name)
}

// Tied reports whether the term's guard reads other events. t may be nil.
func (t *Term) Tied() bool { return t != nil && len(t.Guard.tied()) > 0 }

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

	// ties are the conditions that also read a bound name. Only "not" terms and counts have any.
	conditions, ties []*Condition
	// decimals has those of a total's guard as they are written. Its Source has them rounded.
	decimals []string
}

func (g *Guard) setConditions(all []*Condition) {
	for _, c := range all {
		if slices.ContainsFunc(c.inputs, func(in input) bool { return in.name != ownName }) {
			g.ties = append(g.ties, c)
		} else {
			g.conditions = append(g.conditions, c)
		}
	}
}

func (g *Guard) tied() []*Condition {
	if g == nil {
		return nil
	}
	return g.ties
}

// Paths lists the attributes that the guard reads as an event arrives. g may be nil.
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
