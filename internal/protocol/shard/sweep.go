package shard

import (
	"time"

	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// sweepPerTick is how many monitors a node's urgent sweeps look at in one tick: 500,000 a second.
	sweepPerTick = 10_000
	// A look in a routine sweep, opening a table, setting a timer and expiring a monitor count as this many.
	routineLook   = 10
	sweepOverhead = 200
	timerCost     = 10
	expiryCost    = replica.LookupCost
	// overdraft is how far a walk may take its budget below zero, so that it gets somewhere for having opened a table.
	overdraft = -2 * sweepOverhead
)

// sweepPeriod is the time between two sweeps of a shard.
func (h *home) sweepPeriod() time.Duration {
	return max(time.Second, min(h.env.Retain/4, h.env.RetainIdle/4, time.Hour))
}

// sweep walks the shard a little further. It finds timers that an earlier home
// had, lost states, keys in a drop filter, and monitors past their retention.
func (h *home) sweep() {
	t, budget := h.timers, &h.set.sweepBudget
	if !t.sweeping && h.env.Now < t.sweepAt || *budget <= 0 || !h.allStarted() || h.full() || h.marking() {
		return
	}
	if !t.sweeping {
		if h.replica.Applied < t.sweepAfter {
			return
		}
		t.sweeping, t.sweepCursor = true, ""
	}
	var expired []string
	next, look := "", routineLook
	if t.urgent {
		look = 1
	}
	*budget -= sweepOverhead
	for key, rec := range h.replica.Monitors(t.sweepCursor) {
		if *budget -= look; *budget < overdraft {
			next = own(key)
			break
		}
		expired = h.attend(key, &rec, budget, expired)
	}
	h.expireAll(expired)
	if t.sweepCursor = next; next == "" {
		t.sweeping, t.urgent, t.sweepAt = false, false, h.env.Now+h.sweepPeriod()
		t.reviewing = replica.Finished
	}
}

// attend is what a walk does with a committed monitor: it sets its timer, lists it as lost, or adds it to
// the expired. One in the tail needs nothing, since this home has put it there. The replica does not change.
func (h *home) attend(key string, rec *replica.Record, budget *int, expired []string) []string {
	if rec.Version == 0 {
		return expired
	}
	switch doubt, old := h.inDoubt(key, rec), h.expired(rec); {
	case !doubt && !old && rec.Deadline == 0, h.replica.InTail(replica.HashKey(key)):
	case isOwed(rec):
		h.timers.losses.owed.Push(key, &rec.Header)
	case doubt:
		*budget -= timerCost
		h.scheduleAt(key, h.env.Now)
	case old:
		*budget -= expiryCost
		return append(expired, own(key))
	default:
		*budget -= timerCost
		h.schedule(key, &rec.Header)
	}
	return expired
}

// inDoubt reports whether a monitor is owed its "*" verdict now.
func (h *home) inDoubt(key string, rec *replica.Record) bool {
	if h.lost(rec) {
		return rec.Standing() != replica.Finished
	}
	return rec.Flags&peerproto.Marked == 0 && h.dropped(key)
}

func (h *home) expired(rec *replica.Record) bool {
	keep := h.env.RetainIdle
	if rec.Flags&peerproto.Ended != 0 {
		keep = h.env.Retain
	}
	return rec.Deadline == 0 && h.env.Now-rec.Touched > keep
}
