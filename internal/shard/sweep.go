package shard

import (
	"time"

	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/replica"
	"rove.example/rove/internal/wire"
)

const (
	// sweepPerTick is how many monitors a node's urgent sweeps look at in one tick: 500,000 a second.
	sweepPerTick = 10_000
	// A look in a routine sweep, opening a table, and acting on one monitor count as this many.
	routineLook   = 10
	sweepOverhead = 200
	actionCost    = 40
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
	if !t.sweeping && h.env.Now < t.sweepAt || *budget <= 0 || !h.allStarted() || h.full() {
		return
	}
	if !t.sweeping {
		if h.replica.Applied < t.sweepAfter {
			return
		}
		t.sweeping, t.sweepCursor = true, ""
	}
	var keys []string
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
		if rec.Deadline != 0 || h.expired(&rec) || h.inDoubt(key, &rec) {
			*budget -= actionCost
			keys = append(keys, own(key))
		}
	}
	for _, key := range keys {
		h.attend(key)
	}
	if t.sweepCursor = next; next == "" {
		t.sweeping, t.urgent, t.sweepAt = false, false, h.env.Now+h.sweepPeriod()
		t.reviewing = replica.Finished
	}
}

// attend sets a monitor's timer, or expires it.
func (h *home) attend(key string) {
	switch rec := h.replica.Latest(key); {
	case rec.Version == 0:
	case h.inDoubt(key, &rec):
		h.scheduleAt(key, h.env.Now)
	case h.expired(&rec):
		h.expire(key, &rec)
	default:
		h.schedule(key, &rec.Header)
	}
}

// inDoubt reports whether a monitor is owed its "*" verdict now.
func (h *home) inDoubt(key string, rec *replica.Record) bool {
	if h.lost(rec) {
		return rec.Standing() != replica.Finished
	}
	return rec.Flags&wire.Marked == 0 && h.dropped(key)
}

func (h *home) expired(rec *replica.Record) bool {
	keep := h.env.RetainIdle
	if rec.Flags&wire.Ended != 0 {
		keep = h.env.Retain
	}
	return rec.Deadline == 0 && h.env.Now-rec.Touched > keep
}

func (h *home) expire(key string, rec *replica.Record) {
	e := replica.Entry{Op: replica.Expire, Key: key, Keep: h.replica.CountPieces(key)}
	for b := range h.replica.Chain(rec.LastVerdict) {
		e.Data = codec.Uint(e.Data, b.Index)
	}
	h.propose(&e)
}
