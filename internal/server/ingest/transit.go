package ingest

import (
	"time"

	"rove.example/rove/internal/model/event"
)

const (
	// transitWindow is the least time for which the quickest frame is remembered. It is forgotten since clocks drift.
	transitWindow = time.Minute
	// notableTransit is above the kernel's error in an arrival.
	notableTransit = 20 * time.Millisecond
)

// transit tells from a client's Clock frames how long its events have lain in sockets. The kernel knows that only of the last byte.
type transit struct {
	// opened is no earlier than the client's origin. So a lead is at most its frame's transit, and the least may start at 0.
	opened time.Time
	// written is the client's clock in its latest frame, if it has sent any.
	written time.Duration
	known   bool
	// least and leastBefore are the smallest leads of this node's clock over that one, in the window that began at since and the one before.
	least, leastBefore, since time.Duration
}

func (t *transit) note(written time.Duration, arrived time.Time) {
	now := arrived.Sub(t.opened)
	if now-t.since > transitWindow {
		t.since, t.least, t.leastBefore = now, now-written, t.least
	}
	t.written, t.known, t.least = written, true, min(t.least, now-written)
}

// addTo makes the waits and ages that some events state last until their arrival.
func (t *transit) addTo(events []event.Event, arrived time.Time) {
	if !t.known {
		return
	}
	if took := arrived.Sub(t.opened) - t.written - min(t.least, t.leastBefore); took >= notableTransit {
		for i := range events {
			if events[i].Prolong(took); events[i].Age > 0 {
				events[i].Age += took
			}
		}
	}
}
