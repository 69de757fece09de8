package replication

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// Kind follows a message's tag. All but pings and pongs then have a shard and a ballot.
type Kind byte

// The kinds.
const (
	KindAppend   Kind = 1 + iota // entries that follow one of the leader's own
	KindJoin                     // entries, with all that a member needs to begin following
	KindAck                      // the member has synced the leader's log through an index
	KindReject                   // the member has promised a later ballot, or lacks an earlier entry
	KindPrepare                  // asks for a promise to refuse earlier ballots
	KindPromise                  // gives it, with the entries that the candidate may lack
	KindHandOver                 // asks the shard's home to lead again
	KindInquire                  // asks a silent leader for a sign that it still leads
	KindTestify                  // tells the home of a commit that its log must have
	KindPing
	KindPong
)

// Head is how a message begins.
type Head struct {
	Kind   Kind
	Shard  int
	Ballot Ballot
}

// HasShard reports whether the message is for one Group.
func (h Head) HasShard() bool { return h.Kind < KindPing }

// ReadHead reads what follows a message's tag.
func ReadHead(r *codec.Reader) (h Head) {
	h.Kind = Kind(r.Byte())
	if h.HasShard() {
		h.Shard, h.Ballot = r.Below(cluster.MaxShards), ReadBallot(r)
	}
	return h
}

func (g *Group) begin(kind Kind, ballot Ballot) []byte {
	return g.node.begin(kind, g.log.shard, ballot)
}

func (n *Node) begin(kind Kind, shard int, ballot Ballot) []byte {
	return ballot.Append(codec.Uint(append(n.store.scratch[:0], n.Tag, byte(kind)), shard))
}

func readLevel(r *codec.Reader) cluster.Level { return cluster.Level(r.Below(int(cluster.States) + 1)) }

// appendMessage is KindAppend or KindJoin.
type appendMessage struct {
	batch
	commit, trimTo uint64
	urgent         bool // only format 5 heeds it

	// Of KindJoin only:
	atBase    bool // the leader has no earlier entries, so a member that lacks the one at prev starts over
	role      cluster.Level
	origin    uint64
	watermark uint64
}

// The bits that an append has below its commit index.
const (
	trimBit, urgentBit = 1, 2
	appendBits         = 2
)

// appendHead encodes all but the entries, which follow.
func (m *appendMessage) appendHead(b []byte, kind Kind) []byte {
	b = codec.Uint(b, m.prev)
	commit := zigzag(m.commit-m.prev) << appendBits
	if m.urgent {
		commit |= urgentBit
	}
	if m.trimTo == m.commit { // as it is while every keeper is prompt
		b = codec.Uint(b, commit)
	} else {
		b = codec.Uint(codec.Uint(b, commit|trimBit), m.commit-m.trimTo)
	}
	if kind == KindJoin {
		b = codec.Uint(codec.Bool(m.prevBallot.Append(b), m.atBase), m.role)
		b = codec.Uint(codec.Uint(b, m.origin), m.watermark)
	}
	return b
}

func (m *appendMessage) read(r *codec.Reader, h Head) {
	m.prev, m.prevBallot = r.Uint(), h.Ballot
	commit := r.Uint()
	m.commit = m.prev + unzigzag(commit>>appendBits)
	m.trimTo, m.urgent = m.commit, commit&urgentBit != 0
	if commit&trimBit != 0 {
		m.trimTo -= min(m.commit, r.Uint())
	}
	if h.Kind == KindJoin {
		m.prevBallot, m.atBase, m.role = ReadBallot(r), r.Bool(), readLevel(r)
		m.origin, m.watermark = r.Uint(), r.Uint()
	}
	m.entries = r.Take(r.Len())
}

func zigzag(difference uint64) uint64 { return difference<<1 ^ uint64(int64(difference)>>63) }
func unzigzag(v uint64) uint64        { return v>>1 ^ -(v & 1) }

type ackMessage struct {
	index uint64
	level cluster.Level // of the member's tables
}

func (m *ackMessage) append(b []byte) []byte { return codec.Uint(codec.Uint(b, m.index), m.level) }
func (m *ackMessage) read(r *codec.Reader)   { m.index, m.level = r.Uint(), readLevel(r) }

// rejectMessage has the member's promise for a ballot.
type rejectMessage struct {
	prev uint64 // of the entries that it could not take
	Position
}

func (m *rejectMessage) append(b []byte) []byte { return m.Append(codec.Uint(b, m.prev)) }
func (m *rejectMessage) read(r *codec.Reader)   { m.prev, m.Position = r.Uint(), ReadPosition(r) }

type prepareMessage struct {
	Position
	matched uint64 // the candidate's log is right through here
	fetch   bool   // it has chosen this member's log, and needs entries however large
}

func (m *prepareMessage) append(b []byte) []byte {
	return codec.Bool(codec.Uint(m.Append(b), m.matched), m.fetch)
}

func (m *prepareMessage) read(r *codec.Reader) {
	m.Position, m.matched, m.fetch = ReadPosition(r), r.Uint(), r.Bool()
}

type promiseMessage struct {
	Position
	watermark uint64
	trimmed   uint64 // every keeper has synced the log through here
	witnessed Commit
	batch
}

// appendHead encodes all but the entries, which follow.
func (m *promiseMessage) appendHead(b []byte) []byte {
	b = m.witnessed.Append(codec.Uint(codec.Uint(m.Append(b), m.watermark), m.trimmed))
	return m.prevBallot.Append(codec.Uint(b, m.prev))
}

func (m *promiseMessage) read(r *codec.Reader) {
	m.Position, m.watermark, m.trimmed, m.witnessed = ReadPosition(r), r.Uint(), r.Uint(), ReadCommit(r)
	m.prev, m.prevBallot = r.Uint(), ReadBallot(r)
	m.entries = r.Take(r.Len())
}

// appendPing encodes KindPing, or the KindPong that repeats its time.
func (n *Node) appendPing(kind Kind, sentAt time.Duration) []byte {
	return codec.Uint(append(n.store.scratch[:0], n.Tag, byte(kind)), sentAt)
}
