package shard

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// A reign is the time in which one process adds to a log that nobody else changes, through any number of its own elections.
// So of two logs whose last verdicts are from one reign, the one begins with all the other's verdicts.
// A reign is named by the ballot of its first verdict, and the log says so just before that.

// reign is the last in which a seat has logged a verdict.
type reign struct {
	ballot replication.Ballot // the latest
	end    uint64             // of the log, when the home last resigned
}

// renewReign is due before a seat leads. Its reign goes on if the log is as it has left it.
func (st *seat) renewReign() {
	if at := st.log.Position(); at.End > 0 && st.reign == (reign{at.Last, at.End}) {
		st.reign.ballot = st.log.Ballot()
	}
}

// placeVerdicts is due before an entry with verdicts is proposed, and returns its index.
func (h *home) placeVerdicts() uint64 {
	if h.reign.ballot != h.ballot {
		h.reign.ballot, h.catalog.reign = h.ballot, &h.ballot
		h.editCatalog(replica.Edits{}.Set(reignKey, h.ballot.Append(nil)))
	}
	return h.replica.End() + 1
}

// provenance describes the log to a reader.
func (h *home) provenance() peerproto.Provenance {
	if c := &h.catalog; c.reign == nil {
		c.reign = new(replication.ReadBallot(new(codec.NewReader(h.replica.CatalogRecord(reignKey)))))
	}
	return peerproto.Provenance{Ballot: h.ballot, Reign: *h.catalog.reign}
}
