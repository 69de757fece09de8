// Package expiry decides when a shard's monitors and tombstones go, finds them, and logs their deletion.
//
// Invariant: a monitor is deleted only at its latest version, with no deadline, and past its retention. No event that a host
// is known to have, no reader's hold and no open verdict keeps it then, and all its batches go with it. It leaves a tombstone,
// which counts for at least the idle retention.
//
// A tombstone has a 64-bit hash of the monitor's name. It names its entity and that retention, so raising the retention prolongs it.
package expiry

import (
	"iter"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/catalog"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// Shard is a shard as its leader has it. See replica.Replica for the methods that it shares with that.
type Shard interface {
	Tables
	// Log proposes an entry. While the log is Full, only those that can't wait are proposed.
	Log(e *replica.Entry)
	Full() bool
	Placement() *cluster.Shard

	// KnowsMarks reports whether the leader can tell if a key is owed a mark, which it must get before it expires.
	KnowsMarks(key string) bool
	// StraysUntil says whether a machine may return with monitors that the shard has lost, and until when.
	StraysUntil() (until time.Duration, expected bool)
	// Sheds reports whether the present sweep should visit a key that has had a cut, though it is not due.
	Sheds(key string) bool
	// ShedFrom has a key's batches deleted from one back, since they are too many to go with it.
	ShedFrom(key string, batch uint64)
}

// Tables is what expiry reads of a replica.Replica.
type Tables interface {
	Committed(key string) replica.Record
	Latest(key string) replica.Record
	InTail(key replica.KeyHash) bool
	Monitors(from string) iter.Seq2[string, replica.Record]
	CountPieces(key string) int
	Batch(index uint64) replica.Batch
	Chain(index uint64) iter.Seq[replica.Batch]
	Tombstone(key string) replica.Tombstone
	Tombstones(from replica.Fingerprint) iter.Seq2[replica.Fingerprint, replica.Tombstone]
	CatalogRecord(key string) []byte

	Indexed() bool
	Counts() []replica.Count
	FetchRows(from string, most int) *disk.Keys
	Fetch(key string) disk.Read
	FetchBatch(index uint64) disk.Read
}

// Catalog is what expiry needs of a catalog.Catalog.
type Catalog interface {
	Current() bool
	MayDelete() bool
	IsDeleting(key string) bool
	Delete(d *catalog.Deletions)
}

// Expiry is one node's part in a shard's expiry. It outlasts a term as leader, since the node may soon lead again.
type Expiry struct {
	env   *env.Env
	grace grace
	// No monitor has expired after expiredAt.
	expiredAt time.Duration
	number    int // of the shard
	sweep     sweep
	pruning   pruning
	term
}

// term is what lasts only while the node leads.
type term struct {
	shard    Shard
	catalog  Catalog
	holds    []hold
	refusals []refusedMark
	offered  []listing
	listing  []listing // those that take several portions
}

// Lead begins a term. served is a clock that runs only while the node is able to serve.
func (x *Expiry) Lead(e *env.Env, route peerproto.Route, s Shard, c Catalog, served time.Duration) {
	x.term = term{shard: s, catalog: c, holds: []hold{{until: e.Now + holdLease}}} // any reader may have had the last home's word
	x.env, x.number, x.expiredAt, x.pruning.planned = e, route.Shard, e.Now, false
	x.grace.begin(route.Epoch, e.Now, served)
}

// Resign ends it.
func (x *Expiry) Resign() { x.term = term{} }

// NoteService is due in each tick, and says whether hosts can commit. Nothing expires for the time in which they could not.
func (x *Expiry) NoteService(served time.Duration, committing bool) {
	if committing {
		x.grace.count(x.env.Now, served)
	} else {
		x.grace.renew(x.env.Now, served)
	}
}

// FollowRetention brings the next sweep and pruning forward if the shortest retention has fallen.
func (x *Expiry) FollowRetention() {
	x.sweep.at = min(x.sweep.at, x.env.Now+SweepPeriod(x.env.View))
	x.pruning.at = min(x.pruning.at, x.env.Now+x.prunePeriod())
}

// Rests reports whether nothing falls due up to a time.
func (x *Expiry) Rests(until time.Duration) bool {
	return x.grace.until <= x.env.Now && !x.sweep.running && x.sweep.at > until && len(x.listing) == 0 && x.pruning.planned && x.pruning.at > until
}

func (x *Expiry) record(key string, value []byte) {
	x.shard.Log(&replica.Entry{Op: replica.Catalog, Data: replica.Edits{}.Set(key, value)})
}
