package shard

import "rove.example/rove/internal/protocol/replica"

const (
	// indexOverhead is what opening an index costs, in the unit of sweepPerTick. It includes sifting the notes.
	indexOverhead = 1000
	// indexStretch is how many monitors are taken from an index at a time.
	indexStretch = 1024
)

// review lets new homes walk their indexes of unfinished monitors a little further.
// Those with a deadline go first, in all shards, and the sweeps wait for that. The
// rest are reviewed beside the sweeps, which are sooner done if most monitors are unfinished.
func (s *Set) review() {
	s.reviewAll(replica.Timed)
	s.sweepBudget = s.indexBudget
	s.reviewAll(replica.Unfinished)
	s.prune()
}

func (s *Set) reviewAll(standing replica.Standing) {
	for _, h := range s.homes {
		if h.timers.reviewing == standing && s.indexBudget > 0 {
			h.review()
		}
	}
}

func (h *home) review() {
	t, r := h.timers, &h.replica
	if r.Applied() < t.sweepAfter || !h.started() || h.full() || h.marking() {
		return
	}
	var expired []string
	wanted := func(s replica.Standing) bool { return s == t.reviewing }
	next := h.set.walkIndex(r, t.reviewCursor, wanted, func(key string, rec *replica.Record) {
		expired = h.attend(key, rec, &h.set.indexBudget, expired)
	})
	h.expireAll(expired)
	switch t.reviewCursor = next; {
	case next != "":
	case t.reviewing == replica.Timed:
		t.reviewing = replica.Unfinished
	default:
		// Only a drop filter can owe a finished monitor a verdict.
		t.reviewing, t.urgent = replica.Finished, t.urgent && len(h.env.View.Drops) > 0
	}
}

// walkIndex visits a stretch of the monitors whose standing in the index is wanted, as far as the
// budget goes. It returns the key to go on from, or "" at the end. visit must not change the replica.
func (s *Set) walkIndex(r *replica.Replica, from string, wanted func(replica.Standing) bool, visit func(string, *replica.Record)) (next string) {
	var keys []string
	for key, standing := range r.Standings(from) {
		if s.indexBudget--; s.indexBudget < overdraft || len(keys) == indexStretch {
			next = own(key)
			break
		}
		if wanted(standing) {
			keys = append(keys, own(key))
			s.indexBudget-- // so that some is left for reading it
		}
	}
	s.indexBudget += len(keys)
	for key, rec := range r.Selected(keys, &s.indexBudget) {
		if s.indexBudget < overdraft && key != keys[0] {
			next = key
			break
		}
		visit(key, &rec)
	}
	s.indexBudget -= indexOverhead
	return next
}
