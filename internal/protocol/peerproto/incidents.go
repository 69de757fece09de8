package peerproto

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// The errands with which an incident is closed.
const (
	KindResolve  Kind = 22 // has a Resolve, and its answer a Resolved
	KindFrontier Kind = 23 // has a monitor's name, and its answer a Frontier
)

// Located is a verdict's id, and the log index of its batch.
type Located struct {
	Index uint64
	ID    [16]byte
}

// Resolve replaces only resolutions up to the revision Seen. So a copy of it that comes late undoes no later one.
type Resolve struct {
	As, Note string
	Seen     uint64
	Verdicts []Located
}

// Append encodes the message.
func (m *Resolve) Append(b []byte) []byte {
	return codec.AppendList(codec.Uint(codec.Bytes(codec.Bytes(b, m.As), m.Note), m.Seen), m.Verdicts, func(b []byte, v Located) []byte {
		return append(codec.Uint(b, v.Index), v.ID[:]...)
	})
}

// Read decodes the fields, and aliases nothing.
func (m *Resolve) Read(r *codec.Reader) {
	m.As, m.Note, m.Seen = r.Text(), r.Text(), r.Uint()
	m.Verdicts = codec.ReadList(r, func(r *codec.Reader) (v Located) {
		v.Index = r.Uint()
		copy(v.ID[:], r.Take(len(v.ID)))
		return v
	})
}

// Resolved says how many of those verdicts are still stored, and their highest revision. With Again, some do not have the resolution for sure.
type Resolved struct {
	Stored   int
	Revision uint64
	Again    bool
}

// Append encodes the message.
func (m *Resolved) Append(b []byte) []byte {
	return codec.Bool(codec.Uint(codec.Uint(b, m.Stored), m.Revision), m.Again)
}

// Read decodes the fields.
func (m *Resolved) Read(r *codec.Reader) {
	m.Stored, m.Revision, m.Again = r.Below(maxLength), r.Uint(), r.Bool()
}

// Frontier has events of a key whose past has all the others, or else why there are none.
type Frontier struct {
	Refusal request.NoToken
	Events  []event.ID
}

// Append encodes the message.
func (m *Frontier) Append(b []byte) []byte {
	return codec.AppendList(codec.Bytes(b, m.Refusal), m.Events, func(b []byte, id event.ID) []byte { return codec.Uint(codec.Bytes(b, id.Source), id.Seq) })
}

// Read decodes the fields, and aliases nothing.
func (m *Frontier) Read(r *codec.Reader) {
	m.Refusal = request.NoToken(r.Text())
	m.Events = codec.ReadList(r, func(r *codec.Reader) event.ID { return event.ID{Source: r.Text(), Seq: r.Uint()} })
}
