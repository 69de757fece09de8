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
	"rove.example/rove/internal/protocol/replication"
)

// A huge key that hops wait for is copied to a new holder ahead of its shard.

const (
	// copyBytesPerTick keeps that, over all of a node's shards, near 25 MB/s.
	copyBytesPerTick = 512 << 10
	chunkBytes       = 64 << 10
	// A chunk may double this often.
	maxDoublings = 3
	// copyOverhead is what opening the tables costs, in the same unit.
	copyOverhead = 4 << 10
	// chunksUnderWay is how many chunks may be on their way to one node. One that stores
	// them more slowly than the budget sends them would otherwise fall seconds behind.
	chunksUnderWay = 4
)

// copies is a node's part in all copying of keys.
type copies struct {
	underWay []*receiver
	unsynced []unsyncedChunk
}

// receiver is a holder that lacks older states. New entries reach it all the while.
type receiver struct {
	node   cluster.NodeID
	sendAt time.Duration // when the next chunk may be sent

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

func (h *home) copiesKeyTo(node cluster.NodeID) bool {
	r := h.receiver(node)
	return r != nil && r.key != ""
}

// lacksCopy reports whether a member needs older data, and follows the log.
func lacksCopy(m replication.Member) bool { return m.Current && m.Level < m.Role }

func (h *home) sendKeyChunks() {
	if len(h.large)+len(h.receivers) == 0 {
		return
	}
	for m := range h.log.Members() {
		if m.Role == cluster.States && lacksCopy(m) && h.env.View.Node(m.Node).TakesCopies() {
			h.sendKeyChunk(m)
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

func (h *home) sendKeyChunk(m replication.Member) {
	s, r := h.set, h.receiver(m.Node)
	if r == nil {
		r = &receiver{node: m.Node, copiedKeys: map[string]bool{}}
		h.receivers = append(h.receivers, r)
	}
	if h.env.Now < r.sendAt || s.copyBudget <= 0 || !s.copies.hasRoom(r, h.env.Now) {
		return
	}
	if i := slices.IndexFunc(h.large, func(w largeHop) bool { return h.isHuge(w.key) && !r.copiedKeys[w.key] }); i >= 0 && r.key == "" {
		r.key, r.keyCursor, r.bytes = h.large[i].key, "", 0
	}
	if r.key == "" {
		return
	}
	transfer := env.TransferID{Kind: peerproto.KindKeyChunk, Route: h.Route, ID: xxhash.Sum64String(r.key + r.keyCursor)}
	if !h.env.Admits(m.Node, transfer, r.bytes) {
		return
	}
	if r.sendAt != 0 { // the last one got no answer
		r.doublings = 0
	}
	chunk := h.replica.ReadKeyChunk(r.key, r.keyCursor, max(chunkBytes, min(chunkBytes<<r.doublings, s.copyBudget)))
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

// heardKeyCopied goes on with a key from where its receiver says that it stands.
func (st *seat) heardKeyCopied(from cluster.NodeID, route peerproto.Route, in *codec.Reader) {
	var m peerproto.KeyCopied
	m.Read(in)
	h := st.home
	if in.Err() != nil || h == nil || h.ballot != (replication.Ballot{Epoch: route.Epoch, Round: m.Round}) || !h.copiesKeyTo(from) {
		return
	}
	r := h.receiver(from)
	switch sentAt := r.sendAt - copyResend; {
	case m.Key != r.key || m.Next != "" && m.Next <= r.keyCursor:
		return
	case m.Next == "":
		r.copiedKeys[r.key], r.key, r.doublings = true, "", 0
	case h.env.Now-sentAt < env.QuickAnswer:
		r.doublings = min(r.doublings+1, maxDoublings)
	default:
		r.doublings = max(r.doublings-1, 0)
	}
	r.keyCursor, r.bytes, r.sendAt = m.Next, 0, 0
	h.answerLarge()
	h.tickLarge() // waiting for the tick would hold the key to a chunk for each
	st.set.chores.pending = true
}

// takeKeyChunk answers after the sync. It takes a chunk only at the log index where it was read, so it never undoes a newer entry.
func (st *seat) takeKeyChunk(from cluster.NodeID, route peerproto.Route, in *codec.Reader) {
	var m peerproto.KeyChunk
	m.Read(in)
	if in.Err() != nil || !st.log.ApplyThrough(replication.Ballot{Epoch: route.Epoch, Round: m.Round}, m.At) {
		return
	}
	if !st.replica.TakeKeyChunk(&m) {
		st.log.TellLevel()
		return
	}
	st.outage = outage{}
	c, answer := &st.set.copies, peerproto.KeyCopied{Round: m.Round, Key: m.Key, Next: m.Next}
	c.unsynced = append(c.unsynced, unsyncedChunk{st.log.Record(), from, answer.Append(nil, route)})
}

func (s *Set) answerChunks(synced disk.Position) {
	c := &s.copies
	for len(c.unsynced) > 0 && c.unsynced[0].at <= synced {
		s.env.Out.Send(c.unsynced[0].to, c.unsynced[0].answer)
		c.unsynced = c.unsynced[1:]
	}
}
