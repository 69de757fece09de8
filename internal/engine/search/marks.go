package search

import "rove.example/rove/internal/engine/rules"

// Mark holds a fact's truth values for one role, two bits for each layer. The layers after the
// first only prune searches: they depend on the fact's past alone, so they are worked out once.
type Mark byte

// Layer is one of those.
type Layer int

// The layers.
const (
	Guard  Layer = iota // the term's guard
	Prefix              // and a match of the term's Prefix plan ends here
	Whole               // and a match of its Whole plan ends here
	layers

	// SureMark is true in all.
	SureMark = Mark(rules.True | rules.True<<2 | rules.True<<4)
)

// NewMark takes the truth of each layer.
func NewMark(guard, prefix, whole rules.Truth) Mark { return Mark(guard | prefix<<2 | whole<<4) }

// Truth returns that of a layer.
func (k Mark) Truth(l Layer) rules.Truth { return rules.Truth(k>>(2*l)) & 3 }
