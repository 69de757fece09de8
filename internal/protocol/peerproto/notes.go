package peerproto

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

// The kinds that concern notes. Only the first goes to a shard.
const (
	KindReadNote Kind = 27 + iota
	KindClaim
	KindQuestion
	KindReply
	KindInquiry Kind = 32 // from format 5
)

// ReadNote asks a home for a stored note. It gets a Reply.
type ReadNote struct {
	ID   uint64
	Key  string
	Call uint64
}

// Append encodes the message.
func (m *ReadNote) Append(b []byte, to Route) []byte {
	return codec.Uint(codec.Bytes(codec.Uint(to.Append(b, KindReadNote), m.ID), m.Key), m.Call)
}

// Read decodes what follows the route.
func (m *ReadNote) Read(r *codec.Reader) { *m = ReadNote{r.Uint(), r.View(), r.Uint()} }

// Claim tells a desk that a writer has a stream to the sender, or no longer has.
type Claim struct {
	Name string
	At   time.Duration // when the writer last said so
	Gone bool
}

// Append encodes the message.
func (m *Claim) Append(b []byte) []byte {
	return codec.Bool(AppendTime(codec.Bytes(append(b, KindClaim), m.Name), m.At), m.Gone)
}

// Read decodes what follows the kind.
func (m *Claim) Read(r *codec.Reader) { *m = Claim{r.View(), ReadTime(r), r.Bool()} }

// Question is on its way to a writer.
type Question struct {
	clientproto.Question
	Asker cluster.NodeID
	// ToDesk says that the receiver is to pass it on to the writer's node.
	ToDesk bool
}

// Append encodes the message.
func (m *Question) Append(b []byte) []byte {
	return codec.Bool(codec.Uint(clientproto.AppendQuestion(append(b, KindQuestion), &m.Question), m.Asker), m.ToDesk)
}

// Read decodes what follows the kind.
func (m *Question) Read(r *codec.Reader) {
	*m = Question{clientproto.ReadQuestion(r), readNode(r), r.Bool()}
}

// Reply answers a Question or a ReadNote.
type Reply struct {
	clientproto.Reply
	// FromWriter says that the writer has a stream to the sender.
	FromWriter bool
}

// Append encodes the message.
func (m *Reply) Append(b []byte) []byte {
	return codec.Bool(clientproto.AppendReply(append(b, KindReply), &m.Reply), m.FromWriter)
}

// Read decodes what follows the kind.
func (m *Reply) Read(r *codec.Reader) { *m = Reply{clientproto.ReadReply(r), r.Bool()} }

// Inquiry has another node go on asking about an event's references, since the sender is about to stop.
type Inquiry struct {
	event.Subject
	After              []event.ID
	StoredAt, GiveUpAt time.Duration
}

// Append encodes the message.
func (m *Inquiry) Append(b []byte) []byte {
	b = codec.Bytes(codec.Bytes(append(b, KindInquiry), m.Entity), m.Key)
	b = codec.Uint(codec.Uint(codec.Bytes(b, m.ID.Source), m.ID.Seq), m.Digest)
	return AppendTime(AppendTime(event.AppendIDs(b, m.After), m.StoredAt), m.GiveUpAt)
}

// Read decodes what follows the kind.
func (m *Inquiry) Read(r *codec.Reader) {
	about := event.Subject{Entity: r.View(), Key: r.View(), ID: event.ID{Source: r.View(), Seq: r.Uint()}, Digest: r.Uint()}
	*m = Inquiry{about, event.ReadIDs(r), ReadTime(r), ReadTime(r)}
}
