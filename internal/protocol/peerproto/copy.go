package peerproto

import (
	"math"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// Pull asks for part of a copy of a shard's tables. The first of an ID has the leader take a snapshot.
type Pull struct {
	ID      uint64
	Role    cluster.Level
	Applied uint64 // the snapshot may be of no earlier index
	// The receiver has the bytes before From, and has room for so many more.
	From, Bytes int
	Over        bool // it needs the snapshot no longer
}

// Append encodes the message.
func (m *Pull) Append(b []byte, to Route) []byte {
	b = codec.Uint(codec.Uint(codec.Fixed64(to.Append(b, KindPull), m.ID), m.Role), m.Applied)
	return codec.Bool(codec.Uint(codec.Uint(b, m.From), m.Bytes), m.Over)
}

// Read decodes the fields.
func (m *Pull) Read(r *codec.Reader) {
	m.ID, m.Role, m.Applied = r.Fixed64(), readLevel(r), r.Uint()
	m.From, m.Bytes, m.Over = r.Below(math.MaxInt/2), r.Below(BulkBytes), r.Bool()
}

// Chunk is some of the bytes that a Pull has asked for, or none yet.
type Chunk struct {
	ID       uint64
	Snapshot uint64 // tells two of one ID apart; 0 says that there is none
	From     int
	Rows     []byte // see disk.Transfers
	Last     bool
	Head     []byte // with the last: what the copy has besides its rows
}

// Append encodes the message.
func (m *Chunk) Append(b []byte, to Route) []byte {
	b = codec.Uint(codec.Fixed64(codec.Fixed64(to.Append(b, KindChunk), m.ID), m.Snapshot), m.From)
	return codec.Bytes(codec.Bool(codec.Bytes(b, m.Rows), m.Last), m.Head)
}

// Read decodes the fields.
func (m *Chunk) Read(r *codec.Reader) {
	m.ID, m.Snapshot, m.From = r.Fixed64(), r.Fixed64(), r.Below(math.MaxInt/2)
	m.Rows, m.Last, m.Head = r.Bytes(), r.Bool(), r.Bytes()
}

// KeyChunk is some of one monitor's pieces, and at last its record, as they stood at log index At.
type KeyChunk struct {
	Round     uint64 // of the leader's ballot, in the route's epoch
	At        uint64
	Key, Next string // Next is a cursor, and empty at the end
	Items     []byte // cursor and value, each behind its length
}

// Append encodes the message.
func (m *KeyChunk) Append(b []byte, to Route) []byte {
	b = codec.Uint(codec.Uint(to.Append(b, KindKeyChunk), m.Round), m.At)
	return codec.Bytes(codec.Bytes(codec.Bytes(b, m.Key), m.Next), m.Items)
}

// Read decodes the fields.
func (m *KeyChunk) Read(r *codec.Reader) {
	m.Round, m.At, m.Key, m.Next, m.Items = r.Uint(), r.Uint(), r.View(), r.View(), r.Bytes()
}

// KeyCopied repeats some fields of a KeyChunk, once that is synced.
type KeyCopied struct {
	Round     uint64
	Key, Next string
}

// Append encodes the message.
func (m *KeyCopied) Append(b []byte, to Route) []byte {
	return codec.Bytes(codec.Bytes(codec.Uint(to.Append(b, KindKeyCopied), m.Round), m.Key), m.Next)
}

// Read decodes the fields.
func (m *KeyCopied) Read(r *codec.Reader) { m.Round, m.Key, m.Next = r.Uint(), r.Text(), r.Text() }

// Position answers a probe with how far one disk has come.
type Position struct {
	replication.Position
	Has cluster.Level
}

// Append encodes the message.
func (m *Position) Append(b []byte, to Route) []byte {
	return codec.Uint(m.Position.Append(to.Append(b, KindPosition)), m.Has)
}

// Read decodes the fields.
func (m *Position) Read(r *codec.Reader) {
	m.Position, m.Has = replication.ReadPosition(r), readLevel(r)
}

// States lists versions of monitors. As KindFetch it asks a former holder for
// their states, and as KindStates it answers with those that were found.
type States struct {
	Serial uint64 // pairs an answer with its question
	Items  []State
}

// State is one version of one monitor.
type State struct {
	Key     string
	Version uint64
	State   []byte
}

// AppendInventory ends an answer with all the keys of which its disk may have a state. No commit has the version of those items.
func AppendInventory(found []State, keys []string) []State {
	found = append(found, State{})
	for _, key := range keys {
		found = append(found, State{Key: key})
	}
	return found
}

// TakeInventory removes that from an answer, and reports whether it had one.
func (m *States) TakeInventory() (keys []string, ok bool) {
	at := slices.IndexFunc(m.Items, func(s State) bool { return s.Version == 0 })
	if at < 0 {
		return nil, false
	}
	for _, s := range m.Items[at+1:] {
		keys = append(keys, s.Key)
	}
	m.Items = m.Items[:at]
	return keys, true
}

// Bytes is the size of the states.
func (m *States) Bytes() (n int) {
	for _, s := range m.Items {
		n += len(s.State)
	}
	return n
}

// Append encodes the message as KindFetch or KindStates.
func (m *States) Append(b []byte, to Route, kind Kind) []byte {
	b = codec.Uint(to.Append(b, kind), m.Serial)
	for _, s := range m.Items {
		b = codec.Bytes(codec.Fixed64(codec.Bytes(b, s.Key), s.Version), s.State)
	}
	return b
}

// Read decodes the fields.
func (m *States) Read(r *codec.Reader) {
	for m.Serial = r.Uint(); r.Len() > 0; {
		m.Items = append(m.Items, State{r.View(), r.Fixed64(), r.Bytes()})
	}
}
