package peerproto

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// Append carries log entries from a home to a member.
//
// The first of an epoch has Wants set, and is called the start. It holds every
// entry after Prev, which is committed, and replaces whatever the member has there.
type Append struct {
	Prev      uint64 // index before the first entry
	Commit    uint64
	Wants     cluster.Level
	PrevEpoch uint64 // in a start: the epoch that made entry Prev
	Entries   []byte
}

// Append encodes the message.
func (m *Append) Append(b []byte, to Route) []byte {
	b = codec.Uint(codec.Uint(to.Append(b, KindAppend), m.Prev), m.Prev-m.Commit)
	if b = codec.Uint(b, m.Wants); m.Wants != cluster.Nothing {
		b = codec.Uint(b, m.PrevEpoch)
	}
	return append(b, m.Entries...)
}

// Read decodes the fields.
func (m *Append) Read(r *codec.Reader) {
	m.Prev = r.Uint()
	behind := r.Uint()
	if behind > m.Prev {
		r.Fail()
	}
	m.Commit = m.Prev - behind
	if m.Wants = readLevel(r); m.Wants != cluster.Nothing {
		m.PrevEpoch = r.Uint()
	}
	m.Entries = r.Take(r.Len())
}

// Ack says what a member has synced: the log through Index, and older data at
// level Has. As KindCopied it also answers a Copy, and says where to go on.
type Ack struct {
	Index  uint64
	Has    cluster.Level
	Cursor string
}

// Append encodes the message as KindAck or KindCopied.
func (m *Ack) Append(b []byte, to Route, kind Kind) []byte {
	return append(codec.Uint(codec.Uint(to.Append(b, kind), m.Index), m.Has), m.Cursor...)
}

// Read decodes the fields.
func (m *Ack) Read(r *codec.Reader) {
	m.Index, m.Has, m.Cursor = r.Uint(), readLevel(r), codec.View(r.Take(r.Len()))
}

// Place names an entry that was made in the route's epoch.
type Place struct {
	Route
	Index uint64
}

// BundleAck says that a member has synced the first Count entries of the bundle that begins with First.
type BundleAck struct {
	First Place
	Count int
}

// Append encodes the message.
func (m *BundleAck) Append(b []byte) []byte {
	return codec.Uint(codec.Uint(m.First.Append(b, KindBundleAck), m.First.Index), m.Count)
}

// Read decodes the fields.
func (m *BundleAck) Read(r *codec.Reader) {
	m.First, m.Count = Place{ReadRoute(r), r.Uint()}, r.Below(maxLength)
}

// Copy is one stretch of a shard's tables, as they stood at log index At.
type Copy struct {
	At                  uint64
	From, Next          string // cursors; an empty Next ends the copy
	LastVerdict, Purged uint64
	Items               []byte // cursor and value, each behind its length
}

// Append encodes the message.
func (m *Copy) Append(b []byte, to Route) []byte {
	b = codec.Bytes(codec.Bytes(codec.Uint(to.Append(b, KindCopy), m.At), m.From), m.Next)
	return codec.Bytes(codec.Uint(codec.Uint(b, m.LastVerdict), m.Purged), m.Items)
}

// Read decodes the fields.
func (m *Copy) Read(r *codec.Reader) {
	m.At, m.From, m.Next = r.Uint(), r.View(), r.View()
	m.LastVerdict, m.Purged, m.Items = r.Uint(), r.Uint(), r.Bytes()
}

// Position answers a probe with how far one disk has come.
type Position struct {
	LogEpoch     uint64 // the last epoch whose start it has, or 0 for an empty disk
	Applied, End uint64
	Has          cluster.Level
}

// Append encodes the message.
func (m *Position) Append(b []byte, to Route) []byte {
	b = codec.Uint(codec.Uint(to.Append(b, KindPosition), m.LogEpoch), m.Applied)
	return codec.Uint(codec.Uint(b, m.End), m.Has)
}

// Read decodes the fields.
func (m *Position) Read(r *codec.Reader) {
	m.LogEpoch, m.Applied, m.End, m.Has = r.Uint(), r.Uint(), r.Uint(), readLevel(r)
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

// BlankDisk is the answer of a disk that has nothing of the shard. No commit has its version.
func BlankDisk() []State { return []State{{}} }

// Blank reports whether the answer is BlankDisk.
func (m *States) Blank() bool { return len(m.Items) == 1 && m.Items[0].Version == 0 }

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
