package shard

import (
	"rove.example/rove/internal/protocol/expiry"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// sweepPerTick is how many monitors a node's urgent sweeps look at in one tick: 500,000 a second.
	sweepPerTick = 10_000
	// Setting a prompt counts as this many.
	promptCost = 10
	// marksPerWalk keeps a walk over the ended monitors of a shard that was reset within a slice or two.
	marksPerWalk = 32
)

func (st *seat) expiry() *expiry.Expiry { return &st.timers.expiry }

// followRetention is due when the view has changed.
func (s *Set) followRetention() {
	for _, st := range s.seats {
		if st != nil && st.timers != nil {
			st.expiry().FollowRetention()
		}
	}
}

// sweep walks the shard a little further. It finds the monitors that are past their retention, and any that is owed a mark.
func (h *home) sweep() {
	t, x := h.timers, h.expiry()
	if !x.SweepDue() || !h.mayWalk() {
		return
	}
	if !x.Sweeping() && h.replica.Applied() >= t.sweepAfter {
		x.BeginSweep(h.withdrawals())
	}
	if !x.Sweeping() || h.replica.Applied() < t.endedThrough {
		return
	}
	var ended []string
	done := x.SweepFurther(h.set.budget(&h.set.sweepBudget), func(key string, rec *replica.Record) bool {
		h.attend(key, rec, &h.set.sweepBudget)
		h.planShedding(key, rec)
		if rec.Finished() && h.forgetful(rec) {
			ended = append(ended, own(key))
		}
		return len(ended) < marksPerWalk
	})
	if h.markEnded(ended); done {
		x.EndSweep(len(t.prompts) == 0)
		h.planOrphans()
	}
}

// attend is what a walk does with a committed monitor: it prompts it, lists it as lost, or offers it for expiry.
// One in the tail only gets its prompt, which it needs if that entry is discarded. The replica does not change.
func (h *home) attend(key string, rec *replica.Record, budget *int) {
	switch {
	case rec.Version == 0:
	case isOwed(rec) && !h.replica.InTail(replica.HashKey(key)):
		h.timers.losses.owed.Push(key, &rec.Header)
	case h.inDoubt(key, rec), h.mayAwaitWithdrawn(key, rec), h.leadOf(&rec.Header) > 0:
		*budget -= promptCost
		h.prompt(key)
	case h.expiry().Offer(key, rec):
		*budget -= replica.LookupCost
	}
}

func (h *home) prune() {
	if h.log.AppliedInherited() {
		h.expiry().Prune(h.set.budget(&h.set.pruneBudget))
	}
}

// mayOweFinished reports whether a finished monitor can be owed a mark, which only a sweep finds.
// A retention after a reset, those from before it have been marked or have expired.
func (h *home) mayOweFinished() bool {
	return h.placement.Resets > 0 && h.env.Now < h.placement.ResetAt+h.env.View.LongestTimeouts().Retain
}

// mayWalk reports whether the tables show what a walk should act on, and the log has room for that.
// After a reset a walk marks every monitor, which would starve the copies without which other shards serve nobody.
func (h *home) mayWalk() bool {
	return h.log.AppliedInherited() && !h.full() && !h.marking() && (h.placement.Resets == 0 || !h.set.makesSecondCopies)
}

// markEnded marks monitors ahead of their timers, so that a sweep finds no more than the shard can commit.
// A reset owes one to a whole retention of keys, and the timers of live monitors would wait behind them all.
func (h *home) markEnded(keys []string) {
	for _, key := range keys {
		if !h.full() {
			h.resolveDoubt(key)
			h.timers.endedThrough = h.replica.End()
		}
	}
}

// inDoubt reports whether a monitor is owed its "*" verdict now.
func (h *home) inDoubt(key string, rec *replica.Record) bool {
	if h.forgetful(rec) || h.lost(rec) && !rec.Finished() {
		return true
	}
	return h.unmarkedSuspect(key, &rec.Header)
}
