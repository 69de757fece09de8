package peerproto

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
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
	return appendIfSet(codec.Bytes(b, m.Verdicts), m.Earlier)
}

// Read decodes the fields.
func (m *Found) Read(r *codec.Reader) {
	m.ID, m.Status, m.Host = r.Uint(), request.Status(r.Text()), readNode(r)
	m.Hops, m.Events, m.Rules = r.Uint(), r.Uint(), r.Uint()
	for range r.Count() {
		m.WaitingFor = append(m.WaitingFor, event.ID{Source: r.Text(), Seq: r.Uint()})
	}
	m.Verdicts, m.Earlier = r.Bytes(), readIfSet(r)
}

// Fence asks a home to prove that it still is the home, and that it knows version Rules.
type Fence struct{ ID, Rules uint64 }

// Append encodes the message.
func (m *Fence) Append(b []byte, to Route) []byte {
	return codec.Uint(codec.Uint(to.Append(b, KindFence), m.ID), m.Rules)
}

// Read decodes the fields.
func (m *Fence) Read(r *codec.Reader) { m.ID, m.Rules = r.Uint(), r.Uint() }

// Fenced answers a Fence, with the log indexes of the newest verdict and of the newest expired one.
type Fenced struct {
	ID                  uint64
	Shard               int
	LastVerdict, Purged uint64
}

// Append encodes the message.
func (m *Fenced) Append(b []byte) []byte {
	b = codec.Uint(codec.Uint(append(b, KindFenced), m.ID), m.Shard)
	return codec.Uint(codec.Uint(b, m.LastVerdict), m.Purged)
}

// Read decodes the fields.
func (m *Fenced) Read(r *codec.Reader) {
	m.ID, m.Shard, m.LastVerdict, m.Purged = r.Uint(), r.Below(cluster.MaxShards), r.Uint(), r.Uint()
}

// SmallPage is the Limit of a first Read. Only with a larger one must the home's Page make progress.
const SmallPage = 1 << 10

// Read asks a home for the verdicts after a log index. With Follow, a reader
// that has reached the end is sent new ones too, for a while.
type Read struct {
	ID       uint64
	After    uint64
	Limit    int // bytes to scan
	Outcomes verdict.Outcomes
	Follow   bool
	// Via is the node through which new verdicts should go, or 0.
	Via cluster.NodeID
}

// Append encodes the message.
func (m *Read) Append(b []byte, to Route) []byte {
	b = codec.Uint(codec.Uint(codec.Uint(to.Append(b, KindRead), m.ID), m.After), m.Limit)
	if b = codec.Bool(append(b, byte(m.Outcomes)), m.Follow); m.Via != 0 {
		b = codec.Uint(b, m.Via)
	}
	return b
}

// Read decodes the fields.
func (m *Read) Read(r *codec.Reader) {
	m.ID, m.After, m.Limit = r.Uint(), r.Uint(), r.Below(maxLength)
	m.Outcomes, m.Follow = verdict.Outcomes(r.Byte()), r.Bool()
	if r.Len() > 0 {
		m.Via = readNode(r)
	}
}

// Page holds a shard's wanted verdicts with a log index in (After, Through].
type Page struct {
	ID             uint64
	Shard          int
	After, Through uint64
	Purged         uint64 // the newest index whose verdicts have expired, if that matters
	Answer         bool   // it answers a Read
	More           bool
	Items          []byte // see AppendItem
}

// Append encodes the message.
func (m *Page) Append(b []byte) []byte {
	b = codec.Uint(codec.Uint(append(b, KindPage), m.ID), m.Shard)
	b = codec.Uint(codec.Uint(codec.Uint(b, m.After), m.Through), m.Purged)
	return append(codec.Bool(codec.Bool(b, m.Answer), m.More), m.Items...)
}

// Read decodes the fields.
func (m *Page) Read(r *codec.Reader) {
	m.ID, m.Shard, m.After, m.Through, m.Purged = r.Uint(), r.Below(cluster.MaxShards), r.Uint(), r.Uint(), r.Uint()
	m.Answer, m.More, m.Items = r.Bool(), r.Bool(), r.Take(r.Len())
}

// Relay asks a node to pass a Page on, with others for the same reader.
type Relay struct {
	To   cluster.NodeID
	Page Page
}

// Append encodes the message.
func (m *Relay) Append(b []byte) []byte {
	return m.Page.Append(codec.Uint(append(b, KindRelay), m.To))
}

// Read decodes the fields.
func (m *Relay) Read(r *codec.Reader) {
	if m.To = readNode(r); r.Byte() != KindPage {
		r.Fail()
	}
	m.Page.Read(r)
}

// AppendItem adds the verdicts of one commit to a page's items.
func AppendItem(b []byte, index uint64, key string, verdicts []byte) []byte {
	return codec.Bytes(codec.Bytes(codec.Uint(b, index), key), verdicts)
}

// ReadItem reads what AppendItem wrote.
func ReadItem(r *codec.Reader) (index uint64, key string, verdicts []byte) {
	return r.Uint(), r.View(), r.Bytes()
}

// Verdicts yields the encoded verdicts of the monitor with this name. They alias both arguments.
func Verdicts(name string, encoded []byte) func(yield func(verdict.Verdict) bool) {
	return func(yield func(verdict.Verdict) bool) {
		entity, key := cluster.SplitKey(name)
		for r := codec.NewReader(encoded); r.Len() > 0; {
			if v := verdict.ReadBinary(&r, entity, key); r.Err() != nil || !yield(v) {
				return
			}
		}
	}
}
