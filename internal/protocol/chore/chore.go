// Package chore bounds the work that nobody's commit waits for, both by its amount and by the clock.
package chore

import (
	"iter"
	"strings"

	"rove.example/rove/internal/protocol/replica"
)

const (
	// Overhead is how many steps of a budget it takes to open a table.
	Overhead = 200
	// RoutineLook is the same for a look at a monitor that nothing waits for.
	RoutineLook = 10
	// BytesPerStep is how much of a state a scan reads for one step.
	BytesPerStep = 512
	// StepsPerCheck is how many steps of a scan lie between two looks at the clock. It gets that far in any slice.
	StepsPerCheck = 128
)

// Budget is the steps that one kind of work may still take in this tick.
type Budget struct {
	Left *int
	// SliceOver reports whether the work has held the loop for long enough.
	SliceOver func() bool
}

// Spend counts some steps.
func (b Budget) Spend(steps int) { *b.Left -= steps }

// Spent reports whether the work should pause.
func (b Budget) Spent() bool { return *b.Left <= 0 || b.SliceOver() }

// Overdrawn reports whether a scan must stop. It may go below zero, so that it gets somewhere for having opened a table.
func (b Budget) Overdrawn() bool { return *b.Left < -2*Overhead }

// Scan visits records as far as the budget goes, at this cost for a look, and while visit wants more.
// It returns the key to go on from, or "" at the end. visit must not change the replica.
func (b Budget) Scan(records iter.Seq2[string, replica.Record], look int, visit func(string, *replica.Record) (more bool)) (next string) {
	var rec replica.Record
	steps, more := 0, true
	b.Spend(Overhead)
	for key, read := range records {
		if steps++; !more || b.Overdrawn() || steps%StepsPerCheck == 0 && b.SliceOver() {
			return strings.Clone(key)
		}
		rec = read
		b.Spend(look + len(rec.State)/BytesPerStep)
		more = visit(key, &rec) && (len(rec.State) < StepsPerCheck*BytesPerStep || !b.SliceOver())
	}
	return ""
}
