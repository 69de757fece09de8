package node

import (
	"time"

	"rove.example/rove/internal/base/limits"
)

// lingerSample is how many events a node judges by.
const lingerSample = 64

// lingering lets clients fill their batches while most of a node's events go by ferry. Few of those are needed soon.
type lingering struct {
	acked, ferried uint64 // events, by the last review
	tell           func(time.Duration)
}

func (l *lingering) review(acked, ferried uint64) {
	all, patient := acked-l.acked, ferried-l.ferried
	switch {
	case all < lingerSample:
		return
	case 2*patient >= all:
		l.tell(limits.Linger)
	case 4*patient < all:
		l.tell(0)
	}
	l.acked, l.ferried = acked, ferried
}
