package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replica"
)

// A hop is done only once two machines can each rebuild the monitor's whole state. A small state goes whole to any
// member that stands in for a holder, so its commit is enough. A large one must be on two holders.

// heldTwice reports whether two holders have synced the log through an index, and have the state that a key's entries build on.
func (h *home) heldTwice(index uint64, key string) bool {
	copies := 0
	for m := range h.log.Members() {
		if m.Answered && m.Synced >= index && (m.Level == cluster.States || m.Role == cluster.States && h.hasCopyOf(m.Node, key)) {
			copies++
		}
	}
	return copies >= 2
}

// answerLarge ends the hops of large states that have reached a second holder.
func (h *home) answerLarge() {
	if len(h.large) == 0 {
		return
	}
	h.large = slices.DeleteFunc(h.large, func(w waiter) bool {
		held := h.heldTwice(w.index, w.key)
		if held {
			h.answerCommit(&w)
		}
		return held
	})
	h.log.WatchAnswers(len(h.large) > 0)
}

// awaitHolder keeps a committed hop of a large state, once for each host and version.
func (h *home) awaitHolder(w *waiter) {
	if !slices.ContainsFunc(h.large, func(other waiter) bool { return other.node == w.node && other.id == w.id }) {
		h.large = append(h.large, *w)
	}
}

// seekHolder has a holder that is away replaced at once, if hops wait for it.
func (h *home) seekHolder() {
	if len(h.large) == 0 || h.env.Now < h.reportAt {
		return
	}
	present := func(m cluster.Member) bool { return m.Wants == cluster.States && !m.Away && m.Node != h.env.Self() }
	for _, m := range h.placement.Members {
		if m.Away && m.Wants == cluster.States && !slices.ContainsFunc(h.placement.Members, present) {
			h.reportMembers()
			h.report(cluster.Report{Kind: cluster.Needed, Node: m.Node})
		}
	}
}

// largeKey returns a copy of the key if the record is large, and otherwise nothing.
func largeKey(key string, stateBytes int, header *replica.Header) string {
	if replica.Large(stateBytes, header.Flags) {
		return own(key)
	}
	return ""
}
