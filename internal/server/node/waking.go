package node

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

const (
	// staleFor is how long a node that has woken is taken to need for what waits in its sockets.
	staleFor = 3 * time.Second
	// leastPause tells a pause from the gaps that ticks and a busy machine leave, however short a retention is.
	leastPause = time.Second
)

// waking notices a pause of the process. The requests that it reads next may be as old, and their senders long served
// elsewhere. If that is long beside an entity's retention, its keys may have expired since, so that they would not pass for repeats.
type waking struct {
	ranAt  time.Time
	pauses []pause // that ended within staleFor
}

type pause struct {
	length time.Duration
	ended  time.Time
}

// take is due in each iteration. It empties the inbox before it reads the clock, so that no batch comes after a pause that it has missed.
func (w *waking) take(in *inbox, clock func() time.Time) (_ []request.Batch, woke bool) {
	batches := in.takeBatches()
	return batches, w.woke(clock())
}

// woke reports whether a pause has just ended.
func (w *waking) woke(now time.Time) bool {
	last := w.ranAt
	w.ranAt = now
	w.pauses = slices.DeleteFunc(w.pauses, func(p pause) bool { return now.Sub(p.ended) >= staleFor })
	// Only the wall clock runs while a machine is suspended.
	length := max(now.Sub(last), now.Round(0).Sub(last.Round(0)))
	if last.IsZero() || length < leastPause {
		return false
	}
	w.pauses = append(w.pauses, pause{length, now})
	return true
}

// outlasted reports whether a recent pause took half of a retention.
func (w *waking) outlasted(retention time.Duration) bool {
	return slices.ContainsFunc(w.pauses, func(p pause) bool { return p.length >= retention/2 })
}

// stale reports whether events that come in this iteration must be refused.
func (w *waking) stale(events []event.Event, settings *cluster.Settings) bool {
	if len(w.pauses) == 0 {
		return false
	}
	for i := range events {
		if timeouts := settings.TimeoutsOf(events[i].Entity); w.outlasted(min(timeouts.Retain, timeouts.RetainIdle)) {
			return true
		}
	}
	return false
}
