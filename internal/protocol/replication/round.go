package replication

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// A round is the appends or the answers that an iteration has for one peer, or the appends that it has for the
// write-ahead log. It means exactly its parts, in order. It is the tag, the kind with roundBit set, and then each
// part's shard, its ballot unless the part before has the same, and its fields. See journal/rounds.md.
const roundBit = 0x80

type round struct {
	bytes  []byte
	ballot Ballot
}

func (r *round) empty() bool { return len(r.bytes) == 0 }

// reset empties it, and keeps its buffer unless that has grown large.
func (r *round) reset() {
	if r.bytes, r.ballot = r.bytes[:0], (Ballot{}); cap(r.bytes) > maxScratch {
		r.bytes = nil
	}
}

// begin returns the round's bytes with the start of another part.
func (r *round) begin(tag byte, kind Kind, shard int, ballot Ballot) []byte {
	b := r.bytes
	if len(b) == 0 {
		b = append(b, tag, byte(kind)|roundBit)
	}
	if ballot == r.ballot {
		return codec.Uint(b, shard<<1)
	}
	r.ballot = ballot
	return ballot.Append(codec.Uint(b, shard<<1|1))
}

func (r *round) addAppend(tag byte, shard int, m *appendMessage) {
	var room [32]byte
	head := m.appendHead(room[:0], KindAppend)
	b := codec.Uint(r.begin(tag, KindAppend, shard, m.prevBallot), len(head)+len(m.entries))
	r.bytes = append(append(b, head...), m.entries...)
}

func (r *round) addAck(tag byte, shard int, ballot Ballot, m ackMessage) {
	r.bytes = m.append(r.begin(tag, KindAck, shard, ballot))
}

// KindOf returns the kind of a message, or of its parts. It is 0 for one that is too short.
func KindOf(message []byte) Kind {
	if len(message) < 2 {
		return 0
	}
	return Kind(message[1] &^ roundBit)
}

// IsRound reports whether a message or a record may have parts for several shards.
func IsRound(message []byte) bool { return len(message) >= 2 && message[1]&roundBit != 0 }

// Part is a message that is no round, or one part of a round.
type Part struct {
	Head
	Fields []byte
}

// Append encodes the part as a message by itself.
func (p *Part) Append(b []byte, tag byte) []byte {
	b = append(b, tag, byte(p.Kind))
	if p.HasShard() {
		b = p.Ballot.Append(codec.Uint(b, p.Shard))
	}
	return append(b, p.Fields...)
}

// Splitter steps through the parts of a message.
type Splitter struct {
	Part
	in     codec.Reader
	single bool
}

// Split begins before the first.
func Split(message []byte) (s Splitter) {
	if IsRound(message) {
		s.Kind, s.in = KindOf(message), codec.NewReader(message[2:])
	} else {
		s.single, s.in = true, codec.NewReader(message[1:])
	}
	return s
}

// Next moves to the next part, and reports whether there is one.
func (s *Splitter) Next() bool {
	in := &s.in
	switch {
	case s.single:
		s.single, s.Head = false, ReadHead(in)
		s.Fields = in.Take(in.Len())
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
		s.Fields = in.Bytes()
	case KindAck:
		rest := in.Rest()
		in.Uint()
		in.Uint()
		s.Fields = rest[:len(rest)-in.Len()]
	default:
		in.Fail()
	}
	return in.Err() == nil
}

// Err reports a malformed message.
func (s *Splitter) Err() error { return s.in.Err() }
