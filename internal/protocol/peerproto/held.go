package peerproto

import (
	"time"

	"rove.example/rove/internal/base/codec"
)

// Held tells a home that a host has events of a key that are not committed yet. They may meet a deadline.
type Held struct {
	Key   string        // or "" for any key that the receiver leads, whatever the route says
	Since time.Duration // when the oldest arrived
	// Refused says that their senders have just been told to try again, which they may do at any node.
	Refused bool
}

// Append encodes the message.
func (m *Held) Append(b []byte, to Route) []byte {
	return codec.Bool(AppendTime(codec.Bytes(to.Append(b, KindHeld), m.Key), m.Since), m.Refused)
}

// Read decodes the fields.
func (m *Held) Read(r *codec.Reader) { m.Key, m.Since, m.Refused = r.View(), ReadTime(r), r.Bool() }
