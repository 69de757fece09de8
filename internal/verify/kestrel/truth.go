package kestrel

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// Truth is a verdict that a parcel must get.
type Truth struct {
	verdict.Verdict
	// Decidable is when the last event that the verdict needs is due.
	Decidable time.Duration
}

// Judge works out parcels' verdicts with the oracle. It is for one goroutine.
type Judge struct {
	w      *Workload
	rules  *oracle.Rules
	events []event.Event
	ready  []time.Duration // for each step, when it and its whole past are due
	latest map[event.ID]int
}

// NewJudge returns a judge for Rules or ReleaseOrderRules, compiled.
func (w *Workload) NewJudge(rules *oracle.Rules) *Judge {
	return &Judge{w: w, rules: rules, latest: map[event.ID]int{}}
}

// Verdicts returns the verdicts that the steps emitted before end decide. A
// hold that is not resolved by then is still open, and gives none.
func (j *Judge) Verdicts(p *Parcel, end time.Duration) ([]Truth, error) {
	j.events, j.ready = slices.Grow(j.events[:0], len(p.Steps)), j.ready[:0]
	clear(j.latest)
	var readyByType [len(typeNames)]time.Duration
	for i := range p.Steps {
		s := &p.Steps[i]
		id, ready := j.w.ID(s), j.w.Due(s)
		if previous, ok := j.latest[event.ID{Source: id.Source, Seq: id.Seq - 1}]; ok {
			ready = max(ready, j.ready[previous])
		}
		for _, a := range s.After {
			if a != NoStep {
				ready = max(ready, j.ready[a])
			}
		}
		j.ready, j.latest[id], readyByType[s.Type] = append(j.ready, ready), i, ready
		if s.At < end {
			j.events = j.events[:len(j.events)+1]
			e := &j.events[len(j.events)-1]
			j.w.envelope(p, i, e)
			e.Attrs = append(appendCompared(e.Attrs, p, s), `"ts_us":0}`...) // no rule reads the rest
		}
	}
	verdicts, err := j.rules.Evaluate(j.events)
	truths := make([]Truth, 0, len(verdicts))
	for _, v := range verdicts {
		switch {
		case v.Reason == verdict.Overdue:
		case v.Rule == HoldResolved:
			truths = append(truths, Truth{v, readyByType[Released]})
		case v.Rule == NoRerouteRace:
			truths = append(truths, Truth{v, max(readyByType[Rerouted], readyByType[Loaded])})
		default:
			truths = append(truths, Truth{v, j.ready[j.latest[v.Trigger]]})
		}
	}
	return truths, err
}

// LooksInOrder is the checker that trusts arrival order, for release-order. It
// reports whether a clearance, and then a payment, were due before the first release.
func (w *Workload) LooksInOrder(p *Parcel) bool {
	seen := w.Start()
	for _, want := range []Type{Cleared, Paid} {
		seen = w.firstDue(p, want, seen)
	}
	return seen < w.firstDue(p, Released, w.Start())
}

// firstDue returns when the first step of a type is due, from a time on.
func (w *Workload) firstDue(p *Parcel, t Type, from time.Duration) time.Duration {
	first := Forever
	for i := range p.Steps {
		if due := w.Due(&p.Steps[i]); p.Steps[i].Type == t && due >= from {
			first = min(first, due)
		}
	}
	return first
}
