package node

import (
	"time"

	"rove.example/rove/internal/base/limits"
)

// lingerSample is how many events a node judges by.
const lingerSample = 64

// restsInALinger is about as many as an event meets on its way to a verdict.
const restsInALinger = 6

// lingering lets clients fill their batches while most of a node's events go by ferry. Few of those are needed soon.
// A node that rests lets them do so too, for a shorter time.
type lingering struct {
	acked, ferried uint64 // events, by the last review
	tell           func(time.Duration)
}

func (l *lingering) review(acked, ferried uint64, rest time.Duration) {
	all, patient := acked-l.acked, ferried-l.ferried
	switch {
	case all < lingerSample:
		return
	case 2*patient >= all:
		l.tell(limits.Linger)
	case 4*patient < all:
		l.tell((restsInALinger * rest).Truncate(2 * time.Millisecond))
	}
	l.acked, l.ferried = acked, ferried
}
