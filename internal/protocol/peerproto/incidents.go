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

// Resolve replaces each verdict's resolution only up to the revision that it names. So a copy of it that comes late undoes no later one.
type Resolve struct {
	As, Note string
	Verdicts []request.Located
}

func appendLocated(b []byte, v request.Located) []byte {
	return append(codec.Uint(codec.Uint(codec.Uint(b, v.Shard), v.Index), v.Revision), v.ID[:]...)
}

func readLocated(r *codec.Reader) request.Located {
	v := request.Located{Shard: r.Below(maxLength), Index: r.Uint(), Revision: r.Uint()}
	copy(v.ID[:], r.Take(len(v.ID)))
	return v
}

// Append encodes the message.
func (m *Resolve) Append(b []byte) []byte {
	return codec.AppendList(codec.Bytes(codec.Bytes(b, m.As), m.Note), m.Verdicts, appendLocated)
}

// Read decodes the fields, and aliases nothing.
func (m *Resolve) Read(r *codec.Reader) {
	m.As, m.Note, m.Verdicts = r.Text(), r.Text(), codec.ReadList(r, readLocated)
}

// Resolved leaves out the verdicts that have expired. With Again, what it says is not yet as safe as a published verdict.
type Resolved struct {
	request.Resolved
	Again bool
}

// Append encodes the message.
func (m *Resolved) Append(b []byte) []byte {
	return codec.Bool(codec.AppendList(codec.Uint(b, m.Stored), m.Overtaken, appendLocated), m.Again)
}

// Read decodes the fields.
func (m *Resolved) Read(r *codec.Reader) {
	m.Stored, m.Overtaken, m.Again = r.Below(maxLength), codec.ReadList(r, readLocated), r.Bool()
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
