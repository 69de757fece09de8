package shard

import (
	"bytes"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replica"
)

// A hop is done only once two machines can each rebuild the monitor's whole state. A small state goes whole to any
// member that stands in for a holder, so its commit is enough. A large one must be on two holders. While the second
// is missing, the home logs that state whole once, and the members that stand in rebuild later ones from their logs.
// A state that has had a cut counts as large, since it is whole only with its rows. Those go in the log too, unless the witness has them (rows.go).

const (
	// maxRelogBytes bounds a state that is logged whole, with its pieces and rows. The hop of a larger one waits for a copy.
	maxRelogBytes = 1 << 20
	// relogAfter is how long a hop waits for a second holder that is whole and not away.
	relogAfter = 200 * time.Millisecond
)

// largeHop is a commit of a large state that waits for its second copy.
type largeHop struct {
	waiter
	since time.Duration
}

// relogged is where a state, its pieces and its rows stand whole in the log. It is zero if they are too large for that.
type relogged struct {
	first, last uint64
	withoutRows bool // since the witness has those
}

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

// lacksHolder reports whether no second holder is whole and present.
func (h *home) lacksHolder() bool {
	for m := range h.log.Members() {
		if m.Level == cluster.States && m.Node != h.env.Self() && !h.placement.Member(m.Node).Away {
			return false
		}
	}
	return true
}

// isHuge reports whether a key's state has been found too large for the log.
func (h *home) isHuge(key string) bool {
	at, tried := h.relogged[key]
	return tried && at.first == 0
}

// relog logs a monitor's pieces, rows and state whole, unless the log has them so.
func (h *home) relog(key string) {
	if at := h.relogged[key]; h.isHuge(key) || at.first > h.log.Trimmed() && (!at.withoutRows || h.hasFellowKeeper(0)) || h.full() {
		return
	}
	if h.relogged == nil {
		h.relogged = map[string]relogged{}
	}
	var entries []replica.Entry
	keys, pieces, room := replica.PiecesOf(key), 0, maxRelogBytes
	add := func(key string) {
		rec := h.replica.Latest(key)
		if room -= len(rec.State); room >= 0 && rec.Version != 0 {
			entries = append(entries, replica.Entry{Op: replica.Write, Key: own(key), Header: rec.Append(nil), Data: bytes.Clone(rec.State)})
		}
	}
	var rows []string
	var withoutRows bool
	switch rec := h.replica.Latest(key); {
	case rec.Version == 0: // it has expired
		return
	case rec.HasParts():
		if pieces, withoutRows = h.replica.CountPieces(key), h.hasRowsTwice(key); withoutRows {
			break
		}
		for row := range h.replica.RowKeys(keys.RowPrefix()) {
			if rows, room = append(rows, own(row)), room-len(row); room < 0 {
				break
			}
		}
	}
	for i := 0; i < len(rows) && room >= 0; i++ {
		add(rows[i])
	}
	for number := 0; number < pieces && room >= 0; number++ {
		add(keys.Key(number))
	}
	add(key)
	if room < 0 {
		h.relogged[key] = relogged{}
		return
	}
	first := h.replica.End() + 1
	for i := range entries {
		h.propose(&entries[i])
	}
	h.relogged[key], h.relogEnd = relogged{first, h.replica.End(), withoutRows}, h.replica.End()
}

// heldInLogs reports whether the members that have committed a hop can rebuild its state from their logs, and sees that they keep them.
func (h *home) heldInLogs(w *waiter) bool {
	at, applied, trimmed := h.relogged[w.key], h.log.Applied(), h.log.Trimmed()
	// A holder that is always a little behind would otherwise have the log kept for ever.
	if at.first <= trimmed || at.last > applied || applied > trimmed+maxLag && !h.lacksHolder() {
		return false
	}
	if at.withoutRows && !h.hasFellowKeeper(w.index) {
		return false
	}
	h.log.Pin(max(w.index, at.last))
	return true
}

// answerLarge ends the hops of large states that have a second copy.
func (h *home) answerLarge() {
	if len(h.large) == 0 {
		return
	}
	h.large = slices.DeleteFunc(h.large, func(w largeHop) bool {
		held := h.heldTwice(w.index, w.key) || h.heldInLogs(&w.waiter)
		if held {
			h.answerCommit(&w.waiter)
		}
		return held
	})
	h.log.WatchAnswers(len(h.large) > 0)
}

// awaitHolder keeps a committed hop of a large state, once for each host and version.
func (h *home) awaitHolder(w *waiter) {
	if !slices.ContainsFunc(h.large, func(other largeHop) bool { return other.node == w.node && other.id == w.id }) {
		h.large = append(h.large, largeHop{*w, h.env.Now})
	}
	if h.lacksHolder() && !h.heldTwice(w.index, w.key) {
		h.relog(w.key)
	}
}

// tickLarge finds a second copy for the hops that still wait. A huge state has a holder that is away replaced at once.
func (h *home) tickLarge() {
	if len(h.large) == 0 {
		if len(h.relogged) > 0 && h.log.Trimmed() >= h.relogEnd {
			h.relogged = nil
		}
		return
	}
	lacks, huge := h.lacksHolder(), false
	for _, w := range h.large {
		if lacks || h.env.Now-w.since >= relogAfter {
			h.relog(w.key)
		}
		huge = huge || h.isHuge(w.key)
	}
	if !huge {
		return
	}
	h.sendKeyChunks() // not left to the chores, since commits wait for it
	present := func(m cluster.Member) bool {
		return m.Wants == cluster.States && (!m.Away || h.isLearner(m)) && m.Node != h.env.Self()
	}
	away := slices.IndexFunc(h.placement.Members, func(m cluster.Member) bool { return m.Wants == cluster.States && m.Away })
	if h.env.Now >= h.reportAt && away >= 0 && !slices.ContainsFunc(h.placement.Members, present) {
		h.reportMembers()
		h.report(cluster.Report{Kind: cluster.Needed, Node: h.placement.Members[away].Node})
	}
}

// largeKey returns a copy of the key if the record is large, and otherwise nothing.
func largeKey(key string, stateBytes int, header *replica.Header) string {
	if replica.Large(stateBytes, header.Flags) || header.HasParts() {
		return own(key)
	}
	return ""
}
