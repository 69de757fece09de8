package clientproto

import (
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/codec"
)

// NotableTrip is the least round trip that a client states. A shorter way is within the slack of any deadline.
const NotableTrip = 50 * time.Millisecond

// Reading is what a Clock frame says.
type Reading struct {
	Written time.Duration
	// Handshake and Answer are the round trips of the request and of the quickest item, or of the request again.
	// Only those bound the way of a stream's quickest frame. Both are 0 unless they are notable.
	Handshake, Answer time.Duration
}

// trips has a Reading's round trips.
type trips struct {
	handshake time.Duration
	answer    atomic.Int64 // or 0
}

// IsFar reports whether NoteAnswer is worth calling.
func (c *Conn) IsFar() bool { return c.trips.quickest() >= NotableTrip }

func (t *trips) quickest() time.Duration {
	if answer := time.Duration(t.answer.Load()); answer != 0 {
		return answer
	}
	return t.handshake
}

// NoteAnswer says that an item was answered within some time of its write. One goroutine may call it beside the writer.
func (c *Conn) NoteAnswer(within time.Duration) {
	c.trips.answer.Store(int64(max(min(c.trips.quickest(), within), 1)))
}

// AppendClock appends the Clock frame for what is written now.
func (c *Conn) AppendClock(b []byte, now time.Time) []byte {
	start := len(b)
	if b = appendMillis(Begin(b, Clock), now.Sub(c.Asked)); c.IsFar() {
		b = appendMillis(appendMillis(b, c.trips.handshake), c.trips.quickest())
	}
	End(b[start:])
	return b
}

// ReadClock decodes the payload of a Clock frame.
func ReadClock(payload []byte) (Reading, error) {
	r := codec.NewReader(payload)
	reading := Reading{Written: readMillis(&r)}
	if r.Len() > 0 {
		reading.Handshake, reading.Answer = readAge(&r), readAge(&r)
	}
	return reading, r.Err()
}
