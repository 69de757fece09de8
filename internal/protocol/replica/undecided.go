package replica

import (
	"slices"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// Retracted returns what a Retract entry makes of a verdict.
func Retracted(v verdict.Verdict) verdict.Verdict {
	if v.Outcome == verdict.Satisfied {
		v.Outcome, v.Reason, v.Settled = verdict.Inconclusive, verdict.StateLost, false
		v.Message += ", but machines that were given up may have judged it otherwise"
	}
	return v
}

// rewritten returns a copy of the batch with each verdict replaced.
func (b Batch) rewritten(change func(verdict.Verdict) verdict.Verdict) Batch {
	_, unstamped := peerproto.CutStamp(b.Verdicts)
	verdicts := slices.Clone(b.Verdicts[:len(b.Verdicts)-len(unstamped)])
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		verdicts = verdict.AppendBinary(verdicts, new(change(v)))
	}
	return Batch{b.Index, own(b.Key), b.Previous, verdicts}
}

// retracted returns a copy of a batch's verdicts with no pass.
func retracted(b Batch) []byte {
	_, unstamped := peerproto.CutStamp(b.Verdicts)
	verdicts := slices.Clone(b.Verdicts[:len(b.Verdicts)-len(unstamped)])
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		verdicts = verdict.AppendBinary(verdicts, new(Retracted(v)))
	}
	return verdicts
}

// retractPasses applies a Retract entry.
func (r *Replica) retractPasses(after uint64) {
	var changed []Batch
	for b := range r.Batches(after) {
		changed = append(changed, Batch{b.Index, own(b.Key), b.Previous, retracted(b)})
	}
	for _, b := range changed {
		r.storeBatch(b)
	}
}

// IsUndecided reports whether the entry at an index was not known to be decided.
func (e Extent) IsUndecided(index uint64) bool { return e.End-e.Undecided < index && index <= e.End }

// ToHandOver returns a copy of a batch, which has no pass if its entry was undecided. The tables have that extent.
func (a *Aside) ToHandOver(index uint64, e Extent) Batch {
	b := a.Batch(index)
	if e.IsUndecided(index) {
		b.Verdicts = retracted(b)
	} else {
		b.Verdicts = slices.Clone(b.Verdicts)
	}
	return b
}
