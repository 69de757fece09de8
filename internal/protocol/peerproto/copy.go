package peerproto

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// Chunk is part of a shard's tables, as they stood at log index At.
type Chunk struct {
	Round uint64 // of the leader's ballot, in the route's epoch
	At    uint64
	// Key, if set, names the one monitor that is being copied with its pieces, ahead of the rest.
	Key                 string
	From, Next          string // cursors; an empty Next ends the copy
	LastVerdict, Purged uint64
	Items               []byte // cursor and value, each behind its length
}

// Append encodes the message.
func (m *Chunk) Append(b []byte, to Route) []byte {
	b = codec.Bytes(codec.Uint(codec.Uint(to.Append(b, KindChunk), m.Round), m.At), m.Key)
	b = codec.Bytes(codec.Bytes(b, m.From), m.Next)
	return codec.Bytes(codec.Uint(codec.Uint(b, m.LastVerdict), m.Purged), m.Items)
}

// Read decodes the fields.
func (m *Chunk) Read(r *codec.Reader) {
	m.Round, m.At, m.Key, m.From, m.Next = r.Uint(), r.Uint(), r.View(), r.View(), r.View()
	m.LastVerdict, m.Purged, m.Items = r.Uint(), r.Uint(), r.Bytes()
}

// Copied answers a Chunk, once it is synced, with where the copy stands. An empty Cursor is the end of a key's copy.
type Copied struct {
	Round       uint64
	Has         cluster.Level
	Key, Cursor string
}

// Append encodes the message.
func (m *Copied) Append(b []byte, to Route) []byte {
	return codec.Bytes(codec.Bytes(codec.Uint(codec.Uint(to.Append(b, KindCopied), m.Round), m.Has), m.Key), m.Cursor)
}

// Read decodes the fields.
func (m *Copied) Read(r *codec.Reader) {
	m.Round, m.Has, m.Key, m.Cursor = r.Uint(), readLevel(r), r.Text(), r.Text()
}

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
