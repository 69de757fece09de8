package replication

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// A node's shards mostly have the same members and ballots. So the appends or the answers that one iteration has for
// a peer go as one message: the tag, the kind with batched set, and then each one's shard, new ballot if any, and fields.
const batched = 0x80

// Batcher joins a Node's messages on their way to the network. It keeps their order for each peer.
type Batcher struct {
	// Send copies a message and sends it.
	Send func(to cluster.NodeID, message []byte)
	open []openBatch
}

type openBatch struct {
	to      cluster.NodeID
	ballot  Ballot
	message []byte
}

// Add is for Config.Send.
func (b *Batcher) Add(to cluster.NodeID, message []byte) {
	r := codec.NewReader(message[1:])
	h, o := ReadHead(&r), b.batchFor(to)
	joins := (h.Kind == KindAppend || h.Kind == KindAck) && len(message) < messageBytes
	if len(o.message) > 0 && (!joins || KindOf(o.message) != h.Kind || len(o.message) >= messageBytes) {
		b.send(o)
	}
	if !joins {
		b.Send(to, message)
		return
	}
	if len(o.message) == 0 {
		o.message = append(o.message, message[0], byte(h.Kind)|batched)
	}
	if h.Ballot == o.ballot {
		o.message = codec.Uint(o.message, h.Shard<<1)
	} else {
		o.message, o.ballot = h.Ballot.Append(codec.Uint(o.message, h.Shard<<1|1)), h.Ballot
	}
	if h.Kind == KindAppend {
		o.message = codec.Uint(o.message, r.Len())
	}
	o.message = append(o.message, r.Rest()...)
}

func (b *Batcher) batchFor(to cluster.NodeID) *openBatch {
	for i := range b.open {
		if b.open[i].to == to {
			return &b.open[i]
		}
	}
	b.open = slices.Grow(b.open, 1)[:len(b.open)+1] // with the buffer of an earlier one
	o := &b.open[len(b.open)-1]
	o.to = to
	return o
}

func (b *Batcher) send(o *openBatch) {
	b.Send(o.to, o.message)
	o.message, o.ballot = o.message[:0], Ballot{}
}

// Flush sends what has been added.
func (b *Batcher) Flush() {
	for i := range b.open {
		if len(b.open[i].message) > 0 {
			b.send(&b.open[i])
		}
	}
	b.open = b.open[:0]
}

// KindOf returns the kind of a message, or of those that it joins. It is 0 for one that is too short.
func KindOf(message []byte) Kind {
	if len(message) < 2 {
		return 0
	}
	return Kind(message[1] &^ batched)
}

// Splitter steps through the messages that one may join.
type Splitter struct {
	Head
	Fields codec.Reader

	in     codec.Reader
	single bool
}

// Split begins before the first.
func Split(message []byte) Splitter {
	if len(message) < 2 || message[1]&batched == 0 {
		return Splitter{in: codec.NewReader(message[1:]), single: true}
	}
	return Splitter{Head: Head{Kind: KindOf(message)}, in: codec.NewReader(message[2:])}
}

// Next moves to the next message, and reports whether there is one.
func (s *Splitter) Next() bool {
	in := &s.in
	switch {
	case s.single:
		s.single, s.Head = false, ReadHead(in)
		s.Fields = codec.NewReader(in.Take(in.Len()))
		return in.Err() == nil
	case in.Len() == 0:
		return false
	}
	shard := in.Below(2 * cluster.MaxShards)
	s.Shard = shard >> 1
	if shard&1 != 0 {
		s.Ballot = ReadBallot(in)
	}
	switch s.Kind {
	case KindAppend:
		s.Fields = codec.NewReader(in.Bytes())
	case KindAck:
		s.Fields = *in
		new(ackMessage).read(in)
		s.Fields = codec.NewReader(s.Fields.Take(s.Fields.Len() - in.Len()))
	default:
		in.Fail()
	}
	return in.Err() == nil
}

// Err reports a malformed message.
func (s *Splitter) Err() error { return s.in.Err() }

// Append encodes the present message by itself.
func (s *Splitter) Append(b []byte, tag byte) []byte {
	b = append(b, tag, byte(s.Kind))
	if s.HasShard() {
		b = s.Ballot.Append(codec.Uint(b, s.Shard))
	}
	return append(b, s.Fields.Rest()...)
}
