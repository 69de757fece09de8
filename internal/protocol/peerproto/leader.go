package peerproto

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// Redirect says who leads a shard, or is about to. What was sent to an earlier leader will get no answer.
type Redirect struct {
	Shard  int
	Leader cluster.NodeID
	Ballot replication.Ballot
}

// Append encodes the message.
func (m *Redirect) Append(b []byte) []byte {
	return m.Ballot.Append(codec.Uint(codec.Uint(append(b, KindRedirect), m.Shard), m.Leader))
}

// Read decodes the fields.
func (m *Redirect) Read(r *codec.Reader) {
	m.Shard, m.Leader, m.Ballot = r.Below(cluster.MaxShards), readNode(r), replication.ReadBallot(r)
}

// Watching tells a holder that a node follows the sender's verdicts, and so must hear of a takeover.
type Watching struct{ Node cluster.NodeID }

// Append encodes the message.
func (m *Watching) Append(b []byte) []byte { return codec.Uint(append(b, KindWatching), m.Node) }

// Read decodes the fields.
func (m *Watching) Read(r *codec.Reader) { m.Node = readNode(r) }
