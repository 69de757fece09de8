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

// retractPasses applies a Retract entry.
func (r *Replica) retractPasses(after uint64) {
	var changed []Batch
	for b := range r.Batches(after) {
		changed = append(changed, b.rewritten(Retracted))
	}
	for _, b := range changed {
		r.storeBatch(b)
	}
}
