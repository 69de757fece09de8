package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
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
	c, placement, decided := &h.catalog, h.placement, h.decided
	h.decided = nil
	if len(h.replica.CatalogRecord(reignKey)) > 0 {
		h.editCatalog(replica.Edits{}.Set(reignKey, nil))
	}
	if placement.History == 0 {
		return
	}
	c.branches = h.loggedBranches()
	if h.history() == placement.History {
		return
	}
	// No reader has come beyond the last verdict. An empty entry behind it may stand where a lost verdict stood.
	next := branch{history: placement.History, after: h.replica.LastLoggedVerdict(), at: h.env.Now}
	if decided != nil && !h.log.JustJumped() {
		next.after = min(next.after, *decided)
	}
	// A control group that has lost changes gives a number again.
	if i := slices.IndexFunc(c.branches, func(b branch) bool { return b.history >= next.history }); i >= 0 {
		c.branches, next.after = c.branches[:i], min(next.after, c.branches[i].after)
	}
	h.rewindExpiries()
	c.branches = append(c.branches, next)
	record := codec.AppendList(nil, c.branches, func(b []byte, br branch) []byte { return codec.Uint(codec.Uint(b, br.history), br.after) })
	for _, br := range c.branches {
		record = codec.Uint(record, br.at)
	}
	h.editCatalog(replica.Edits{}.Set(branchesKey, record))
}

// loggedBranches ignores what formats 3 to 5 have behind the times.
func (st *seat) loggedBranches() []branch {
	in := codec.NewReader(st.replica.CatalogRecord(branchesKey))
	branches := codec.ReadList(&in, func(in *codec.Reader) branch { return branch{history: in.Uint(), after: in.Uint()} })
	for i := 0; i < len(branches) && in.Len() > 0; i++ {
		branches[i].at = time.Duration(in.Uint())
	}
	return branches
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

// shared returns how far this log agrees with the one that a reader has read.
func (h *home) shared(mark *peerproto.Bookmark) uint64 {
	index := mark.After
	for _, b := range h.catalog.branches {
		if b.history > mark.History {
			index = min(index, b.after)
		}
	}
	return index
}
