package shard

import "rove.example/rove/internal/replica"

// indexOverhead is what opening an index costs, in the unit of sweepPerTick. It includes sifting the notes.
const indexOverhead = 1000

// review lets new homes walk their indexes of unfinished monitors a little further.
// Those with a deadline go first, in all shards, and the sweeps wait for that. The
// rest are reviewed beside the sweeps, which are sooner done if most monitors are unfinished.
func (s *Set) review() {
	s.reviewAll(replica.Timed)
	s.sweepBudget = s.indexBudget
	s.reviewAll(replica.Unfinished)
}

func (s *Set) reviewAll(standing replica.Standing) {
	for _, h := range s.homes {
		if h.timers.reviewing == standing && s.indexBudget > 0 {
			h.review()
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
		if *budget--; *budget < overdraft {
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
