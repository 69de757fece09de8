package shard

import "rove.example/rove/internal/protocol/replica"

const (
	// marksPerTick bounds the marks that a node begins in a tick, and marksUnderWay those that are not committed yet.
	marksPerTick, marksUnderWay = 4096, 8192
	// marksPerRun are begun in one shard at a time.
	marksPerRun = 512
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

// markLosses gives as many marks as the members keep up with, and reports whether more could be given.
func (s *Set) markLosses() (more bool) {
	room := min(s.roomForMarks(), s.markBudget)
	for _, h := range s.homes {
		if h.timers.losses.owed.Empty() || !h.keepingUp() {
			continue
		}
		more = true
		if room > 0 && h.marksWaiting() == 0 {
			room -= h.markRun(min(room, marksPerRun))
		}
	}
	return more
}

func (s *Set) roomForMarks() int {
	room := marksUnderWay
	for _, h := range s.homes {
		room -= h.marksWaiting()
	}
	return room
}

// markLate is the chore that gives the marks which late ticks have left.
func (h *home) markLate() {
	if s := h.set; !h.timers.losses.owed.Empty() && h.keepingUp() && h.marksWaiting() == 0 {
		s.lateMarkBudget -= h.markRun(min(s.roomForMarks(), s.lateMarkBudget, marksPerRun))
	}
}

// markRun marks up to so many monitors, and returns how many.
func (h *home) markRun(most int) (n int) {
	l := &h.timers.losses
	for ; n < most && !l.owed.Empty() && !h.full(); n++ {
		key, rec := l.owed.Pop()
		if rec.Listed = rec.Listing(); !l.settled[key] && !h.run(key, &rec, 0) {
			h.prompt(key)
		}
	}
	l.through = h.replica.End()
	if l.owed.Empty() {
		l.settled = nil
	}
	return n
}
