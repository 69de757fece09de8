// Package catalog describes a shard's verdicts, so that they can be counted, searched and followed without reading them all.
//
// A catalog belongs to one leader, and writes its records through the shard's log, so every member has them.
//
// Invariant: wherever the log is cut off, a new catalog on what is left gives the same counts, pages, searches and summaries
// as reading every stored batch would. The counts also include the batches that have been deleted.
package catalog

import (
	"iter"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// Log is a shard's log and tables, as its leader has them. See replica.Replica for the methods that it shares with that.
type Log interface {
	Applied() uint64
	End() uint64
	// NewestBatch is the index of the newest committed verdicts, and NewestExpired that of the newest which were deleted.
	NewestBatch() uint64
	NewestExpired() uint64
	Batch(index uint64) replica.Batch
	Batches(after uint64) iter.Seq[replica.Batch]
	Committed(key string) replica.Record
	CatalogRecord(key string) []byte
	CatalogRecords(prefix, from string) iter.Seq2[string, []byte]

	// Log proposes an entry. While the log is Full, only those that can't wait are proposed.
	Log(e *replica.Entry)
	Full() bool
}

// Catalog is what a leader knows about its shard's verdicts. All of it is in the tables, or follows from the last few batches.
type Catalog struct {
	blocks
	timeline timeline
	expiries expiries
	walk     spanWalk

	log    Log
	env    *env.Env
	budget chore.Budget
	shard  int
	// inherited is the log's end when the leader began.
	inherited uint64
}

// New reads nothing yet, since a failover makes many leaders at once. Tend and finders spend the budget.
func New(log Log, e *env.Env, shard int, budget chore.Budget) Catalog {
	return Catalog{log: log, env: e, budget: budget, shard: shard, inherited: log.End()}
}

// Add is due as each batch is applied. It also counts the verdicts in the node's statistics, and returns their outcomes.
func (c *Catalog) Add(b replica.Batch) (outcomes verdict.Outcomes) {
	t := &c.timeline
	stamp, _ := peerproto.StampOf(b.Verdicts)
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		outcomes |= 1 << v.Outcome
		c.env.CountVerdict(&v)
		if c.current {
			c.open.add(b.Index, stamp.At, &v)
		}
		if t.current {
			t.open.add(b.Index, &v, true)
		}
	}
	if t.current {
		t.batches, t.through = t.batches+1, b.Index
	}
	if c.current {
		c.open.batches, c.open.through = c.open.batches+1, b.Index
	}
	return outcomes
}

// Tick logs the descriptions that have filled up.
func (c *Catalog) Tick() {
	c.closeFullBlock()
	c.closeFullSheet()
}

// Tend does a step of the catalog's own work, or else reports that it is idle. Deletions are tidied up less often while more are to come.
func (c *Catalog) Tend(moreToGo bool) (idle bool) {
	switch t := &c.timeline; {
	case !t.current && (c.log.Applied() < c.inherited || c.log.Full()):
	case !c.current:
		c.readBlock()
	case !t.current:
		c.readTimeline()
	case c.maySubtract(moreToGo):
		c.subtractRemovals()
	default:
		return true
	}
	return false
}

// Counted reports whether the tallies reach the newest batch.
func (c *Catalog) Counted() bool { return c.current }

// Current reports whether all of the catalog does.
func (c *Catalog) Current() bool { return c.timeline.current }

// Rests reports whether Tick, Tend and Prune have nothing to do up to a time, unless the log changes.
func (c *Catalog) Rests(until time.Duration) bool {
	t, w := &c.timeline, &c.walk
	return c.current && c.open.batches < blockBatches && t.current && !t.isFull() && t.gone.runs == 0 &&
		w.from == "" && (w.at > until || w.purged == c.log.NewestExpired() && !w.sampled)
}

// Described returns the index through which a replica's records describe any batches. Some leader had committed all of those.
func Described(r *replica.Replica) uint64 {
	return max(new(codec.NewReader(r.CatalogRecord(totalsKey))).Uint(), new(codec.NewReader(r.CatalogRecord(sheetedKey))).Uint())
}

func edit(log Log, edits replica.Edits) { log.Log(&replica.Entry{Op: replica.Catalog, Data: edits}) }
