package shard

import (
	"iter"

	"rove.example/rove/internal/protocol/replica"
)

const (
	// bytesPerStep is how much of a state a scan reads for one step of its budget.
	bytesPerStep = 512
	// overdraft is how far a scan may take its budget below zero, so that it gets somewhere for having opened a table.
	overdraft = -2 * sweepOverhead
)

// scan visits records as far as the slice and a budget go, at this cost for a look, and while visit wants more.
// It returns the key to go on from, or "" at the end. visit must not change the replica.
func (s *Set) scan(records iter.Seq2[string, replica.Record], budget *int, look int, visit func(string, *replica.Record) (more bool)) (next string) {
	var rec replica.Record
	steps, more := 0, true
	*budget -= sweepOverhead
	for key, read := range records {
		if steps++; !more || *budget < overdraft || steps%stepsPerCheck == 0 && s.sliceOver() {
			return own(key)
		}
		rec = read
		*budget -= look + len(rec.State)/bytesPerStep
		more = visit(key, &rec) && (len(rec.State) < stepsPerCheck*bytesPerStep || !s.sliceOver())
	}
	return ""
}
