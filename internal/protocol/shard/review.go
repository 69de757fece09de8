package shard

import "rove.example/rove/internal/protocol/replica"

const (
	// indexOverhead is what opening an index costs, in the unit of sweepPerTick. It includes compacting the notes.
	indexOverhead = 1000
	// indexChunk is how many monitors are taken from an index at a time.
	indexChunk = 1024
)

// A new home reviews its index of unfinished monitors: first those with a deadline, and then the others.
func (h *home) reviewDeadlines()  { h.review(replica.Timed) }
func (h *home) reviewUnfinished() { h.review(replica.Unfinished) }

// reviewLosses is both, for a shard that has given states up.
func (h *home) reviewLosses() {
	if h.timers.reviewing != replica.Finished && h.replica.Origin() != 0 {
		h.review(h.timers.reviewing)
	}
}

func (h *home) review(standing replica.Standing) {
	t, r := h.timers, &h.replica
	if t.reviewing != standing || r.Applied() < t.sweepAfter || !h.mayWalk() {
		return
	}
	var expired []expiry
	wanted := func(s replica.Standing) bool { return s == t.reviewing }
	next := h.set.walkIndex(r, t.reviewCursor, wanted, func(key string, rec *replica.Record) {
		expired = h.attend(key, rec, &h.set.indexBudget, expired)
	})
	h.expireAll(expired)
	t.reviewCursor = next
	switch {
	case next != "":
	case t.reviewing == replica.Timed && h.mayOweMarks():
		t.reviewing = replica.Unfinished
	default:
		t.reviewing, t.urgent = replica.Finished, t.urgent && h.mayOweFinished()
	}
}

// mayOweFinished reports whether a finished monitor can be owed a mark, which only a sweep finds.
// A retention after a reset, those from before it have been marked or have expired.
func (h *home) mayOweFinished() bool {
	view := h.env.View
	return h.placement.Resets > 0 && h.env.Now < h.placement.ResetAt+view.LongestTimeouts().Retain
}

// mayOweMarks reports whether a monitor without a deadline can be in doubt. Reading them all would take most of a sweep.
func (h *home) mayOweMarks() bool {
	return h.replica.Origin() != 0 || h.placement.Resets > 0 || len(h.env.View.Gaps) > 0
}

// seeksMarks reports whether the home's review may yet find monitors that are owed one.
func (h *home) seeksMarks() bool { return h.timers.reviewing != replica.Finished && h.mayOweMarks() }

// walkIndex visits a chunk of the monitors whose standing in the index is wanted, as far as the
// budget goes. It returns the key to go on from, or "" at the end. visit must not change the replica.
func (s *Set) walkIndex(r *replica.Replica, from string, wanted func(replica.Standing) bool, visit func(string, *replica.Record)) (next string) {
	var keys []string
	for key, standing := range r.Standings(from) {
		s.indexBudget--
		if s.indexBudget < overdraft || len(keys) == indexChunk {
			next = own(key)
			break
		}
		if wanted(standing) {
			keys = append(keys, own(key))
			s.indexBudget-- // so that some is left for reading it
		}
	}
	s.indexBudget += len(keys)
	checkAt := s.indexBudget - stepsPerCheck
	for key, rec := range r.Selected(keys, &s.indexBudget) {
		if key != keys[0] && (s.indexBudget < overdraft || s.indexBudget < checkAt && s.sliceOver()) {
			next = key
			break
		}
		visit(key, &rec)
	}
	s.indexBudget -= indexOverhead
	return next
}
