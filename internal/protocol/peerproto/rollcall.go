package peerproto

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
)

// RollCall asks a host which events wait there for the sender's shards.
type RollCall struct {
	At time.Duration // the sender's time
}

// Append encodes the message.
func (m *RollCall) Append(b []byte) []byte { return AppendTime(append(b, KindRollCall), m.At) }

// Read decodes the fields.
func (m *RollCall) Read(r *codec.Reader) { m.At = ReadTime(r) }

// Waiting answers a RollCall.
type Waiting struct {
	At time.Duration // of the call
	// Keys has every key with an event that arrived before Through, and is not committed yet.
	Through time.Duration
	Keys    []WaitingKey
}

// WaitingKey says when a key's oldest waiting event arrived.
type WaitingKey struct {
	Digest uint64
	Since  time.Duration
}

// KeyDigest stands for a key in a Waiting.
func KeyDigest(key string) uint64 { return xxhash.Sum64String(key) }

// Append encodes the message.
func (m *Waiting) Append(b []byte) []byte {
	b = AppendTime(AppendTime(append(b, KindWaiting), m.At), m.Through)
	return codec.AppendList(b, m.Keys, func(b []byte, k WaitingKey) []byte { return AppendTime(codec.Fixed64(b, k.Digest), k.Since) })
}

// Read decodes the fields.
func (m *Waiting) Read(r *codec.Reader) {
	m.At, m.Through = ReadTime(r), ReadTime(r)
	m.Keys = codec.ReadList(r, func(r *codec.Reader) WaitingKey { return WaitingKey{r.Fixed64(), ReadTime(r)} })
}
