package node

import (
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
)

// maxUnnoted bounds the events of NoteWaiting that wait for a loop which is stuck, or for the first view.
const maxUnnoted = 1 << 16

// refusal names events that have gone back to their sender.
type refusal struct {
	names   []event.Event
	arrived time.Time
}

// NoteWaiting implements httpapi.Backend.
func (n *node) NoteWaiting(events []event.Event, age time.Duration) {
	if len(events) == 0 || n.unnoted.Load() > maxUnnoted {
		return
	}
	r := refusal{make([]event.Event, len(events)), time.Now().Add(-age)}
	for i := range events {
		r.names[i] = events[i].Name()
	}
	n.unnoted.Add(int64(len(events)))
	n.poller.Post(func() {
		n.refusals = append(n.refusals, r)
		n.noteRefusals()
	})
}

// NoteUnread implements httpapi.Backend.
func (n *node) NoteUnread(age time.Duration) {
	arrived := time.Now().Add(-age)
	n.poller.Post(func() {
		if core := n.core.Enter(); core.View() != nil {
			core.NoteUnread(n.ageOf(arrived))
		}
	})
}

// noteRefusals runs on the core's goroutine. Until there is a view, it keeps the newest refusals.
func (n *node) noteRefusals() {
	for core := n.core.Enter(); len(n.refusals) > 0; n.refusals = n.refusals[1:] {
		r := n.refusals[0]
		if age := n.ageOf(r.arrived); core.View() != nil {
			core.NoteWaiting(r.names, age)
		} else if age < limits.RefusedLease && n.unnoted.Load() <= maxUnnoted {
			return
		}
		n.unnoted.Add(-int64(len(r.names)))
	}
	n.refusals = nil
}
