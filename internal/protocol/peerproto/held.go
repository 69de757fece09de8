package peerproto

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// Held tells a home that a host has events of a key that are not committed yet. They may meet a deadline.
// One with Refused and no Key is about the whole shard of its route, and Since is then the time of the latest refusal.
type Held struct {
	Key   string        // or "" for any key that the receiver leads, whatever the route says
	Since time.Duration // when the oldest arrived
	// Refused has an EventDigest for each whose sender has just been told to try again, which it may do at any node.
	Refused []uint64
	// Committed names refused events that the host has gone on with, and that hold nothing back any more. Since is then unused.
	Committed []uint64
}

// EventDigest tells an event from the others of its key, at every node alike.
func EventDigest(id event.ID) uint64 { return xxhash.Sum64String(id.Source) + id.Seq }

// Append encodes the message.
func (m *Held) Append(b []byte, to Route) []byte {
	b = AppendTime(codec.Bytes(to.Append(b, KindHeld), m.Key), m.Since)
	return codec.AppendList(codec.AppendList(b, m.Refused, codec.Fixed64), m.Committed, codec.Fixed64)
}

// Read decodes the fields.
func (m *Held) Read(r *codec.Reader) {
	m.Key, m.Since = r.View(), ReadTime(r)
	m.Refused, m.Committed = codec.ReadList(r, (*codec.Reader).Fixed64), codec.ReadList(r, (*codec.Reader).Fixed64)
}
