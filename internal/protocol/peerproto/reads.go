package peerproto

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/replication"
)

// Lookup asks a home about one monitor.
type Lookup struct {
	ID  uint64
	Key string
	// From, if set, is the Earlier of the last answer, and asks only for verdicts.
	From uint64
}

// Append encodes the message.
func (m *Lookup) Append(b []byte, to Route) []byte {
	return appendIfSet(codec.Bytes(codec.Uint(to.Append(b, KindLookup), m.ID), m.Key), m.From)
}

// Read decodes the fields.
func (m *Lookup) Read(r *codec.Reader) { m.ID, m.Key, m.From = r.Uint(), r.View(), readIfSet(r) }

// appendIfSet and readIfSet are for a last field that is left out when it is 0.
func appendIfSet(b []byte, n uint64) []byte {
	if n == 0 {
		return b
	}
	return codec.Uint(b, n)
}

func readIfSet(r *codec.Reader) uint64 {
	if r.Len() == 0 {
		return 0
	}
	return r.Uint()
}

// Found answers a Lookup. An empty Status means that there is no such monitor.
type Found struct {
	ID                  uint64
	Status              request.Status
	Host                cluster.NodeID
	Hops, Events, Rules uint64
	WaitingFor          []event.ID
	Reach               []byte // a monitor.Reach
	Verdicts            []byte
	// Earlier, if set, is the log index of the newest verdicts that were left out.
	Earlier uint64
}

// Append encodes the message.
func (m *Found) Append(b []byte) []byte {
	b = codec.Uint(codec.Bytes(codec.Uint(append(b, KindFound), m.ID), m.Status), m.Host)
	b = codec.Uint(codec.Uint(codec.Uint(codec.Uint(b, m.Hops), m.Events), m.Rules), len(m.WaitingFor))
	for _, id := range m.WaitingFor {
		b = codec.Uint(codec.Bytes(b, id.Source), id.Seq)
	}
	return appendIfSet(codec.Bytes(codec.Bytes(b, m.Reach), m.Verdicts), m.Earlier)
}

// Read decodes the fields.
func (m *Found) Read(r *codec.Reader) {
	m.ID, m.Status, m.Host = r.Uint(), request.Status(r.Text()), readNode(r)
	m.Hops, m.Events, m.Rules = r.Uint(), r.Uint(), r.Uint()
	for range r.Count() {
		m.WaitingFor = append(m.WaitingFor, event.ID{Source: r.Text(), Seq: r.Uint()})
	}
	m.Reach, m.Verdicts, m.Earlier = r.Bytes(), r.Bytes(), readIfSet(r)
}

// Bookmark is a reader's place in one shard, with what decides whether it has missed verdicts.
type Bookmark struct {
	History, After uint64 // it has read the log of this history through this index
	Outcomes       verdict.Outcomes
	Since          time.Duration // verdicts that had expired by then are not owed to it
	LiveOnly       bool          // nor are those of rules on trial
}

// appendUnused writes two zero ballots and an empty list, where nodes of format 5 say whose log a place is in.
func appendUnused(b []byte) []byte { return append(b, 0, 0, 0, 0, 0) }

func skipUnused(r *codec.Reader) {
	replication.ReadBallot(r)
	replication.ReadBallot(r)
	r.Bytes()
}

// liveOnlyBit is in the byte of the outcomes.
const liveOnlyBit = 1 << 7

func (m *Bookmark) append(b []byte) []byte {
	return AppendTime(append(appendUnused(codec.Uint(codec.Uint(b, m.History), m.After)), byte(m.Outcomes)|bit(m.LiveOnly, liveOnlyBit)), m.Since)
}

func (m *Bookmark) read(r *codec.Reader) {
	m.History, m.After = r.Uint(), r.Uint()
	skipUnused(r)
	wanted := r.Byte()
	m.Outcomes, m.LiveOnly, m.Since = verdict.Outcomes(wanted&^liveOnlyBit), wanted&liveOnlyBit != 0, ReadTime(r)
}

// Barrier asks a home to prove that it still is the home, and that it knows version Rules.
type Barrier struct {
	ID, Rules uint64
	Bookmark  // to be checked, if it has Outcomes
}

// Append encodes the message.
func (m *Barrier) Append(b []byte, to Route) []byte {
	return m.append(codec.Uint(codec.Uint(to.Append(b, KindBarrier), m.ID), m.Rules))
}

// Read decodes the fields.
func (m *Barrier) Read(r *codec.Reader) {
	m.ID, m.Rules = r.Uint(), r.Uint()
	m.read(r)
}

// BarrierReply answers a Barrier.
type BarrierReply struct {
	ID                   uint64
	Shard                int
	History, LastVerdict uint64
	// Shared is the bookmark's After, or less if the log that it has read was lost from there on.
	Shared uint64
	// ExpiredAt is when a verdict that the bookmark is owed last expired, or 0.
	ExpiredAt time.Duration
}

// Append encodes the message.
func (m *BarrierReply) Append(b []byte) []byte {
	b = appendUnused(codec.Uint(codec.Uint(append(b, KindBarrierReply), m.ID), m.Shard))
	return codec.Bool(AppendTime(codec.Uint(codec.Uint(codec.Uint(b, m.History), m.LastVerdict), m.Shared), m.ExpiredAt), false)
}

// Read decodes the fields.
func (m *BarrierReply) Read(r *codec.Reader) {
	m.ID, m.Shard = r.Uint(), r.Below(cluster.MaxShards)
	skipUnused(r)
	m.History, m.LastVerdict, m.Shared, m.ExpiredAt = r.Uint(), r.Uint(), r.Uint(), ReadTime(r)
	r.Bool() // unused
}

// SmallPage is the Limit of a first Read. Only with a larger one must the home's Page make progress.
const SmallPage = 1 << 10

// Read asks a home for the verdicts after a bookmark. With Follow, a reader
// that has reached the end is sent new ones too, for a while.
type Read struct {
	ID uint64
	Bookmark
	Limit  int // bytes to scan; 0 asks only that the verdicts beyond the bookmark be kept, and gets no answer
	Follow bool
}

// Append encodes the message.
func (m *Read) Append(b []byte, to Route) []byte {
	b = codec.Uint(m.append(codec.Uint(to.Append(b, KindRead), m.ID)), m.Limit)
	return codec.Bool(b, m.Follow)
}

// Read decodes the fields.
func (m *Read) Read(r *codec.Reader) {
	m.ID = r.Uint()
	m.read(r)
	m.Limit, m.Follow = r.Below(maxLength), r.Bool()
}

// Page holds a shard's wanted verdicts with a log index in (After, Through].
type Page struct {
	ID             uint64
	Shard          int
	After, Through uint64
	History        uint64 // that the log is in
	Answer         bool   // it answers a Read
	More           bool
	Gone           bool   // the bookmark would skip verdicts, and the page is empty
	Items          []byte // see AppendItem
}

// Append encodes the message.
func (m *Page) Append(b []byte) []byte {
	b = codec.Uint(codec.Uint(append(b, KindPage), m.ID), m.Shard)
	b = appendUnused(codec.Uint(codec.Uint(codec.Uint(b, m.After), m.Through), m.History))
	return append(codec.Bool(codec.Bool(codec.Bool(b, m.Answer), m.More), m.Gone), m.Items...)
}

// Read decodes the fields.
func (m *Page) Read(r *codec.Reader) {
	m.ID, m.Shard, m.After, m.Through, m.History = r.Uint(), r.Below(cluster.MaxShards), r.Uint(), r.Uint(), r.Uint()
	skipUnused(r)
	m.Answer, m.More, m.Gone, m.Items = r.Bool(), r.Bool(), r.Bool(), r.Take(r.Len())
}

// AppendItem adds the verdicts of one commit to a page's items.
func AppendItem(b []byte, index uint64, key string, verdicts []byte) []byte {
	return codec.Bytes(codec.Bytes(codec.Uint(b, index), key), verdicts)
}

// ReadItem reads what AppendItem wrote.
func ReadItem(r *codec.Reader) (index uint64, key string, verdicts []byte) {
	return r.Uint(), r.View(), r.Bytes()
}
