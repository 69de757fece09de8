package host

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/watermark"
)

const (
	// rememberAfter is how long an event waits here before the other nodes are told of it, since its sender may then try one of them.
	rememberAfter = time.Second
	// crowdedAfter is how long events wait for a place at a node that is overloaded, and not just busy.
	crowdedAfter = 250 * time.Millisecond
)

func (h *Host) stamp(r request.Batch) {
	for i := range r.Events {
		r.Events[i].Arrived = max(h.env.Now-r.Age, 1)
	}
}

// NoteWaiting says that events reached this node so long ago, and will be submitted to some node within limits.RefusedLease.
// Their keys' deadlines wait for that, and they count from their first arrival. To wait for longer, call it again.
func (h *Host) NoteWaiting(events []event.Event, age time.Duration) {
	h.stamp(request.Batch{Events: events, Age: age})
	h.noteWaiting(events)
}

func (h *Host) noteWaiting(events []event.Event) {
	var key []byte
	for i := range events {
		key = cluster.AppendKey(key[:0], events[i].Entity, events[i].Key)
		h.env.Watermarks.Waits(string(key), &events[i], h.env.Now)
	}
}

// recallArrivals is due before events are judged.
func (h *Host) recallArrivals(s *resident, events []waiting) {
	for i := 0; i < len(events) && h.env.Watermarks.Remembers(); i++ {
		if events[i].arrival != restamped {
			h.env.Watermarks.Recall(s.key(), events[i].event())
		}
	}
}

func (h *Host) noteCommitted(s *resident) {
	for i := 0; i < s.folded && h.env.Watermarks.Remembers(); i++ {
		h.env.Watermarks.Committed(s.key(), s.events[i].event(), h.env.Now)
	}
}

// Speak adds to this node's watermark all events that are here and not committed.
func (h *Host) Speak(w *watermark.Word) {
	now := h.env.Now
	if b := h.queue.oldest(now); b != nil {
		w.Hold(b.since - b.Age)
		if now-b.since >= crowdedAfter {
			w.Crowded()
		}
	}
	for _, b := range h.residents.busy {
		since := now
		for i := range b.events {
			e := b.events[i].event()
			since = min(since, e.Arrived)
			if now-e.Arrived >= rememberAfter {
				h.env.Watermarks.Waits(b.key(), e, now)
			}
		}
		w.HoldKey(b.key(), since)
	}
}
