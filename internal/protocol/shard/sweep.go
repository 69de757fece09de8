package shard

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// sweepPerTick is how many monitors a node's urgent sweeps look at in one tick: 500,000 a second.
	sweepPerTick = 10_000
	// A look in a routine sweep, opening a table, setting a prompt and expiring a monitor count as this many.
	routineLook   = 10
	sweepOverhead = 200
	promptCost    = 10
	expiryCost    = replica.LookupCost
	// expiriesPerWalk keeps a walk within a slice or two, since each of them reads verdicts from the disk.
	expiriesPerWalk = 16
	// marksPerWalk does the same for the ended monitors of a shard that was reset.
	marksPerWalk = 32

	longestSweepPeriod = time.Hour
	// firstSweepAfter spares a sweep to a holder that leads only while the other is away.
	firstSweepAfter = time.Minute
)

// sweepPeriod is the time between two sweeps of a shard.
func (s *Set) sweepPeriod() time.Duration { return sweepPeriodFor(s.env.View.ShortestRetention()) }

func sweepPeriodFor(retention time.Duration) time.Duration {
	return max(time.Second, min(retention/4, longestSweepPeriod))
}

// nextSweep returns the shard's first turn after a time. The turns go by cluster time, so a change of home adds none, and they are spread over the period.
func (h *home) nextSweep(after time.Duration) time.Duration {
	period := h.set.sweepPeriod()
	offset := period / time.Duration(len(h.env.View.Shards)) * time.Duration(h.Shard)
	return (after + period - offset).Truncate(period) + offset
}

// planSweep is for a new home. After a reset it sweeps at once. Otherwise it makes up only for a turn that the catalog does not show.
func (h *home) planSweep() {
	t, now := h.timers, h.env.Now
	t.sweepAt, t.sweeping, t.sweepAfter, t.urgent = now, false, h.replica.End(), h.mayOweFinished()
	if !t.urgent {
		swept := codec.NewReader(h.replica.CatalogRecord(sweptKey))
		last := min(peerproto.ReadTime(&swept), now)
		t.sweptWithdrawals = string(swept.Rest())
		t.sweepAt = max(h.nextSweep(last), now+min(h.set.sweepPeriod()/4, firstSweepAfter))
	}
}

// noteSwept logs the end of a sweep, unless the shard is so small that another would cost little more.
// A scan for withdrawn rules only sets prompts, which another home would lack. So it is logged by the first sweep that leaves none.
func (h *home) noteSwept() {
	t := h.timers
	t.sweptWithdrawals = t.withdrawals
	record := peerproto.AppendTime(nil, h.env.Now)
	if len(t.prompts) == 0 {
		record = append(record, t.withdrawals...)
	}
	if all, _ := countMonitors(&h.replica); all > indexChunk {
		h.editCatalog(replica.Edits{}.Set(sweptKey, record))
	}
}

// mayOweFinished reports whether a finished monitor can be owed a mark, which only a sweep finds.
// A retention after a reset, those from before it have been marked or have expired.
func (h *home) mayOweFinished() bool {
	return h.placement.Resets > 0 && h.env.Now < h.placement.ResetAt+h.env.View.LongestTimeouts().Retain
}

// followRetention brings the next sweeps and prunings forward if the shortest retention has fallen.
func (s *Set) followRetention() {
	sweepBy, pruneBy := s.env.Now+s.sweepPeriod(), s.env.Now+s.prunePeriod()
	for _, st := range s.seats {
		if st != nil && st.timers != nil {
			st.timers.sweepAt = min(st.timers.sweepAt, sweepBy)
			st.timers.pruning.at = min(st.timers.pruning.at, pruneBy)
		}
	}
}

// sweep walks the shard a little further. It finds the monitors that are past their retention, and any that is owed a mark.
func (h *home) sweep() {
	t := h.timers
	if !t.sweeping && h.env.Now < t.sweepAt || !h.mayWalk() {
		return
	}
	if !t.sweeping && h.env.Now >= t.sweepAt && h.replica.Applied() >= t.sweepAfter {
		h.beginSweep()
	}
	if !t.sweeping || h.replica.Applied() < t.endedThrough || !t.urgent && !h.mayRemove() {
		return
	}
	if h.sweepFurther() {
		t.sweeping, t.urgent, t.sweepAt = false, false, h.nextSweep(h.env.Now)
		h.noteSwept()
		h.planOrphans()
		if t.spared {
			t.spared, t.sweepAt, t.linesSwept = false, min(t.sweepAt, t.expiryGrace.nextLook(h.env.Now)), nil
		}
	}
}

// beginSweep goes by the index, unless a reset or a withdrawn rule may have left work that the index does not show.
func (h *home) beginSweep() {
	t := h.timers
	t.sweeping, t.sweepCursor, t.byIndex, t.withdrawals = true, "", nil, h.withdrawals()
	if !t.urgent && h.replica.Indexed() && (t.withdrawals == "" || t.withdrawals == t.sweptWithdrawals) {
		t.byIndex = &dueWalk{cursor: replica.IdleQueue.Start()}
	}
}

// sweepFurther reports whether the sweep has ended.
func (h *home) sweepFurther() (done bool) {
	t := h.timers
	if w := t.byIndex; w != nil {
		// A retention that is far shorter than the index's periods makes reading all monitors the cheaper way.
		if all, _ := countMonitors(&h.replica); w.early <= fetchedAhead+all/replica.LookupCost {
			return h.walkDue(w)
		}
		t.byIndex = nil
	}
	look := routineLook
	if t.urgent {
		look = 1
	}
	t.sweepCursor = h.walk(t.sweepCursor, look)
	return t.sweepCursor == ""
}

// mayWalk reports whether the tables show what a walk should act on, and the log has room for that.
// After a reset a walk marks every monitor, which would starve the copies without which other shards serve nobody.
func (h *home) mayWalk() bool {
	return h.log.AppliedInherited() && !h.full() && !h.marking() && (h.placement.Resets == 0 || !h.set.makesSecondCopies)
}

// walk attends to the monitors from a key on, at this cost for a look. It returns the key to go on from, or "" at the end.
func (h *home) walk(from string, look int) (next string) {
	var expired []expiry
	var ended []string
	next = h.set.scan(h.replica.Monitors(from), &h.set.sweepBudget, look, func(key string, rec *replica.Record) bool {
		expired = h.attend(key, rec, &h.set.sweepBudget, expired)
		h.planShedding(key, rec)
		if rec.Finished() && h.forgetful(rec) {
			ended = append(ended, own(key))
		}
		return len(expired) < expiriesPerWalk && len(ended) < marksPerWalk
	})
	h.expireAll(expired)
	h.markEnded(ended)
	return next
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

// attend is what a walk does with a committed monitor: it prompts it, lists it as lost, or adds it to
// the expired. One in the tail only gets its prompt, which it needs if that entry is discarded. The replica does not change.
func (h *home) attend(key string, rec *replica.Record, budget *int, expired []expiry) []expiry {
	if rec.Version == 0 {
		return expired
	}
	switch doubt, old := h.inDoubt(key, rec), rec.Deadline == 0 && h.pastRetention(key, rec); {
	case isOwed(rec) && !h.replica.InTail(replica.HashKey(key)):
		h.timers.losses.owed.Push(key, &rec.Header)
	case doubt, h.mayAwaitWithdrawn(key, rec), h.leadOf(&rec.Header) > 0:
		*budget -= promptCost
		h.prompt(key)
	case old && (h.replica.InTail(replica.HashKey(key)) || h.isHeld(key, rec) || h.awaitsEvents(key, rec)):
		h.timers.spared = true
	case old:
		*budget -= expiryCost
		return append(expired, expiry{key: own(key), header: rec.Header, next: rec.LastVerdict})
	}
	return expired
}

// inDoubt reports whether a monitor is owed its "*" verdict now.
func (h *home) inDoubt(key string, rec *replica.Record) bool {
	if h.forgetful(rec) || h.lost(rec) && !rec.Finished() {
		return true
	}
	return h.unmarkedSuspect(key, &rec.Header)
}

func (h *home) pastRetention(key string, rec *replica.Record) bool {
	return h.env.Now-rec.Touched > h.set.retention(key, rec)
}

// awaitsEvents reports whether a host has events for a monitor that came before its retention ran out,
// or may have refused some while this home could not hear of it.
func (h *home) awaitsEvents(key string, rec *replica.Record) bool {
	t, now, through := h.timers, h.env.Now, h.env.Now
	if !t.expiryGrace.unbrokenSince(rec.Touched) {
		through = t.expiryGrace.through(now)
	}
	held := h.env.Watermarks.HeldSince(key)
	if h.env.View.LacksRoom(h.placement) { // its events wait for expiry, so they may keep only the monitors that they name
		held = h.env.Watermarks.OfKey(key)
	}
	return min(through, held)-rec.Touched <= h.set.retention(key, rec)
}

func (s *Set) retention(key string, rec *replica.Record) time.Duration {
	timeouts := s.env.View.TimeoutsOfKey(key)
	if rec.Flags&peerproto.Ended != 0 {
		return timeouts.Retain
	}
	return timeouts.RetainIdle
}
