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
	_
	_
	_
	kindWrapped   // another record, on a detour to or from its third node
	kindDirect    // says for how long the two nodes should bypass the gateways
	kindForwarded // a label and messages, in the first plane. The next kind is that of the second
)

func (k kind) isForwarded() bool { return k >= kindForwarded && k < kindForwarded+planes }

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

func readTime(r *codec.Reader) time.Duration { return time.Duration(r.Below(math.MaxInt64)) }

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
