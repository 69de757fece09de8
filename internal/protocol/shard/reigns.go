package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// A reign is the time in which one process adds to a log that nobody else changes, through any number of its own elections.
// So of two logs whose last verdicts are from one reign, the one begins with all the other's verdicts.
// A reign is named by the ballot of its first verdict, and the log says so just before that.
//
// A disk that has missed the end of a reign can't tell how many of its entries were kept. So cursors name that end for as long as there may be such a disk.

const (
	// maxEnds bounds the earlier reigns that a cursor names for one shard.
	maxEnds = 4
	// reviewReignsEvery is how often a home that gives verdicts looks who has its entries, if the view stays the same.
	reviewReignsEvery = time.Second
)

// reign is the last in which a seat has logged a verdict.
type reign struct {
	ballot replication.Ballot // the latest
	end    uint64             // of the log, when the home last resigned
}

// loggedReign is what the log says of a reign.
type loggedReign struct {
	name replication.Ballot
	end  uint64 // the index of its last verdict, or 0 while it goes on
	// unaware has the nodes that may have its entries, and not know its end.
	unaware []cluster.NodeID
}

// reigns is the log's last reign, behind the earlier ones that have unaware nodes.
type reigns []loggedReign

func readReigns(record []byte) reigns {
	if len(record) == 0 {
		return nil
	}
	return codec.ReadList(new(codec.NewReader(record)), func(in *codec.Reader) loggedReign {
		return loggedReign{replication.ReadBallot(in), in.Uint(), codec.ReadList(in, func(in *codec.Reader) cluster.NodeID { return cluster.NodeID(in.Uint()) })}
	})
}

func (rs reigns) record() []byte {
	return codec.AppendList(nil, rs, func(b []byte, r loggedReign) []byte {
		return codec.AppendList(codec.Uint(r.name.Append(b), r.end), r.unaware, codec.Uint)
	})
}

// provenance leaves the ballot out.
func (rs reigns) provenance() (p peerproto.Provenance) {
	for _, r := range rs {
		if p.Reign = r.name; r.end != 0 {
			p.Ends = p.Ends.With(peerproto.Spot{Index: r.end, Reign: r.name})
		}
	}
	return p
}

// reignReview is a home's last look at the reigns.
type reignReview struct {
	reigns     reigns
	provenance peerproto.Provenance
	unlogged   bool
	begunAt    uint64 // the index at which this home has begun a reign
	view       uint64
	until      time.Duration
}

// renewReign is due before a seat leads. Its reign goes on if the log is as it has left it.
func (st *seat) renewReign() {
	if at := st.log.Position(); at.End > 0 && st.reign == (reign{at.Last, at.End}) {
		st.reign.ballot = st.log.Ballot()
	}
}

// placeVerdicts is due before an entry with verdicts is proposed. It completes their stamp, and returns the entry's index.
func (h *home) placeVerdicts(stamp *peerproto.Stamp) uint64 {
	r := h.reviewedReigns()
	if h.reign.ballot != h.ballot {
		if n := len(r.reigns); n > 0 {
			r.reigns[n-1].end = max(h.replica.LastLoggedVerdict(), 1)
		}
		r.reigns = append(r.reigns[max(0, len(r.reigns)-maxEnds):], loggedReign{name: h.ballot})
		h.reign.ballot, r.unlogged, r.begunAt = h.ballot, true, h.replica.End()+1
		h.reviewReigns()
	}
	if r.unlogged {
		r.unlogged = false
		h.editCatalog(replica.Edits{}.Set(reignKey, r.reigns.record()))
	}
	stamp.History, stamp.Reign = peerproto.TagOf(h.env.View.Histories, h.placement.History), r.provenance.Reign
	return h.replica.End() + 1
}

// provenance describes the log to a reader.
func (h *home) provenance() peerproto.Provenance { return h.reviewedReigns().provenance }

func (h *home) reviewedReigns() *reignReview {
	r := &h.catalog.reigns
	if r.until == 0 {
		r.reigns = readReigns(h.replica.CatalogRecord(reignKey))
	}
	if h.env.Now >= r.until || h.env.View.Index != r.view {
		h.reviewReigns()
	}
	return r
}

func (h *home) reviewReigns() {
	r := &h.catalog.reigns
	for i := range r.reigns {
		if logged := &r.reigns[i]; logged.end == 0 {
			for m := range h.log.Members() {
				if (m.Answered || !h.isAway(m.Node)) && !slices.Contains(logged.unaware, m.Node) {
					logged.unaware, r.unlogged = append(slices.DeleteFunc(logged.unaware, h.isForgotten), m.Node), true
				}
			}
		} else {
			logged.unaware = slices.DeleteFunc(logged.unaware, h.knowsEnds)
			r.unlogged = r.unlogged || len(logged.unaware) == 0
		}
	}
	r.reigns = slices.DeleteFunc(r.reigns, func(logged loggedReign) bool { return logged.end != 0 && len(logged.unaware) == 0 })
	r.provenance, r.view, r.until = r.reigns.provenance(), h.env.View.Index, h.env.Now+reviewReignsEvery
	r.provenance.Ballot = h.ballot
}

// knowsEnds reports whether a node has followed this log into its last reign, or has no more use for its own.
func (h *home) knowsEnds(node cluster.NodeID) bool {
	for m := range h.log.Members() {
		if m.Node == node {
			return m.Answered && m.Synced >= h.log.First() && (m.Synced >= h.catalog.reigns.begunAt || m.Role == cluster.Nothing)
		}
	}
	return !h.isAway(node)
}

// isAway reports whether a node may still return with its disk as it is.
func (h *home) isAway(node cluster.NodeID) bool {
	n := h.env.View.Node(node)
	return n != nil && n.State == cluster.Down
}

func (h *home) isForgotten(node cluster.NodeID) bool { return h.env.View.Node(node) == nil }
