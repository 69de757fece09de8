package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// branch says that the shard's log entered one of the view's histories after an index. A reader
// that came further in an earlier history has read a log that was lost.
type branch struct {
	history, after uint64
	at             time.Duration // when it did, or 0 if an earlier release logged it
	// A reset has committed so many more entries. A reader shares those too if its home's ballot was no later than theirs,
	// or if its last verdicts are from the same reign as theirs.
	unsure        uint64
	ballot, reign replication.Ballot
}

func (b *branch) wasReadIn(p peerproto.Provenance) bool {
	var none replication.Ballot
	return p.Ballot != none && !p.Ballot.After(b.ballot) || p.Reign != none && p.Reign == b.reign
}

// enterHistory logs the shard's present history, unless an earlier home has.
func (h *home) enterHistory() {
	c, placement, unsure := &h.catalog, h.placement, h.unsure
	h.unsure = nil
	if placement.History == 0 {
		return
	}
	c.branches = h.loggedBranches()
	if h.history() == placement.History {
		return
	}
	next := branch{history: placement.History, after: h.replica.End(), at: h.env.Now}
	if h.log.JustJumped() {
		next.after = h.replica.LastVerdict
	} else if unsure != nil {
		next.after, next.unsure, next.ballot = unsure.After, min(unsure.Through, h.replica.End())-unsure.After, unsure.Ballot
		next.reign = h.provenance().Reign
	}
	// A control group that has lost changes gives a number again.
	if i := slices.IndexFunc(c.branches, func(b branch) bool { return b.history >= next.history }); i >= 0 {
		end := min(next.after+next.unsure, c.branches[i].after)
		c.branches, next.after = c.branches[:i], min(next.after, end)
		next.unsure = end - next.after
	}
	c.branches = append(c.branches, next)
	h.rewindExpiries()
	record := codec.AppendList(nil, c.branches, func(b []byte, br branch) []byte { return codec.Uint(codec.Uint(b, br.history), br.after) })
	for _, br := range c.branches {
		record = codec.Uint(record, br.at)
	}
	for _, br := range c.branches {
		record = br.ballot.Append(codec.Uint(record, br.unsure))
	}
	for _, br := range c.branches {
		record = br.reign.Append(record)
	}
	h.editCatalog(replica.Edits{}.Set(branchesKey, record))
}

func (st *seat) loggedBranches() []branch {
	in := codec.NewReader(st.replica.CatalogRecord(branchesKey))
	branches := codec.ReadList(&in, func(in *codec.Reader) branch { return branch{history: in.Uint(), after: in.Uint()} })
	for i := 0; i < len(branches) && in.Len() > 0; i++ {
		branches[i].at = time.Duration(in.Uint())
	}
	for i := 0; i < len(branches) && in.Len() > 0; i++ {
		branches[i].unsure, branches[i].ballot = in.Uint(), replication.ReadBallot(&in)
	}
	for i := 0; i < len(branches) && in.Len() > 0; i++ {
		branches[i].reign = replication.ReadBallot(&in)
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

// shared returns how far this log agrees with the one that a reader has read.
func (h *home) shared(mark *peerproto.Bookmark) uint64 {
	index := mark.After
	for _, b := range h.catalog.branches {
		switch {
		case b.history <= mark.History:
		case b.wasReadIn(mark.Provenance):
			index = min(index, b.after+b.unsure)
		default:
			index = min(index, b.after)
		}
	}
	return index
}
