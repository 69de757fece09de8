package routing

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

// Nothing is sent again while its last copy still waits for the network, or the repeats would keep a full link full for good.
// Hosts hold theirs back by env.QueueTimes. Large answers are caught here, since the node that asks again can't see this one's queue.

const (
	// smallestCompared is the size from which a message is compared with those in the queue.
	smallestCompared = 4 << 10
	// For delayedAck, what seems to wait may have arrived without TCP saying so.
	delayedAck = 50 * time.Millisecond
	// A link is full if it delivers, while what it holds is older than probeAfter. It stays so for fullFor.
	fullFor = 300 * time.Millisecond
	// The longest wait on a full link is forgotten by forgetPerTick.
	forgetPerTick = env.TickEvery / 4
)

// queue is what waits for the network to one neighbour.
type queue struct {
	listed   bool // in Router.queued
	unlisted int  // bytes sent since it last was
	batches  []batch
	open     []uint64       // the hashes for the next batch
	hashes   map[uint64]int // counts those of all batches
	through  uint64

	longest, fullUntil time.Duration
}

// batch is what was sent between two ticks.
type batch struct {
	at     time.Duration
	end    uint64
	hashes []uint64
}

func (r *Router) noteSent(l *link, bytes int) {
	if q := &l.queue; !q.listed && r.node.Progress != nil {
		if q.unlisted += bytes; q.unlisted >= limits.QueueBytes || len(q.open) > 0 {
			q.listed, r.queued = true, append(r.queued, l)
		}
	}
}

// withoutQueued returns a Data frame, whose header has so many bytes, without the messages whose last copies still wait.
func (r *Router) withoutQueued(to cluster.NodeID, frame []byte, head int) []byte {
	if len(frame) < smallestCompared || r.node.Progress == nil {
		return frame
	}
	var kept []byte // nil while none is left out
	hop := r.link(r.NextHop(to))
	for in := codec.NewReader(frame[head:]); in.Len() > 0; {
		start := len(frame) - in.Len()
		switch repeated := r.isQueued(hop, to, in.Bytes()); {
		case repeated && kept == nil:
			kept = slices.Clone(frame[:start])
		case !repeated && kept != nil:
			kept = append(kept, frame[start:len(frame)-in.Len()]...)
		}
	}
	if r.noteSent(hop, 0); kept == nil {
		return frame
	}
	return kept
}

// isQueued reports whether a copy of a message waits on a link. If none does, it notes that this one will.
func (r *Router) isQueued(hop *link, to cluster.NodeID, message []byte) bool {
	if len(message) < smallestCompared || carriesEntries(message) {
		return false
	}
	q, hash := &hop.queue, identity(message)+uint64(to)
	if q.hashes[hash] > 0 {
		if waited := r.measure(hop); waited >= delayedAck && q.hashes[hash] > 0 {
			return true
		}
	}
	if q.hashes == nil {
		q.hashes = map[uint64]int{}
	}
	q.hashes[hash]++
	q.open = append(q.open, hash)
	return false
}

// identity is the same for a message and its repeats. Those of a commit have another time.
func identity(message []byte) uint64 {
	if message[0] != peerproto.KindCommit {
		return xxhash.Sum64(message)
	}
	var m peerproto.Commit
	in := codec.NewReader(message[1:])
	route := peerproto.ReadRoute(&in)
	m.Read(&in)
	return m.Version + route.Epoch<<32
}

// carriesEntries reports whether a message is a leader's, which repeats entries only once it knows that they were lost.
func carriesEntries(message []byte) bool {
	kind := replication.KindOf(message)
	return message[0] == peerproto.KindReplication && (kind == replication.KindAppend || kind == replication.KindJoin)
}

// measure forgets what a link has delivered, and returns how long the rest has waited if that is a queue.
func (r *Router) measure(l *link) (waited time.Duration) {
	q, now := &l.queue, r.env.Now
	var taken, through uint64
	if node := r.env.View.Node(l.id); node != nil {
		taken, through = r.node.Progress(node.Addr)
	}
	if len(q.open) > 0 || taken-through >= limits.QueueBytes {
		q.batches, q.open = append(q.batches, batch{now, taken, q.open}), nil
	}
	for len(q.batches) > 0 && (q.batches[0].end <= through || q.batches[0].end > taken) { // the counts begin again if the node moves
		for _, hash := range q.batches[0].hashes {
			if q.hashes[hash]--; q.hashes[hash] == 0 {
				delete(q.hashes, hash)
			}
		}
		q.batches = q.batches[1:]
	}
	if len(q.batches) > 0 {
		waited = now - q.batches[0].at
	}
	if waited >= probeAfter && through > q.through {
		q.longest, q.fullUntil = max(q.longest, waited), now+fullFor
	}
	q.through = through
	return waited
}

func (r *Router) tickQueues() {
	var times map[cluster.NodeID]env.QueueTime
	r.queued = slices.DeleteFunc(r.queued, func(l *link) bool {
		q := &l.queue
		q.longest = max(0, q.longest-forgetPerTick)
		switch waited := r.measure(l); {
		case waited > 0 || q.longest > 0:
			if times == nil {
				times = map[cluster.NodeID]env.QueueTime{}
			}
			times[l.id] = env.QueueTime{Any: max(waited, q.longest), Moving: q.longest}
		case len(q.batches) == 0:
			*q = queue{}
		}
		return !q.listed
	})
	for _, l := range r.watched {
		if l.detour != 0 && times != nil {
			times[l.id] = times[r.NextHop(l.id)]
		}
	}
	r.env.QueueTimes = times
}

// congested reports whether a peer's direct frames may be late because of all that is sent to it.
func (r *Router) congested(l *link) bool {
	return r.env.Now < l.queue.fullUntil || r.env.Congested(l.id)
}
