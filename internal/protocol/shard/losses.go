package shard

import (
	"rove.example/rove/internal/base/invariant"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// marksPerTick bounds the marks that a node begins in a tick, and marksUnderWay those that are not committed yet.
	marksPerTick, marksUnderWay = 4096, 8192
	// marksPerShard bounds those of one shard.
	marksPerShard = 512
)

// losses is a shard's monitors that have lost their states and are owed a "*" verdict.
// It has their headers, so marking them reads nothing from the disk.
type losses struct {
	owed replica.Headers
	// settled has the monitors that were run while some were owed. Their headers are out of date.
	settled map[string]bool
	through uint64 // the index of the last mark
}

// isOwed reports whether a monitor belongs among the losses.
func isOwed(rec *replica.Record) bool {
	return rec.Version != 0 && len(rec.State) == 0 && !rec.Finished()
}

func (l *losses) noteSettled(key string) {
	if l.owed.Empty() {
		return
	}
	if l.settled == nil {
		l.settled = map[string]bool{}
	}
	l.settled[own(key)] = true
}

// marksWaiting is about how many of the home's marks are not committed yet.
func (h *home) marksWaiting() int {
	return int(max(h.timers.losses.through, h.replica.Applied()) - h.replica.Applied())
}

// marking reports whether the home has marks to give or to commit. A walk would find those monitors again.
func (h *home) marking() bool { return !h.timers.losses.owed.Empty() || h.marksWaiting() > 0 }

// mayMark keeps a stalled shard from taking up the room for marks. Where all commits are slow, one that is no slower has not stalled.
func (h *home) mayMark() bool {
	return h.log.AppliedInherited() && h.env.Now-h.progressAt <= max(stalledAfter, 2*h.set.logs.UsualWait())
}

// markLosses gives as many marks as the members keep up with, and reports whether more could be given.
func (s *Set) markLosses() (more bool) {
	for _, h := range s.awakeHomes {
		more = h.markRun(&s.markBudget) || more
	}
	return more
}

// markLate is the chore that gives the marks which late ticks have left.
func (h *home) markLate() { h.markRun(&h.set.lateMarkBudget) }

// markRun marks as many monitors as there is room for, so a run that a budget has cut short need not wait for its commit.
// It reports whether the home has any to mark, and can commit.
func (h *home) markRun(budget *int) bool {
	l := &h.timers.losses
	if ready := !l.owed.Empty() && h.mayMark(); !ready || *budget <= 0 || h.marksWaiting() >= marksPerShard {
		return ready
	}
	room := marksUnderWay
	for _, other := range h.set.awakeHomes {
		room -= other.marksWaiting()
	}
	for room = min(room, *budget, marksPerShard-h.marksWaiting()); room > 0 && !l.owed.Empty() && !h.full(); room-- {
		key, rec := l.owed.Pop()
		if *budget--; l.settled[key] {
			continue
		}
		invariant.Check(!h.replica.InTail(replica.HashKey(key)) || h.replica.Latest(key).Version == rec.Version, "a mark builds on the latest version")
		if rec.Listed = rec.Listing(); !h.run(key, &rec, 0) {
			h.prompt(key)
		}
		l.through = h.replica.End()
	}
	if l.owed.Empty() {
		l.settled = nil
	}
	return true
}
