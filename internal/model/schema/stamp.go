package schema

import (
	"encoding/binary"
	"time"

	"rove.example/rove/internal/base/codec"
)

// ClockReading is a cluster time, in milliseconds. It is zero if that is not known.
type ClockReading struct {
	Now int64 `json:"cluster_ms"`
	// Resumed is the time from which the cluster went on after its last outage or restore, or 0.
	Resumed int64 `json:"resumed_ms,omitzero"`
}

// Stamp is how a node dated an event that it has logged, in milliseconds. Earlier releases logged none.
type Stamp struct {
	ClockReading
	// The event counts from Now less its age plus Cut, and a trigger from Earlier before that.
	Cut, Earlier int64
	// Held is how far deadlines were held back then, if that was more than UsualHold.
	Held int64
	// Doubtful says that the node's time may have run on in an outage.
	Doubtful bool

	// The rest is zero from release 13add524, which logged each try as it came. Number, Marked and Unanswered are as in request.Folded.
	Number             int64
	Marked, Unanswered bool
	// Folded is how long before Now the event was folded. Held is as of then.
	Folded int64
	// Unheard is the part of Held that may show only that this node had no news.
	Unheard int64
}

// UsualHold is how long a cluster takes at most to fire a deadline that waits for nothing.
const UsualHold = time.Second

// Append encodes the stamp, unless it is zero.
func (s *Stamp) Append(b []byte) []byte {
	if s.Now == 0 {
		return b
	}
	b = codec.Uint(codec.Uint(codec.Uint(codec.Uint(b, s.Now), s.Resumed), s.Held), s.Earlier)
	b = binary.AppendVarint(codec.Bool(b, s.Doubtful), s.Cut)
	counted := s.Number << 2
	if s.Marked {
		counted |= markedBit
	}
	if s.Unanswered {
		counted |= unansweredBit
	}
	if b = codec.Uint(codec.Uint(b, counted), s.Folded); s.Unheard > 0 {
		b = codec.Uint(b, s.Unheard)
	}
	return b
}

const markedBit, unansweredBit = 1, 2

// ReadStamp reads all that is left, which may be nothing.
func ReadStamp(r *codec.Reader) (s Stamp) {
	if r.Len() > 0 {
		s.Now, s.Resumed, s.Held, s.Earlier = int64(r.Uint()), int64(r.Uint()), int64(r.Uint()), int64(r.Uint())
		s.Doubtful = r.Bool()
		cut := r.Uint()
		s.Cut = int64(cut>>1) ^ -int64(cut&1)
	}
	if r.Len() > 0 {
		counted := int64(r.Uint())
		s.Number, s.Marked, s.Unanswered, s.Folded = counted>>2, counted&markedBit != 0, counted&unansweredBit != 0, int64(r.Uint())
	}
	if r.Len() > 0 {
		s.Unheard = int64(r.Uint())
	}
	r.Take(r.Len())
	return s
}
