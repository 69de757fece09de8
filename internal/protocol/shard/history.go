package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/replica"
)

// branch says that the shard's log entered one of the view's histories after an index. A reader
// that came further in an earlier history has read a log that was lost.
type branch struct {
	history, after uint64
	at             time.Duration // when it did, or 0 if an earlier release logged it
}

// enterHistory logs the shard's present history, unless an earlier home has.
func (h *home) enterHistory() {
	c, placement, unsureFrom := &h.catalog, h.placement, h.unsureFrom
	h.unsureFrom = 0
	if placement.History == 0 {
		return
	}
	c.branches = h.loggedBranches()
	if h.history() == placement.History {
		return
	}
	next := branch{placement.History, h.replica.End(), h.env.Now}
	if h.log.JustJumped() {
		next.after = h.replica.LastVerdict
	} else if unsureFrom != 0 {
		next.after = unsureFrom - 1
	}
	// A control group that has lost changes gives a number again.
	if i := slices.IndexFunc(c.branches, func(b branch) bool { return b.history >= next.history }); i >= 0 {
		c.branches, next.after = c.branches[:i], min(next.after, c.branches[i].after)
	}
	c.branches = append(c.branches, next)
	h.rewindExpiries()
	record := codec.AppendList(nil, c.branches, func(b []byte, br branch) []byte { return codec.Uint(codec.Uint(b, br.history), br.after) })
	for _, br := range c.branches {
		record = codec.Uint(record, br.at)
	}
	h.editCatalog(replica.Edits{}.Set(branchesKey, record))
}

func (st *seat) loggedBranches() []branch {
	in := codec.NewReader(st.replica.CatalogRecord(branchesKey))
	branches := codec.ReadList(&in, func(in *codec.Reader) branch { return branch{history: in.Uint(), after: in.Uint()} })
	for i := 0; i < len(branches) && in.Len() > 0; i++ {
		branches[i].at = time.Duration(in.Uint())
	}
	return branches
}

// notAfterRestarts bounds the time of a log entry by the restarts that followed it, since cluster time may have gone back in one.
func (h *home) notAfterRestarts(index uint64, at time.Duration) time.Duration {
	for _, b := range h.catalog.branches {
		if index <= b.after && b.at != 0 {
			at = min(at, b.at)
		}
	}
	return at
}

// hasLoggedHistory reports whether the tables show the shard's present history.
func (st *seat) hasLoggedHistory() bool {
	if st.placement.History == 0 {
		return true
	}
	branches := st.loggedBranches()
	return len(branches) > 0 && branches[len(branches)-1].history == st.placement.History
}

// history returns the number of the history that the log is in.
func (h *home) history() uint64 {
	if n := len(h.catalog.branches); n > 0 {
		return h.catalog.branches[n-1].history
	}
	return 0
}

// shared returns how far this log agrees with the one that a reader has read through an index, in some history.
func (h *home) shared(history, index uint64) uint64 {
	for _, b := range h.catalog.branches {
		if b.history > history {
			index = min(index, b.after)
		}
	}
	return index
}
