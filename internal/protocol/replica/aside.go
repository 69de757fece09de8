package replica

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// Tables that the log does not go on from stay where they are for as long as they may be needed, and the replica goes on in another place.

// asideTables is how many kinds of table are kept aside: the monitors and the verdicts.
const asideTables = batchesTable + 1

// SetAside implements replication.Machine.
func (r *Replica) SetAside() {
	if r.Wants == cluster.Nothing && !r.logHasVerdicts() {
		return
	}
	r.AbandonCopy()
	next, _ := r.disk.emptyPlace(r.shard)
	r.disk.AppendWAL(append(r.beginRecord(recordAside), byte(next), 0))
	r.setAside(next)
}

func (r *Replica) logHasVerdicts() bool {
	for _, encoded := range r.Log.Entries(r.Log.Base(), r.End()) {
		if len(Decode(encoded).Verdicts) > 0 {
			return true
		}
	}
	return false
}

// applyRest puts in the tables what only the log has. An entry can be acknowledged before any member has applied it,
// and tables that are not whole lack what was applied while the member was a spare.
func (r *Replica) applyRest() {
	done := r.Applied()
	if r.Has == cluster.Nothing {
		r.Wants, done = cluster.Keys, r.Log.Base()
	}
	r.applyLogged(done, r.End())
}

// setAside goes on in the next place, or in the same one if that is 0. In a replay the next may still have tables, whose deletion was not logged.
func (r *Replica) setAside(next place) {
	r.applyRest()
	r.Truncated()
	d, p := r.disk, r.disk.placesOf(r.shard)
	if next == 0 {
		d.asideAt(r.shard, p.asides[len(p.asides)-1]).merge(d.asideAt(r.shard, asidePlace{place: r.place}))
	} else {
		d.asideAt(r.shard, asidePlace{place: r.place}).setExtent(Extent{r.End(), r.End() - r.Applied()})
		for kind := asideTables; kind < tableCount; kind++ {
			d.Clear(r.place.space(r.shard, kind))
		}
		p.asides = slices.DeleteFunc(p.asides, func(a asidePlace) bool { return a.place == next })
		p.used, p.asides = next, append(p.asides, asidePlace{r.place, r.Log.Position().Last.Epoch})
		d.setPlaces(r.shard, p)
		r.moveTo(next)
	}
	d.asideChanged = true
	r.Clear()
}

// NewAsides lists the shards that have tables aside, if any may have new ones since the last call.
func (d *Disk) NewAsides() []int {
	if d.placesOf(0); !d.asideChanged {
		return nil
	}
	d.asideChanged = false
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.places)), func(shard int) bool { return len(d.places[shard].asides) == 0 })
}

// ShardsAside counts the shards that have tables aside.
func (d *Disk) ShardsAside() (shards int) {
	d.placesOf(0)
	for _, p := range d.places {
		shards += min(1, len(p.asides))
	}
	return shards
}

// AsideBytes is about how much of the disk all tables that are aside take.
func (d *Disk) AsideBytes() uint64 {
	if d.placesOf(0); d.asideBytes == nil {
		var size uint64
		for shard := range d.places {
			size += d.AsideBytesOf(shard)
		}
		d.asideBytes = &size
	}
	return *d.asideBytes
}

// AsideBytesOf is AsideBytes for one shard.
func (d *Disk) AsideBytesOf(shard int) (size uint64) {
	for _, a := range d.placesOf(shard).asides {
		size += d.SizeOf(a.space(shard, monitorsTable), a.space(shard, batchesTable))
	}
	return size
}

// Aside is one set of tables that a shard has aside.
type Aside struct {
	tables Replica
	// Epoch is that of their last entry. It is 0 if an earlier release set them aside, which did so only after a reset.
	Epoch uint64
}

// Aside returns the oldest.
func (d *Disk) Aside(shard int) *Aside { return d.asideAt(shard, d.placesOf(shard).asides[0]) }

// Asides returns all of a shard's, the oldest first.
func (d *Disk) Asides(shard int) (all []*Aside) {
	for _, a := range d.placesOf(shard).asides {
		all = append(all, d.asideAt(shard, a))
	}
	return all
}

func (d *Disk) asideAt(shard int, at asidePlace) *Aside {
	a := &Aside{Replica{disk: d, shard: shard}, at.epoch}
	a.tables.moveTo(at.place)
	return a
}

// Monitors returns up to so many monitors from a key on, without their states.
func (a *Aside) Monitors(from string, most int) (found Headers, more bool) {
	for key, rec := range a.tables.Monitors(from) {
		if most--; most < 0 {
			return found, true
		}
		found.Push(key, &rec.Header)
	}
	return found, false
}

// State returns a copy of a monitor's state, which is empty at a witness.
func (a *Aside) State(key string) []byte { return bytes.Clone(a.tables.Committed(key).State) }

// HasParts is that of a Header, but counts the pieces with digests too, which only a repeated event needs.
func (a *Aside) HasParts(key string, h *Header) bool {
	return h.HasParts() || a.tables.Committed(new(PiecesOf(key)).Key(0)).Version != 0
}

// Parts returns copies of a monitor's pieces and rows, and their size. It fails if one is lost, or they are more or larger than this.
func (a *Aside) Parts(key string, most, mostBytes int) (parts []peerproto.StrayPart, size int, ok bool) {
	prefix := new(PiecesOf(key)).Prefix()
	for part, rec := range a.tables.Records(prefix) {
		if !strings.HasPrefix(part, prefix) {
			break
		}
		if size += len(part) + len(rec.State); len(rec.State) == 0 || size > mostBytes || len(parts) == most {
			return nil, 0, false
		}
		parts = append(parts, peerproto.StrayPart{Key: own(part[len(prefix):]), Header: rec.Append(nil), Data: bytes.Clone(rec.State)})
	}
	return parts, size, true
}

// Batch is that of Replica.
func (a *Aside) Batch(index uint64) Batch { return a.tables.Batch(index) }

// CatalogRecord is that of Replica.
func (a *Aside) CatalogRecord(key string) []byte {
	return a.tables.disk.Get(a.tables.batches, catalogPrefix+key)
}

// Extent says that the batches through End are at their indexes in the log, of which so many last entries were not known to be decided.
// It is zero if an earlier release set the tables aside.
type Extent struct{ End, Undecided uint64 }

const extentKey = "A" // in the catalog

// Extent returns that of the tables.
func (a *Aside) Extent() Extent {
	in := codec.NewReader(a.CatalogRecord(extentKey))
	in.Uint() // unused
	e := Extent{End: in.Uint()}
	if in.Len() > 0 {
		e.Undecided = in.Uint()
	}
	return e
}

func (a *Aside) setExtent(e Extent) {
	a.tables.editCatalog(Edits{}.Set(extentKey, codec.Uint(codec.Uint([]byte{0}, e.End), e.Undecided)))
}

// merge copies the monitors and verdicts of newer tables into these. It holds the node up, and is for when no place is free.
func (a *Aside) merge(newer *Aside) {
	const perScan = 1024
	r, d := &a.tables, a.tables.disk
	var last uint64
	d.Scan(r.batches, "", func(key string, _ []byte) bool {
		last = binary.BigEndian.Uint64(codec.Unview(key))
		return true
	})
	e := a.Extent()
	a.setExtent(Extent{min(e.End, last), e.Undecided - min(e.Undecided, e.End-min(e.End, last))})
	for from, more := "", true; more; {
		var monitors Headers
		for monitors, more = newer.Monitors(from, perScan); !monitors.Empty(); {
			key, rec := monitors.Pop()
			from = key + "\x00"
			var chain [][]byte
			for index := rec.LastVerdict; index != 0; {
				b := newer.Batch(index)
				chain, index = append(chain, bytes.Clone(b.Verdicts)), b.Previous
			}
			old := r.Committed(key).Header
			if old.Version != rec.Version {
				rec.Version ^= old.Version // one that no leader has, if there are two
				rec.Triggers = 0
			}
			rec.Flags |= old.Flags & peerproto.Marked
			rec.Touched, rec.Deadline, rec.LastVerdict = max(rec.Touched, old.Touched), max(rec.Deadline, old.Deadline), old.LastVerdict
			for _, verdicts := range slices.Backward(chain) {
				last++
				d.Put(r.batches, batchKey(&d.batchKey, last), append(codec.Uint(codec.Bytes(nil, key), rec.LastVerdict), verdicts...))
				rec.LastVerdict = last
			}
			d.Put(r.monitors, key, appendValue(nil, nil, rec.Append(nil)))
		}
	}
}

// Erase deletes a monitor with its batches, pieces and rows, as far as the budget goes, and reports whether it is gone. A crash may bring it back.
func (a *Aside) Erase(key string, budget *int) (gone bool) {
	r, d := &a.tables, a.tables.disk
	header, keys := r.Committed(key).Header, PiecesOf(key)
	var parts []string
	if a.HasParts(key, &header) {
		d.Scan(r.monitors, keys.Prefix(), func(part string, _ []byte) bool {
			if !strings.HasPrefix(part, keys.Prefix()) {
				return false
			}
			parts = append(parts, own(part))
			return len(parts) < *budget
		})
	}
	for _, part := range parts {
		d.Delete(r.monitors, part)
	}
	for *budget -= len(parts); header.LastVerdict != 0 && *budget > 0; *budget-- {
		index := header.LastVerdict
		header.LastVerdict = r.Batch(index).Previous
		d.Delete(r.batches, batchKey(&d.batchKey, index))
	}
	if d.asideBytes = nil; *budget <= 0 {
		d.Put(r.monitors, key, appendValue(nil, nil, header.Append(nil)))
		return false
	}
	d.Delete(r.monitors, key)
	return true
}

// Empty is for tables that have no monitor left. It clears their catalog, and they keep their place.
func (a *Aside) Empty() {
	if r := &a.tables; a.Extent() != (Extent{}) {
		r.disk.Clear(r.monitors)
		r.disk.Clear(r.batches)
		r.disk.asideBytes = nil
	}
}

// Delete deletes the tables, which are the oldest. That is not logged, so a crash may bring them back.
func (a *Aside) Delete() {
	r, d := &a.tables, a.tables.disk
	d.vacate(r.shard, r.place, asideTables)
	p := d.placesOf(r.shard)
	p.asides = p.asides[1:]
	d.setPlaces(r.shard, p)
	d.asideChanged = true
}
