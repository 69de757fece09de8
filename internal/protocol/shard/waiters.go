package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// waiter is an answer that may be given once the log is committed through index.
type waiter struct {
	index uint64
	kind  peerproto.Kind // of the question
	node  cluster.NodeID
	id    uint64 // the commit's version, or the call's id

	key  string // of a lookup, or of a commit whose state is large
	from uint64 // of a lookup

	bookmark *peerproto.Bookmark // of a fence

	// Of a commit or a delegation:
	hash      replica.KeyHash
	ticket    uint32
	lastHost  cluster.NodeID
	conflicts uint64
}

// afterBarrier answers only once a quorum has taken a new entry, which a deposed home cannot bring about.
func (h *home) afterBarrier(w waiter) {
	h.propose(&replica.Entry{Op: replica.Barrier})
	h.wait(w)
}

func (h *home) wait(w waiter) {
	w.index = h.replica.End()
	h.waiters = append(h.waiters, w)
	h.answerWaiters()
}

func (h *home) answerWaiters() {
	out, n := &h.env.Out, 0
	for ; n < len(h.waiters) && h.waiters[n].index <= h.replica.Applied(); n++ {
		switch w := &h.waiters[n]; w.kind {
		case peerproto.KindCommit:
			if w.key == "" {
				h.answerCommit(w)
			} else {
				h.awaitHolder(w)
			}
		case peerproto.KindLookup:
			if found, ok := h.describe(w.key, w.from); ok {
				found.ID = w.id
				out.Send(w.node, found.Append(out.Scratch()))
			}
		case peerproto.KindBarrier:
			fenced := h.answerBarrier(w.id, w.bookmark)
			out.Send(w.node, fenced.Append(out.Scratch()))
		}
	}
	if n > 0 {
		h.waiters = slices.Delete(h.waiters, 0, n)
	}
	h.answerLarge()
}

func (h *home) answerCommit(w *waiter) {
	done := peerproto.Done{Ticket: w.ticket, Version: w.id, LastHost: w.lastHost, Wanted: h.wanted(w.hash), Conflicts: w.conflicts}
	h.env.Out.Send(w.node, done.Append(h.env.Out.Scratch()))
}
