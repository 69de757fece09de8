package ingest

import (
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

const (
	// driftShare is the part of any time by which two clocks may drift apart.
	driftShare = 5000
	// notableTransit is above the kernel's error in an arrival.
	notableTransit = 20 * time.Millisecond
	// caughtUpAfter is how long a stream must be read as it comes, before its quickest frames count as not having waited.
	caughtUpAfter = time.Second
)

// transit tells from a client's Clock frames how long its events have lain in sockets. The kernel knows that only of the last byte.
//
// A frame's lead is this node's clock at its arrival, less the client's in it. That is its wait and the offset of the clocks, which drifts.
// While every frame waits, nothing tells the two apart, so the offset is known only between two bounds. See journal/bugs/a-backlog-passed-for-drift.md.
type transit struct {
	// opened is no earlier than the client's origin. So a lead is at most its frame's transit, and the offset may start at 0.
	opened time.Time
	// written is the client's clock in its latest frame, if it has sent any.
	written time.Duration
	known   bool
	// least and most bound the offset as of notedAt.
	least, most, notedAt time.Duration
	// waitsUntil is the time up to which frames may have waited for this node.
	waitsUntil time.Duration
	// way is the longest that the quickest frame may have taken, and greeting how long this node took over the handshake.
	way, greeting time.Duration
	slowing       slowing
}

// noteWait says that the stream is not being read as it comes.
func (t *transit) noteWait(now time.Time) { t.waitsUntil = now.Sub(t.opened) + caughtUpAfter }

func (t *transit) note(written time.Duration, arrived time.Time) {
	now := arrived.Sub(t.opened)
	lead, drift := now-written, max(now-t.notedAt, 0)/driftShare
	t.written, t.known, t.notedAt, t.most = written, true, now, min(t.most+drift, lead)
	t.least = min(t.least-drift, t.most)
	caughtUp := now >= t.waitsUntil
	t.slowing.note(lead-t.most, drift, caughtUp)
	if quick := lead-t.most < notableTransit; quick && (caughtUp || lead-t.least < notableTransit) {
		t.least = t.most
		t.slowing.settle(t.most)
	}
}

func (t *transit) noteTrips(r clientproto.Reading) {
	if t.way = min(r.Handshake-t.greeting, r.Answer); t.way < clientproto.NotableTrip {
		t.way = 0
	}
}

// addTo makes the waits and ages that some events state last until their arrival. What may have been a wait or drift counts only for triggers.
func (t *transit) addTo(events []event.Event, arrived time.Time) {
	if !t.known {
		return
	}
	if took := arrived.Sub(t.opened) - t.written - t.most; took >= notableTransit {
		for i := range events {
			if events[i].Prolong(took); events[i].Age > 0 {
				events[i].Age += took
			}
		}
	}
	if unmeasured := t.most - t.least + t.way + t.slowing.by; unmeasured >= notableTransit {
		for i := range events {
			events[i].Earlier += unmeasured
		}
	}
}
