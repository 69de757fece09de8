package catalog

import (
	"math"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// totalsKey is the record of the blocks that are closed.
const totalsKey = "T"

// blockBatches is how many batches of verdicts one Catalog entry describes.
const blockBatches = 128

// blocks counts a shard's verdicts, and lists where those of the rare outcomes are.
type blocks struct {
	loaded   bool    // the fields below, and the expiries, are read from the tables
	totals   Tallies // of the blocks in the log
	closed   uint64  // those blocks reach this index
	spanned  uint64  // and those that are committed, this one
	closedAt uint64  // the index of the last block's entry

	open    block // the batches after closed
	current bool  // open reaches the newest batch, and Add keeps it so
}

// block is a run of batches.
type block struct {
	tallies Tallies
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

// load is put off until it is needed, since a failover makes many homes at once.
func (c *Catalog) load() {
	if c.loaded {
		return
	}
	if in := codec.NewReader(c.log.CatalogRecord(totalsKey)); in.Len() > 0 {
		c.closed = in.Uint()
		c.totals = codec.ReadList(&in, func(in *codec.Reader) tally {
			return tally{Count: peerproto.ReadCount(in), newest: peerproto.ReadTime(in)}
		})
		c.totals.sort() // the releases stored them in any order
	}
	c.loaded, c.closedAt, c.open.through, c.expiries = true, c.inherited, c.closed, readExpiries(c.log, c.env.View)
}

func (c *Catalog) closeFullBlock() {
	if c.current && c.open.batches >= blockBatches && !c.log.Full() {
		c.closeBlock()
	}
}

// readBlock reads up to a block of the batches that none describes.
func (c *Catalog) readBlock() {
	c.load()
	c.budget.Spend(seekCost)
	c.current = true
	for b := range c.log.Batches(c.open.through) {
		if c.open.batches >= blockBatches {
			c.current = false
			break
		}
		stamp, _ := peerproto.StampOf(b.Verdicts)
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			c.open.add(b.Index, stamp.At, &v)
			c.budget.Spend(verdictCost)
		}
		c.open.batches, c.open.through = c.open.batches+1, b.Index
	}
	if c.dateUnstamped(); !c.current {
		c.closeBlock()
	}
}

// dateUnstamped gives a time to the open block's tallies that have only verdicts of format 1.
func (c *Catalog) dateUnstamped() {
	for i := range c.open.tallies {
		if t := &c.open.tallies[i]; t.newest == 0 {
			c.budget.Spend(seekCost)
			b := c.log.Batch(t.last)
			t.newest = c.timeOf(b.Key, b.Verdicts)
		}
	}
}

// timeOf returns the cluster time of a batch. For one without a stamp, that of its monitor's last event has to do.
func (c *Catalog) timeOf(key string, verdicts []byte) time.Duration {
	if stamp, ok := peerproto.StampOf(verdicts); ok {
		return stamp.At
	}
	return c.log.Committed(strings.Clone(key)).Touched
}

// closeBlock logs the open block.
func (c *Catalog) closeBlock() {
	c.totals = c.totals.Plus(c.open.tallies)
	totals := codec.AppendList(codec.Uint(nil, c.open.through), c.totals, func(b []byte, t tally) []byte {
		return peerproto.AppendTime(t.Append(b), t.newest)
	})
	c.spannedThrough()
	edit(c.log, spanEdits(&c.open).Set(totalsKey, totals))
	c.closed, c.closedAt = c.open.through, c.log.End()
	c.open = block{tallies: c.open.tallies[:0], through: c.closed}
}

// spannedThrough returns the index through which the stored spans cover the batches.
func (c *Catalog) spannedThrough() uint64 {
	c.load()
	if c.log.Applied() >= c.closedAt {
		c.spanned = c.closed
	}
	return c.spanned
}

// unspanned is where batches may lie that no stored span covers.
func (c *Catalog) unspanned() span { return span{c.spannedThrough() + 1, math.MaxUint64} }

// Tallies returns the sums of all committed verdicts that match a filter, and how many it went through. The catalog must be Counted.
func (c *Catalog) Tallies(f request.Filter) (sums Tallies, work int) {
	all := c.totals.Plus(c.open.tallies)
	return slices.DeleteFunc(all, func(t tally) bool { return !f.Has(t.RuleOutcome) }), len(c.totals) + len(c.open.tallies)
}
