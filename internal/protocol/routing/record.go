package routing

import (
	"math"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// kind is the first byte of a record.
type kind byte

const (
	kindMessages kind = 1 + iota // what follows the header of a Data frame
	kindFrame                    // a whole frame of the channel Control or Ask
	kindPing
	kindPong
	kindPoll
	kindReceipt
	kindAdvice
	kindBypass  // has no fields: the two nodes should leave relays out for a while
	kindWrapped // another record, on a detour to or from the control group's leader
)

// record is one item of a bundle, which is a frame of the channel peerproto.Routed.
// A node that gets a record for another passes it on.
type record struct {
	kind     kind
	from, to cluster.NodeID
	body     []byte
}

func (m *record) append(b []byte) []byte {
	return codec.Bytes(codec.Uint(codec.Uint(append(b, byte(m.kind)), m.from), m.to), m.body)
}

func readRecord(r *codec.Reader) record {
	return record{kind(r.Byte()), readNode(r), readNode(r), r.Bytes()}
}

func readNode(r *codec.Reader) cluster.NodeID { return cluster.NodeID(r.Below(math.MaxInt32)) }

func readTime(r *codec.Reader) time.Duration { return time.Duration(r.Below(math.MaxInt64 / 64)) }

// ping asks for a pong, which comes back the same way.
type ping struct {
	sentAt time.Duration
	cut    bool // the sender takes a detour this way, and the receiver should too
}

func (m ping) append(b []byte) []byte { return codec.Bool(codec.Uint(b, m.sentAt), m.cut) }
func readPing(r *codec.Reader) ping   { return ping{readTime(r), r.Bool()} }

type pong struct {
	pingedAt  time.Duration
	deafFor   time.Duration // since the sender last got a direct frame from the receiver
	congested bool          // its direct frames wait behind bulk
}

func (m pong) append(b []byte) []byte {
	return codec.Bool(codec.Uint(codec.Uint(b, m.pingedAt), m.deafFor), m.congested)
}

func readPong(r *codec.Reader) pong { return pong{readTime(r), readTime(r), r.Bool()} }

// poll asks a relay for a receipt, and for all that it has for the hub.
type poll struct {
	serial uint64
	period time.Duration // until the next
}

func (m poll) append(b []byte) []byte { return codec.Uint(codec.Uint(b, m.serial), m.period) }
func readPoll(r *codec.Reader) poll   { return poll{r.Uint(), readTime(r)} }

type receipt struct {
	serial uint64
	demand int // the relay's own frames a second
}

func (m receipt) append(b []byte) []byte  { return codec.Uint(codec.Uint(b, m.serial), m.demand) }
func readReceipt(r *codec.Reader) receipt { return receipt{r.Uint(), r.Below(math.MaxInt32)} }

// advice tells a peer how to send to a hub.
type advice struct {
	way
	serial   uint64        // rises, since advice comes by different ways
	confirms bool          // the peer's frames have been coming through
	repeat   time.Duration // the last relay has failed, and may have swallowed the frames of this long
}

func (m advice) append(b []byte) []byte {
	b = codec.Uint(codec.Uint(codec.Uint(b, m.via), m.scope), m.serial)
	return codec.Uint(codec.Bool(b, m.confirms), m.repeat)
}

func readAdvice(r *codec.Reader) advice {
	return advice{way{readNode(r), scope(r.Below(int(allFrames) + 1))}, r.Uint(), r.Bool(), readTime(r)}
}
