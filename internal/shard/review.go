package shard

import "rove.example/rove/internal/replica"

// indexOverhead is what opening an index costs, in the unit of sweepPerTick. It includes sifting the notes.
const indexOverhead = 1000

// review lets new homes walk their indexes of unfinished monitors a little further. Those
// with a deadline go first, in all shards. A review finds what a home owes sooner than
// its sweep does, unless most monitors are unfinished, so the two run side by side.
func (s *Set) review() {
	for _, standing := range [...]replica.Standing{replica.Timed, replica.Unfinished} {
		for _, h := range s.homes {
			if h.timers.reviewing == standing && s.indexBudget > 0 {
				h.review()
			}
		}
	}
}

func (h *home) review() {
	t, r, budget := h.timers, &h.replica, &h.set.indexBudget
	if !r.Indexed() || r.Applied < t.sweepAfter || !h.serving() || !h.allStarted() || h.full() {
		return
	}
	var keys []string
	next := ""
	for key, standing := range r.Standings(t.reviewCursor) {
		if *budget--; *budget < -sweepOverhead*2 {
			next = own(key)
			break
		}
		if standing == t.reviewing {
			*budget -= actionCost
			keys = append(keys, own(key))
		}
	}
	*budget -= indexOverhead
	for _, key := range keys {
		h.attend(key)
	}
	switch t.reviewCursor = next; {
	case next != "":
	case t.reviewing == replica.Timed:
		t.reviewing = replica.Unfinished
	default:
		// Only a drop filter can owe a finished monitor a verdict.
		t.reviewing, t.urgent = replica.Finished, t.urgent && len(h.env.View.Drops) > 0
	}
}

// buildIndex goes on indexing a replica from a disk that had no index, at the pace of a routine sweep.
func (s *Set) buildIndex(r *replica.Replica) {
	if s.sweepBudget > sweepOverhead {
		s.sweepBudget -= sweepOverhead + routineLook*r.BuildIndex(s.sweepBudget/routineLook)
	}
}
