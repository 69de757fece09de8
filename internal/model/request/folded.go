package request

import (
	"time"

	"rove.example/rove/internal/model/event"
)

// Folded is an event as a host has sent it to its monitor's home. Its times are cluster times.
type Folded struct {
	Event *event.Event
	// At is when it was folded, or left at the home for another host.
	At time.Duration
	// Unfired is the earliest deadline that its monitor still had then. It is 0 if there was none, or the event had not waited.
	Unfired time.Duration
	// Number is how many events the monitor had with it. It is 0 for a repeat, and if another host has folded it.
	Number uint64
	// Marked says that the monitor may lack events that it has not counted.
	Marked bool
	// Unanswered says that the host does not know whether it is stored.
	Unanswered bool
}
