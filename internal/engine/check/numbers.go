package check

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
)

// The cluster numbers the events of each monitor from 1. So no event of a key is stored between two that have consecutive numbers,
// whatever gaps and tries lie there. See journal/archiving-what-was-stored.md.

// Fold is what the cluster recorded as it folded an event: see request.Folded. An earlier release's events have the zero value.
type Fold struct {
	Number             uint64
	Marked, Unanswered bool
}

// follows reports whether nothing of the key was stored or dropped since the event with a number, or before this one if that is 0.
func (f Fold) follows(number uint64) bool { return f.Number == number+1 && !f.Marked }

// dropUnstored takes the unanswered tries out of the window that the cluster has not stored. The others then count as events.
func (h *History) dropUnstored() {
	if !slices.ContainsFunc(h.folds, func(f Fold) bool { return f.Unanswered }) {
		return
	}
	// A try is not stored if it lies between from and to, where no number is missing, or is folded as new later.
	from, to, last, lastAt := 0, 0, h.exposure.number, h.exposure.last
	numbered := map[event.ID]int{} // has 0 for a stored event with no number
	for i, f := range h.folds {
		switch id := h.window[i].ID; {
		case f.Unanswered && last == 0 && lastAt == 0:
			lastAt = h.arrivals[i]
		case f.Unanswered:
		case f.Number == 0:
			numbered[id] += 0
		default:
			if f.Number != last+1 || lastAt != 0 && h.arrivals[i]-lastAt >= h.exposure.leastMemory {
				from = i
			}
			numbered[id], to, last, lastAt = i, i, f.Number, h.arrivals[i]
		}
	}
	kept := 0
	for i, f := range h.folds {
		e := &h.window[i]
		at, isStored := numbered[e.ID]
		isRetried := at > i && h.arrivals[at]-h.arrivals[i] < h.exposure.leastMemory
		if f.Unanswered && (from <= i && i < to || isRetried || isStored && e.HasReferences()) { // only a stored one has them resolved
			continue
		}
		f.Unanswered = false
		h.window[kept], h.arrivals[kept], h.fired[kept], h.folds[kept] = *e, h.arrivals[i], h.fired[i], f
		kept++
	}
	h.window, h.arrivals, h.fired, h.folds = h.window[:kept], h.arrivals[:kept], h.fired[:kept], h.folds[:kept]
}

// isKept reports whether the numbers show that one of the window's events found the key's monitor.
func (h *History) isKept(i int) bool {
	for now, since := h.arrivals[i], uint64(0); i < len(h.window); i++ {
		if h.window[i].Source != "" {
			since++
		}
		// Those that came at about the same time may be out of order.
		if number := h.folds[i].Number; number != 0 {
			for k := i + 1; k < len(h.window) && h.arrivals[k] <= h.arrivals[i]+clockSlack; k++ {
				if h.folds[k].Number != 0 {
					number = min(number, h.folds[k].Number)
				}
			}
			return number > since && h.arrivals[i]-now < h.exposure.leastMemory
		}
	}
	return false
}

// count is due as one of the window's events comes, before the deadlines up to it fire. The next number may show that it is only a repeat.
func (h *History) count(i int) {
	ahead := h.folds[i:min(i+countAhead, len(h.folds))]
	x, next := &h.exposure, slices.IndexFunc(ahead, func(f Fold) bool { return f.Number != 0 })
	if next > 0 && x.number != 0 && ahead[next].follows(x.number) && h.arrivals[i+next]-x.numberedAt < x.leastMemory {
		i += next
	}
	x.count(h.folds[i], h.arrivals[i])
}

// countAhead bounds that search.
const countAhead = 16

func (x *exposure) count(f Fold, now time.Duration) {
	if x.number != 0 && (now < x.numberedAt || now == x.numberedAt && f.Number == x.number) { // it has been counted ahead
		return
	}
	switch follows := f.follows(x.number); {
	case follows && x.number == 0 && x.whole.To == 0:
		x.whole.From = 0
	case follows && x.number != 0 && now-x.numberedAt < x.leastMemory:
		x.whole.From = min(x.whole.From, x.numberedAt)
	case x.whole.To <= x.begun || x.gaps.overlap(x.whole.To, now):
		x.whole.From = now
	}
	if x.whole.To = now; f.Number > x.number {
		x.number, x.numberedAt = f.Number, now
	}
}
