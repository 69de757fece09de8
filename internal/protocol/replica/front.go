package replica

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/disk"
)

const (
	// frontReach is how far ahead a Front keeps deadlines.
	frontReach = 10 * time.Second
	// readAhead is how long before they are due it reads them.
	readAhead = time.Second
	// firstRead is how many rows it reads while few are within reach.
	firstRead = 32
)

// Front is the first rows of a replica's index, which a home keeps in memory. It has exactly the rows before end.
type Front struct {
	// Timers is in order. It is valid until the replica changes, or the front advances.
	Timers []Timer
	end    string

	horizon time.Duration
	most    int
	kept    int // after the last read

	read    *disk.Keys  // of the rows from end on, or nil
	changes []rowChange // that the read may lack
}

// Timer is one monitor's next deadline.
type Timer struct {
	row string
	// RestUntil is for the home's own use.
	RestUntil time.Duration
}

// At returns the deadline.
func (t *Timer) At() time.Duration { return TimeInRow(t.row) }

// Key returns the monitor's name.
func (t *Timer) Key() string { return NameInRow(t.row) }

type rowChange struct {
	row   string
	added bool
}

// Front returns the replica's, which it keeps up to date until CloseFront. A new one is empty until it has advanced.
func (r *Replica) Front() *Front {
	if r.index.front == nil {
		r.index.front = &Front{}
	}
	return r.index.front
}

// CloseFront frees its memory.
func (r *Replica) CloseFront() { r.index.front = nil }

// Earliest is a time before which the index has no deadline.
func (f *Front) Earliest() time.Duration {
	if len(f.Timers) > 0 {
		return f.Timers[0].At()
	}
	return TimeInRow(f.end)
}

// RestsUntil reports whether the front need not advance up to a time, and has no deadline by then.
func (f *Front) RestsUntil(t time.Duration) bool { return f.read == nil && f.Earliest() > t+readAhead }

// AdvanceFront reads the deadlines that will soon be due, in the background and up to so many at a time. The front holds at most twice as many.
func (r *Replica) AdvanceFront(now time.Duration, rows int) {
	f := r.Front()
	f.horizon, f.most = now+frontReach, 2*rows
	if f.read == nil && TimeInRow(f.end) <= now+readAhead && len(f.Timers) <= rows/2 {
		f.read = r.disk.FetchKeys(r.index.table, f.end, min(rows, max(firstRead, 4*f.kept)))
		for row := range r.index.young.all {
			f.change(row, true)
		}
	}
	if f.read == nil || !f.read.Done {
		return
	}
	read, changes := f.read, f.changes
	f.read, f.changes, f.end = nil, nil, min(cmp.Or(read.Next, untimed), untimed)
	for _, row := range read.Found {
		f.change(row, true)
	}
	for _, c := range changes {
		f.change(c.row, c.added)
	}
	f.kept = len(f.Timers)
}

// change notes that the index has a row, or no longer has it. f may be nil.
func (f *Front) change(row string, added bool) {
	if f == nil {
		return
	}
	if row >= f.end {
		if f.read != nil && row < untimed {
			f.changes = append(f.changes, rowChange{own(row), added})
		}
		return
	}
	i, found := slices.BinarySearchFunc(f.Timers, row, func(t Timer, row string) int { return strings.Compare(t.row, row) })
	switch {
	case added == found:
	case found && i == 0:
		f.Timers[0], f.Timers = Timer{}, f.Timers[1:]
	case found:
		f.Timers = slices.Delete(f.Timers, i, i+1)
	case TimeInRow(row) > f.horizon:
		f.endAt(i, own(row))
	default:
		if f.Timers = slices.Insert(f.Timers, i, Timer{row: own(row)}); len(f.Timers) > f.most {
			f.endAt(f.most, f.Timers[f.most].row)
		}
	}
}

// endAt leaves a row, and the timers from i on, to a later read.
func (f *Front) endAt(i int, row string) {
	f.Timers, f.end, f.read, f.changes = slices.Delete(f.Timers, i, len(f.Timers)), row, nil, nil
}
