// Package cut folds the old history of a key that never ends into a few facts, and says when a verdict may depend on the rest.
// See journal/cuts.md.
//
// The old steps that later events are likely to name stay as they are, and are the cut's borders. Whatever is known of a later
// event's past, its old part is thus the past of some borders. So the old facts that lie before the same borders, a cohort, are
// seen all together or not at all, and a rule needs only a few of each cohort (keep.go).
//
// Invariant: an event with no uncertainty (uncertain.go) gets the verdicts that the whole history would give it,
// but for a rule that has a loss in its sight. The others are those verdicts, or "limit".
package cut

import (
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// none stands for no fact, step or source.
const none = -1

// Key is what a cut needs to know of its monitor.
type Key interface {
	// Type returns that of a fact, and Roles those in which the monitor keeps facts of that type.
	Type(f int) *rules.Type
	Roles(f int) []*rules.Role
	Mark(f int, role *rules.Role) search.Mark
	// WasBlind reports whether the monitor has ever been too full to record an event's past.
	WasBlind() bool
	// LacksFacts reports whether a rule has ever lost some: to a cut that had no room for them, or because it came late.
	LacksFacts(rule *rules.Rule) bool
	// Tracks reports whether the monitor still looks for a rule's unlinked events.
	Tracks(rule *rules.Rule) bool
}

// Past is what a monitor knows of its old history.
type Past struct {
	known
	key    Key
	rules  *rules.Entity
	g      *order.Graph
	search *search.Search
	work   *effort.Meter

	judged            Uncertainty // of the event being judged
	scratch, triggers search.Iterator
}

type known struct {
	// The steps and facts below these are old.
	steps, facts int
	// doubted has, by rule, the facts whose open instances may have been answered by an event that is uncertain or given up.
	doubted []doubts

	anchors  []anchor
	anchored int // how many there have been
	// lineup counts the adoptions that have changed what a shareSet means, or what a start is.
	lineup int

	standIns map[member]search.StandIn
	losses   [][]loss // by subject

	uncertainties    []Uncertainty
	uncertaintyIndex []int32  // by step, as far as any has one: its place in uncertainties, counting from 1, or 0
	uncertain        shareSet // the shares of those

	// These are worked out from the facts.
	owners  owners
	clarity map[shareSet]*clarity
}

// doubts is all facts below some, and a few others.
type doubts struct {
	below  int
	others bitset.Set
}

// member is a fact in the role of a term.
type member struct{ fact, term int }

// Bind must come first, and then Reset.
func (p *Past) Bind(key Key, g *order.Graph, s *search.Search) {
	p.key, p.g, p.search, p.work = key, g, s, s.Meter
}

// Reset forgets all that the state has said.
func (p *Past) Reset(r *rules.Entity) { p.known, p.rules, p.judged = known{}, r, p.judged[:0] }

// Steps counts the old ones, with step 0. It is 0 before the first cut.
func (p *Past) Steps() int { return p.steps }

// Facts counts the old ones.
func (p *Past) Facts() int { return p.facts }

// IsOld reports whether a fact is among them.
func (p *Past) IsOld(f int) bool { return f < p.facts }

// StandIn returns what a fact adds to a term's total in place of others, if anything.
func (p *Past) StandIn(term *rules.Term, f int) search.StandIn {
	if !p.IsOld(f) {
		return search.StandIn{}
	}
	return p.standIns[member{f, term.Index}]
}

// Doubts reports whether a trigger's open instance may have had an answer that the monitor has not seen as one.
func (p *Past) Doubts(rule *rules.Rule, trigger int) bool {
	return p.steps > 0 && (trigger < p.doubted[rule.Index].below || p.doubted[rule.Index].others.Has(trigger))
}
