package replica

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// MaxBundled is the most entries in a bundle.
	MaxBundled = 64
	// maxBundledBytes bounds an entry's own bytes. A larger one would gain next to nothing.
	maxBundledBytes = 1 << 10
)

// Bundle is a message that stands for several Appends of one Write each, in any shards. It leaves out what
// follows from a key, what is zero, and what is the same as in the entry before. It is never stored.
type Bundle struct {
	message []byte
	entity  []byte
	common
}

// common is what neighbours in a bundle usually share, besides their entity.
type common struct {
	epoch, rules uint64
	touched      time.Duration
}

// An entry begins with a byte that says which of its optional fields follow.
const (
	hasEntity = 1 << iota
	hasEpochAndRules
	hasTouched
	hasBehind
	hasFlags
	hasDeadline
	hasLastVerdict
	hasVerdicts
)

// Fits reports whether a bundle can hold an entry of a shard.
func Fits(e *Entry, shard int, view *cluster.View) bool {
	return e.Op == Write && len(e.Key)+len(e.Data)+len(e.Verdicts) <= maxBundledBytes && view.ShardOf(e.Key) == shard && wellNamed(e.Key)
}

// wellNamed reports whether AppendKey would spell the name as it is, with one byte for its entity's length.
func wellNamed(name string) bool { return name != "" && name[0] < 0x80 && int(name[0]) < len(name) }

// Add appends an entry that Fits. a is the head of the Append that would have carried it.
func (u *Bundle) Add(a *peerproto.Append, e *Entry) {
	b, h := u.message, readHeader(e.Header)
	if len(b) == 0 {
		b = append(b, peerproto.KindBundle)
	}
	at, has := len(b), byte(0)
	b = append(b, 0)
	entity, key := cluster.SplitKey(e.Key)
	if entity != string(u.entity) {
		b, has, u.entity = codec.Bytes(b, entity), has|hasEntity, append(u.entity[:0], entity...)
	}
	if e.Epoch != u.epoch || h.Rules != u.rules {
		b, has = codec.Uint(codec.Uint(b, e.Epoch), h.Rules), has|hasEpochAndRules
	}
	if h.Touched != u.touched {
		b, has = peerproto.AppendTime(b, h.Touched), has|hasTouched
	}
	b = codec.Uint(codec.Uint(codec.Fixed64(codec.Uint(codec.Bytes(b, key), a.Prev), h.Version), h.Host), h.Hops)
	b = codec.Bytes(codec.Uint(b, e.Keep), e.Data)
	if a.Commit != a.Prev {
		b, has = codec.Uint(b, a.Prev-a.Commit), has|hasBehind
	}
	if h.Flags != 0 {
		b, has = append(b, byte(h.Flags)), has|hasFlags
	}
	if h.Deadline != 0 {
		b, has = peerproto.AppendTime(b, h.Deadline), has|hasDeadline
	}
	if h.LastVerdict != 0 {
		b, has = codec.Uint(b, a.Prev+1-h.LastVerdict), has|hasLastVerdict
	}
	if len(e.Verdicts) > 0 {
		b, has = codec.Uint(codec.Bytes(b, e.Verdicts), e.Previous), has|hasVerdicts
	}
	b[at] = has
	u.message, u.common = b, common{e.Epoch, h.Rules, h.Touched}
}

// Take returns the message, which is valid until the next Add, and empties the bundle.
func (u *Bundle) Take() []byte {
	message := u.message
	*u = Bundle{message: message[:0], entity: u.entity[:0]}
	return message
}

// Unbundled is the Appends that a bundle stands for.
type Unbundled struct {
	Messages [][]byte
	Places   []peerproto.Place // of each one's entry

	text, name []byte
}

// Read decodes what follows a bundle's kind. The results are valid until the next call.
func (u *Unbundled) Read(r *codec.Reader, view *cluster.View) {
	u.Messages, u.Places, u.text = u.Messages[:0], u.Places[:0], u.text[:0]
	var entity string
	var c common
	for r.Len() > 0 {
		has := r.Byte()
		if has&hasEntity != 0 {
			entity = r.View()
		}
		if has&hasEpochAndRules != 0 {
			c.epoch, c.rules = r.Uint(), r.Uint()
		}
		if has&hasTouched != 0 {
			c.touched = peerproto.ReadTime(r)
		}
		u.name = cluster.AppendKey(u.name[:0], entity, r.View())
		a := peerproto.Append{Prev: r.Uint()}
		h := Header{Version: r.Fixed64(), Rules: c.rules, Host: cluster.NodeID(r.Uint()), Hops: r.Uint(), Touched: c.touched}
		e := Entry{Epoch: c.epoch, Op: Write, Key: codec.View(u.name), Keep: r.Below(maxKeep), Data: r.Bytes()}
		if a.Commit = a.Prev; has&hasBehind != 0 {
			a.Commit -= r.Uint()
		}
		if has&hasFlags != 0 {
			h.Flags = peerproto.Flags(r.Byte())
		}
		if has&hasDeadline != 0 {
			h.Deadline = peerproto.ReadTime(r)
		}
		if has&hasLastVerdict != 0 {
			h.LastVerdict = a.Prev + 1 - r.Uint()
		}
		if has&hasVerdicts != 0 {
			e.Verdicts, e.Previous = r.Bytes(), r.Uint()
		}
		if len(u.Messages) == MaxBundled || len(u.name) > maxBundledBytes {
			r.Fail()
			return
		}
		var room [MaxHeaderBytes]byte
		e.Header = h.Append(room[:0])
		start, route := len(u.text), peerproto.Route{Shard: view.ShardOf(codec.View(u.name)), Epoch: c.epoch}
		u.text = e.Append(a.Append(u.text, route))
		u.Messages, u.Places = append(u.Messages, u.text[start:]), append(u.Places, peerproto.Place{Route: route, Index: a.Prev + 1})
	}
}
