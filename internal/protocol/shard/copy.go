package shard

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

const (
	// copyBytesPerTick keeps copying, over all of a node's shards, near 25 MB/s.
	copyBytesPerTick = 512 << 10
	chunkBytes       = 64 << 10
	// Among pieces a chunk may double this often, since one key can make a shard a thousand times the others.
	maxDoublings = 3
	// copyOverhead is what opening the tables costs, in the same unit.
	copyOverhead = 4 << 10
	copyResend   = 500 * time.Millisecond
	// chunksUnderWay is how many chunks may be on their way to one node. One that stores
	// them more slowly than the budget sends them would otherwise fall seconds behind.
	chunksUnderWay = 4
)

// copies is a node's part in all copying of tables.
type copies struct {
	underWay []*receiver
	unsynced []unsyncedChunk
}

// receiver is a keeper that lacks older data. New entries reach it all the while.
type receiver struct {
	node   cluster.NodeID
	cursor string
	sendAt time.Duration // when the next chunk may be sent

	// A huge key that hops wait for is copied first.
	key, keyCursor string
	copiedKeys     map[string]bool

	bytes     int // of the next chunk, when it was last read
	doublings int // of the next chunk's size
}

type unsyncedChunk struct {
	at     disk.Position
	to     cluster.NodeID
	answer []byte
}

func (h *home) receiver(node cluster.NodeID) *receiver {
	for _, r := range h.receivers {
		if r.node == node {
			return r
		}
	}
	return nil
}

func (h *home) hasCopyOf(node cluster.NodeID, key string) bool {
	r := h.receiver(node)
	return r != nil && r.copiedKeys[key]
}

func (h *home) sendChunks() {
	for m := range h.log.Members() {
		if m.Current && m.Level < m.Role && h.env.View.Node(m.Node).TakesCopies() {
			h.sendChunk(m)
		}
	}
}

// hasRoom reports whether a chunk may be sent to a receiver's node.
func (c *copies) hasRoom(r *receiver, now time.Duration) bool {
	c.underWay = slices.DeleteFunc(c.underWay, func(other *receiver) bool { return now >= other.sendAt })
	n := 0
	for _, other := range c.underWay {
		if other.node == r.node {
			n++
		}
	}
	return n < chunksUnderWay
}

func (h *home) sendChunk(m replication.Member) {
	s, r := h.set, h.receiver(m.Node)
	if r == nil {
		r = &receiver{node: m.Node, copiedKeys: map[string]bool{}}
		h.receivers = append(h.receivers, r)
	}
	if h.env.Now < r.sendAt || s.copyBudget <= 0 || !s.copies.hasRoom(r, h.env.Now) {
		return
	}
	if i := slices.IndexFunc(h.large, func(w largeHop) bool { return h.isHuge(w.key) && !r.copiedKeys[w.key] }); i >= 0 && r.key == "" && m.Role == cluster.States {
		r.key, r.keyCursor, r.bytes = h.large[i].key, "", 0
	}
	if r.key == "" && h.placement.Interim {
		return
	}
	transfer := env.TransferID{Kind: peerproto.KindChunk, Route: h.Route, ID: xxhash.Sum64String(r.cursor + r.key + r.keyCursor)}
	if !h.env.Admits(m.Node, transfer, r.bytes) {
		return
	}
	if r.sendAt != 0 { // the last one got no answer
		r.doublings = 0
	}
	var chunk peerproto.Chunk
	if limit := max(chunkBytes, min(chunkBytes<<r.doublings, s.copyBudget)); r.key != "" {
		chunk = h.replica.ReadKeyChunk(r.key, r.keyCursor, limit)
	} else {
		chunk = h.replica.ReadChunk(r.cursor, m.Level, m.Role, r.copiedKeys, limit)
	}
	chunk.Round, r.bytes = h.ballot.Round, len(chunk.Items)
	s.copyBudget -= copyOverhead + r.bytes
	if !h.env.Admits(m.Node, transfer, r.bytes) {
		return
	}
	h.env.SendLarge(m.Node, transfer, r.bytes, func(b []byte) []byte { return chunk.Append(b, h.Route) })
	r.sendAt = h.env.Now + copyResend
	h.env.Stats.CopyBytes += uint64(r.bytes)
	if r.bytes >= copyOverhead {
		s.copies.underWay = append(s.copies.underWay, r)
	}
}

// heardCopied goes on with a copy from where its receiver says that it stands.
func (st *seat) heardCopied(from cluster.NodeID, route peerproto.Route, in *codec.Reader) {
	var m peerproto.Copied
	m.Read(in)
	h := st.home
	if in.Err() != nil || h == nil || h.ballot != (replication.Ballot{Epoch: route.Epoch, Round: m.Round}) || h.receiver(from) == nil {
		return
	}
	r, advanced := h.receiver(from), false
	switch {
	case m.Key == "":
		advanced, r.cursor = m.Cursor > r.cursor, m.Cursor
	case m.Key != r.key:
		return
	case m.Cursor == "":
		advanced, r.copiedKeys[r.key], r.key, r.keyCursor = true, true, "", ""
	default:
		advanced, r.keyCursor = m.Cursor > r.keyCursor, m.Cursor
	}
	if advanced {
		r.fitChunk(m.Cursor, h.env.Now)
	}
	r.sendAt = 0
	h.log.NoteLevel(from, m.Has)
	h.answerLarge()
	if advanced { // waiting for the tick would hold one shard to a chunk for each
		h.tickLarge()
		st.set.chores.pending = true
	}
}

// fitChunk follows the answer that brings a copy to cursor. A quick one doubles the next chunk, and a slow one halves it.
func (r *receiver) fitChunk(cursor string, now time.Duration) {
	r.bytes = 0
	switch sentAt := r.sendAt - copyResend; {
	case !replica.AmongPieces(cursor):
		r.doublings = 0
	case now-sentAt < env.QuickAnswer:
		r.doublings = min(r.doublings+1, maxDoublings)
	default:
		r.doublings = max(r.doublings-1, 0)
	}
}

// takeChunk stores part of the leader's tables, and answers after the sync. It takes a
// chunk only at the log index where it was read, so a copy never undoes a newer entry.
func (st *seat) takeChunk(from cluster.NodeID, route peerproto.Route, in *codec.Reader) {
	var m peerproto.Chunk
	m.Read(in)
	r := &st.replica
	if in.Err() != nil || !st.log.ApplyThrough(replication.Ballot{Epoch: route.Epoch, Round: m.Round}, m.At) {
		return
	}
	st.outage = outage{}
	answer := peerproto.Copied{Round: m.Round}
	if r.TakeChunk(&m) && m.Key != "" {
		answer.Key, answer.Cursor = m.Key, m.Next
	} else {
		answer.Cursor = r.Cursor
	}
	answer.Has = r.Has
	c := &st.set.copies
	c.unsynced = append(c.unsynced, unsyncedChunk{st.log.Record(), from, answer.Append(nil, route)})
}

func (s *Set) answerChunks(synced disk.Position) {
	c := &s.copies
	for len(c.unsynced) > 0 && c.unsynced[0].at <= synced {
		s.env.Out.Send(c.unsynced[0].to, c.unsynced[0].answer)
		c.unsynced = c.unsynced[1:]
	}
}
