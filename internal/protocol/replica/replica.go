// Package replica is one member's tables of one shard: the monitors and verdicts that its log's committed
// entries have led to. It also reads monitors through the entries that are not committed yet.
//
// The tables change by entries, which package replication logs, and by copies, which this package does.
package replica

import (
	"bytes"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// Replica is one member's tables of one shard. Callers only read its fields.
// With Log set, it is all of a replication.Machine but for the methods that hear of the group's state.
type Replica struct {
	// What every entry needs comes first, to share cache lines.
	Log               *replication.Group
	disk              *Disk
	monitors, batches disk.Space
	unsaved           bool
	dormant           bool   // see wake
	readyThrough      uint64 // the entries up to this index need nothing from the disk
	Wants, Has        cluster.Level
	tail              tail

	LastVerdict uint64 // index of the newest verdicts
	Purged      uint64 // index of the newest verdicts that expired
	// origin changes when states are given up. A holder of another origin may have states that the leader lacks, or lack some.
	origin uint64

	shard    int
	place    place
	index    index
	retained *retained
	incoming *incoming
	filters  filters
}

// New returns the shard's replica on a disk that has none.
func New(d *Disk, shard int) *Replica {
	r := &Replica{disk: d, shard: shard}
	r.moveTo(d.placesOf(shard).used)
	return r
}

// Applied is the index through which the tables hold the log.
func (r *Replica) Applied() uint64 { return r.Log.Applied() }

// End is the index of the last entry.
func (r *Replica) End() uint64 { return r.Log.End() }

// Role implements replication.Machine.
func (r *Replica) Role() cluster.Level { return r.Wants }

// Level implements replication.Machine.
func (r *Replica) Level() cluster.Level { return r.Has }

// Origin implements replication.Machine.
func (r *Replica) Origin() uint64 { return r.origin }

// Join implements replication.Machine.
func (r *Replica) Join(role cluster.Level, origin uint64, fromStart bool) {
	if role == cluster.Nothing {
		r.Clear()
	}
	if origin != r.origin {
		r.Has = min(r.Has, cluster.Keys)
	}
	if role != r.Wants || origin != r.origin || fromStart {
		r.dropCopy()
	}
	r.dormant = !fromStart && (r.dormant || r.Wants == cluster.Nothing && role != cluster.Nothing)
	r.Wants, r.Has, r.origin, r.unsaved = role, min(r.Has, role), origin, true
	if fromStart {
		r.Has = role
	}
}

// wake gives dormant tables all that is applied of the log, and from then on each entry.
//
// A new keeper's tables are dormant: they stay empty, since its copy will replace them, and its log has all that they would.
// So it costs no more than a spare. That ends only if the log is trimmed first, or a huge key is copied into them.
func (r *Replica) wake() {
	if r.dormant {
		r.dormant = false
		r.applyLogged(r.Log.Base(), r.Applied())
	}
}

// Dropping implements replication.Machine.
func (r *Replica) Dropping() { r.wake() }

// Clear implements replication.Machine.
func (r *Replica) Clear() {
	r.dropCopy()
	r.retained, r.filters, r.dormant = nil, filters{}, false
	if r.Wants == cluster.Nothing {
		return
	}
	r.disk.vacate(r.shard, r.place, tableCount)
	r.dropIndex("")
	r.Wants, r.Has, r.LastVerdict, r.Purged, r.unsaved = cluster.Nothing, cluster.Nothing, 0, 0, true
}

// ApplyEntry applies the next committed entry. It decodes it into e, and the header that it writes into h, which are both empty.
func (r *Replica) ApplyEntry(index uint64, encoded []byte, e *Entry, h *Header) {
	if r.tail.pop(r.disk); r.Wants < cluster.States && len(r.tail.entries) > 0 {
		r.Truncated() // its values may build on this entry's state, which the tables don't keep
	}
	r.releaseRetained()
	if r.dormant {
		e.decode(encoded)
	} else if r.Wants != cluster.Nothing {
		r.applyToTables(index, encoded, e, h)
	}
}

// applyLogged changes the tables by the log's entries after one index and through another.
func (r *Replica) applyLogged(done, through uint64) {
	const perRead = 256
	for done < through {
		var entries [][]byte
		for _, encoded := range r.Log.Entries(done, min(done+perRead, through)) {
			entries = append(entries, bytes.Clone(encoded))
		}
		for i, encoded := range entries {
			r.applyToTables(done+1+uint64(i), encoded, new(Entry), new(Header))
		}
		done += perRead
	}
}

func (r *Replica) applyToTables(index uint64, encoded []byte, e *Entry, h *Header) {
	e.decode(encoded)
	switch d := r.disk; e.Op {
	case Write:
		h.read(e.Header)
		r.reindex(e.Key, &e.Was, h)
		keep, rest := r.changeToStore(e, h)
		if h.Finished() {
			d.Retire(r.monitors, e.Key, keep, rest)
		} else {
			d.Splice(r.monitors, e.Key, keep, rest)
		}
		if len(e.Verdicts) > 0 {
			r.storeBatch(e.Batch(index))
			r.LastVerdict = index
		}
	case Expire:
		r.reindex(e.Key, &e.Was, &Header{})
		d.Delete(r.monitors, e.Key)
		r.bury(e)
		r.deletePieces(e.Key, e.Keep)
		fallthrough
	case ShedBatches:
		r.deleteBatches(e.Data)
		if e.Op == ShedBatches {
			r.relink(e.Header)
		}
		r.editCatalog(e.Edits)
	case ShedRows:
		for key := range e.RowsShed() {
			d.Delete(r.monitors, key)
		}
	case Bury:
		r.buryAll(e)
	case Prune:
		r.prune(e)
	case Catalog:
		r.editCatalog(e.Data)
	case Drops:
		r.addDrops(index, e.Data)
	case EndDrops:
		r.endDrops(e.Data)
	case Retract:
		r.retractPasses(new(codec.NewReader(e.Data)).Uint())
	case Resolve:
		r.resolve(e.Data)
	case Barrier:
	}
	r.unsaved = true
}

func (r *Replica) storeBatch(b Batch) {
	d := r.disk
	d.scratch = append(codec.Uint(codec.Bytes(d.scratch[:0], b.Key), b.Previous), b.Verdicts...)
	d.Retire(r.batches, batchKey(&d.batchKey, b.Index), 0, d.scratch)
}

func (r *Replica) changeToStore(e *Entry, h *Header) (keep int, rest []byte) {
	switch {
	case r.Wants < cluster.States:
		return 0, forWitness(e.ending, h)
	case e.Keep == 0:
		return e.change(nil)
	}
	return e.change(r.disk.Get(r.monitors, e.Key))
}

// own copies a string that aliases a message or a table.
func own(s string) string { return strings.Clone(s) }
