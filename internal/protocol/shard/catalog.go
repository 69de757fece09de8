package shard

import (
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// The catalog's records, besides its spans.
const (
	totalsKey   = "T"
	branchesKey = "B"
	expiriesKey = "E"
	// reignKey is of format 5, whose nodes would trust a record that nobody keeps up to date. So a home deletes it.
	reignKey = "R"
	// checkedOriginKey has the last origin for which a pieceCheck has ended.
	checkedOriginKey = "O"
	// serviceKey has the last service while no leader was heard.
	serviceKey = "L"
	// reviewedKey has the causes of the last review that has ended.
	reviewedKey = "V"
	// sweptKey has the time at which the last sweep ended.
	sweptKey = "w"
	// prunedKey has when the walk over the tombstones goes on, and from where.
	prunedKey = "p"
	// walkedKey is there while no monitor is owed a mark by the drop filters.
	walkedKey = "f"
)

// blockBatches is how many batches of verdicts one Catalog entry describes.
const blockBatches = 128

// catalog is what a home knows about its shard's verdicts. All of it is in the replica, or follows from
// the few batches after the last block, so any member can take over.
type catalog struct {
	// inherited is the log's end when this home began. Verdicts up to there may be published already.
	inherited uint64
	branches  []branch

	loaded   bool // the fields below are read from the replica
	expiries expiries
	totals   tallies // of the blocks in the log
	closed   uint64  // those blocks reach this index
	spanned  uint64  // and those that are committed, this one
	closedAt uint64  // the index of the last block's entry

	open    block // the batches after closed
	current bool  // open reaches the newest batch, and publish keeps it so

	holds    []hold
	refusals []refusedMark
	walk     spanWalk
}

// block is a run of batches.
type block struct {
	tallies tallies
	places  [verdict.NumOutcomes]places // of outcomes besides satisfied
	batches int
	through uint64
}

func (b *block) add(index uint64, at time.Duration, v *verdict.Verdict) {
	t := b.tallies.of(request.KindOf(v))
	t.N, t.last, t.newest = t.N+1, index, max(t.newest, at)
	if v.Outcome != verdict.Satisfied {
		b.places[v.Outcome] = b.places[v.Outcome].add(index)
	}
}

// openCatalog is due before a new home proposes anything else.
func (h *home) openCatalog() {
	h.enterHistory()
	h.catalog.inherited = h.replica.End()
	h.catalog.holds = []hold{{until: h.env.Now + holdGrace}}
}

// loadCatalog is put off until it is needed, since a failover makes many homes at once.
func (h *home) loadCatalog() *catalog {
	c := &h.catalog
	if c.loaded {
		return c
	}
	if in := codec.NewReader(h.replica.CatalogRecord(totalsKey)); in.Len() > 0 {
		c.closed = in.Uint()
		c.totals = codec.ReadList(&in, func(in *codec.Reader) tally {
			return tally{Count: peerproto.ReadCount(in), newest: peerproto.ReadTime(in)}
		})
		c.totals.sort() // the releases stored them in any order
	}
	c.loaded, c.closedAt, c.open.through, c.expiries = true, c.inherited, c.closed, h.readExpiries()
	return c
}

func (h *home) closeFullBlock() {
	if c := &h.catalog; c.current && c.open.batches >= blockBatches && !h.full() {
		h.closeBlock()
	}
}

// readCatalog reads up to a block of the batches that none describes.
func (h *home) readCatalog() {
	c := h.loadCatalog()
	h.set.findBudget -= seekCost
	c.current = true
	for b := range h.replica.Batches(c.open.through) {
		if c.open.batches >= blockBatches {
			c.current = false
			break
		}
		stamp, _ := peerproto.StampOf(b.Verdicts)
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			c.open.add(b.Index, stamp.At, &v)
			h.set.findBudget -= verdictCost
		}
		c.open.batches, c.open.through = c.open.batches+1, b.Index
	}
	if h.dateUnstamped(); !c.current {
		h.closeBlock()
	}
}

// dateUnstamped gives a time to the open block's tallies that have only verdicts of format 1.
func (h *home) dateUnstamped() {
	for i := range h.catalog.open.tallies {
		if t := &h.catalog.open.tallies[i]; t.newest == 0 {
			h.set.findBudget -= seekCost
			b := h.replica.Batch(t.last)
			t.newest = h.timeOf(b.Key, b.Verdicts)
		}
	}
}

// timeOf returns the cluster time of a batch. For one without a stamp, that of its monitor's last event has to do.
func (h *home) timeOf(key string, verdicts []byte) time.Duration {
	if stamp, ok := peerproto.StampOf(verdicts); ok {
		return stamp.At
	}
	return h.replica.Committed(own(key)).Touched
}

// closeBlock logs the open block.
func (h *home) closeBlock() {
	c := &h.catalog
	c.totals = c.totals.plus(c.open.tallies)
	totals := codec.AppendList(codec.Uint(nil, c.open.through), c.totals, func(b []byte, t tally) []byte {
		return peerproto.AppendTime(t.Append(b), t.newest)
	})
	h.spanned()
	h.editCatalog(spanEdits(&c.open).Set(totalsKey, totals))
	c.closed, c.closedAt = c.open.through, h.replica.End()
	c.open = block{tallies: c.open.tallies[:0], through: c.closed}
}

// tallies returns the sums of all committed verdicts that match a filter. The catalog must be current.
func (h *home) tallies(f request.Filter) tallies {
	c := &h.catalog
	h.set.surveys.spent += len(c.totals) + len(c.open.tallies)
	return slices.DeleteFunc(c.totals.plus(c.open.tallies), func(t tally) bool { return !f.Has(t.RuleOutcome) })
}

// spanned returns the index through which the stored spans cover the batches.
func (h *home) spanned() uint64 {
	c := h.loadCatalog()
	if h.replica.Applied() >= c.closedAt {
		c.spanned = c.closed
	}
	return c.spanned
}

// unspanned is where batches may lie that no stored span covers.
func (h *home) unspanned() span { return span{h.spanned() + 1, math.MaxUint64} }

func (h *home) editCatalog(edits replica.Edits) {
	h.propose(&replica.Entry{Op: replica.Catalog, Data: edits})
}
