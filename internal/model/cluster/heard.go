package cluster

import (
	"math"
	"slices"
	"time"
)

// Span is the cluster time after From, up to To.
type Span struct{ From, To time.Duration }

// Heard says who may still hold events. In the zero value, anybody may.
type Heard struct {
	// Through is a time before which all events of every known node and sender are committed, but for those that were given up.
	Through time.Duration
	// Lost has the times in which one that was given up may have run. It is never changed.
	Lost []Span
	// Proofs says which keys no log has lost an event of. See View.Proofs.
	Proofs [][]string
}

// EverythingHeard holds at the end of a file.
var EverythingHeard = Heard{Through: math.MaxInt64}

// Hearing says whether an event from before some time may be missing.
type Hearing uint8

// The hearings.
const (
	Unheard    Hearing = iota // somebody may still hold one
	AllHeard                  // nobody does
	NeverHeard                // one may have been lost
)

// Of returns the hearing for a time.
func (h Heard) Of(at time.Duration) Hearing {
	switch {
	case slices.ContainsFunc(h.Lost, func(s Span) bool { return s.From < at && at <= s.To }):
		return NeverHeard
	case at <= h.Through && h.Through > 0:
		return AllHeard
	}
	return Unheard
}
