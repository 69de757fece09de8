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
	// A reset has committed so many more entries. Their provenance has the ballot of the last.
	unsure     uint64
	provenance peerproto.Provenance
	// tag is the history's, and entry the index at which the log names it. Both are 0 if an earlier release logged it.
	tag   peerproto.HistoryTag
	entry uint64
}

// sharedWith returns how far a log of an earlier history, whose entries are committed, agrees with this one.
// It has all the unsure entries if its ballot is no later than theirs, and otherwise those of the reigns that both have.
func (b *branch) sharedWith(p peerproto.Provenance) uint64 {
	var none replication.Ballot
	index, end := b.after, b.after+b.unsure
	if p.Ballot != none && !p.Ballot.After(b.provenance.Ballot) {
		return end
	}
	for ours := range b.provenance.Through(0, end) {
		for theirs := range p.Through(0, ours.Index) {
			if ours.Reign != none && theirs.Reign == ours.Reign {
				index = max(index, theirs.Index)
			}
		}
	}
	return index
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
	next := branch{history: placement.History, after: h.replica.End(), at: h.env.Now, tag: peerproto.TagOf(h.env.View.Histories, placement.History)}
	if h.log.JustJumped() {
		next.after = h.replica.LastVerdict
	} else if unsure != nil {
		next.provenance = readReigns(h.replica.CatalogRecord(reignKey)).provenance()
		next.after, next.unsure, next.provenance.Ballot = unsure.After, min(unsure.Through, h.replica.End())-unsure.After, unsure.Ballot
	}
	// A control group that has lost changes gives a number again.
	if i := slices.IndexFunc(c.branches, func(b branch) bool { return b.history >= next.history }); i >= 0 {
		end := min(next.after+next.unsure, c.branches[i].after)
		c.branches, next.after = c.branches[:i], min(next.after, end)
		next.unsure = end - next.after
	}
	h.rewindExpiries()
	next.entry = h.replica.End() + 1
	c.branches = append(c.branches, next)
	record := codec.AppendList(nil, c.branches, func(b []byte, br branch) []byte { return codec.Uint(codec.Uint(b, br.history), br.after) })
	for _, br := range c.branches {
		record = codec.Uint(record, br.at)
	}
	for _, br := range c.branches {
		record = br.provenance.Ballot.Append(codec.Uint(record, br.unsure))
	}
	for _, br := range c.branches {
		record = codec.Bytes(br.provenance.Reign.Append(record), string(br.provenance.Ends))
		record = codec.Uint(codec.Uint(record, uint32(br.tag)), br.entry)
	}
	h.editCatalog(replica.Edits{}.Set(branchesKey, record))
}

func (st *seat) loggedBranches() []branch { return readBranches(st.replica.CatalogRecord(branchesKey)) }

func readBranches(record []byte) []branch {
	in := codec.NewReader(record)
	branches := codec.ReadList(&in, func(in *codec.Reader) branch { return branch{history: in.Uint(), after: in.Uint()} })
	for i := 0; i < len(branches) && in.Len() > 0; i++ {
		branches[i].at = time.Duration(in.Uint())
	}
	for i := 0; i < len(branches) && in.Len() > 0; i++ {
		branches[i].unsure, branches[i].provenance.Ballot = in.Uint(), replication.ReadBallot(&in)
	}
	for i := 0; i < len(branches) && in.Len() > 0; i++ {
		b := &branches[i]
		b.provenance.Reign, b.provenance.Ends = replication.ReadBallot(&in), peerproto.Spots(in.Text())
		b.tag, b.entry = peerproto.HistoryTag(in.Uint()), in.Uint()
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
			index = min(index, b.sharedWith(mark.Provenance))
		}
	}
	return index
}
