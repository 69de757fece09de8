package replica

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// A shard has a ring of places on a disk for its monitors and verdicts, and its replica uses one of them. Tables that a reset has
// given up stay where they are until the shard has taken what it lacks of them, and the replica goes on in the next place.

// placeCount is as many as the numbers of tables have room for.
const placeCount = 6

// places says which of a shard's places is in use, and how many of those before it have tables aside.
type places struct{ used, aside byte }

func (d *Disk) placesOf(shard int) places {
	if d.places == nil {
		d.places, d.asideChanged = map[int]places{}, true
		d.Scan(placesSpace, "", func(key string, value []byte) bool {
			if shard, err := strconv.Atoi(key); err == nil {
				d.places[shard] = places{value[0], value[1]}
			}
			return true
		})
	}
	return d.places[shard]
}

func (d *Disk) setPlaces(shard int, p places) {
	d.places[shard] = p
	d.Put(placesSpace, strconv.Itoa(shard), []byte{p.used, p.aside})
}

// monitors returns the table of monitors that is in use. That of the verdicts follows it.
func (p places) monitors(shard int) disk.Space { return p.earlier(shard, 0) }

// earlier returns the table of monitors that is so many places before that.
func (p places) earlier(shard int, back byte) disk.Space {
	place := disk.Space(p.used+placeCount-back) % placeCount
	if place == 0 {
		return firstShardSpace + 2*disk.Space(shard)
	}
	return secondShardSpace + 2*((place-1)*cluster.MaxShards+disk.Space(shard))
}

// nextRecord is the kind of record that sets the tables in use aside.
func (p places) nextRecord() byte {
	if p.aside == placeCount-1 {
		return recordMergeAside
	}
	return recordAside
}

func (r *Replica) findTables() {
	r.monitors = r.disk.placesOf(r.shard).monitors(r.shard)
	r.batches = r.monitors + 1
}

// SetAside implements replication.Machine.
func (r *Replica) SetAside() {
	if r.Wants == cluster.Nothing {
		return
	}
	kind := r.disk.placesOf(r.shard).nextRecord()
	r.disk.AppendWAL(r.beginRecord(kind))
	r.setAside(kind)
}

// setAside first applies the rest of the log, since an entry can be acknowledged before any member has applied it.
// A replay may find no place free where the first run did. The oldest tables, whose place it then takes, had been deleted.
func (r *Replica) setAside(kind byte) {
	for i, encoded := range r.Log.Unapplied() {
		r.ApplyEntry(r.Applied()+uint64(i)+1, encoded, new(Entry), new(Header))
	}
	r.Truncated()
	d, p := r.disk, r.disk.placesOf(r.shard)
	if kind == recordMergeAside {
		d.asideAt(r.shard, 1).merge(d.asideAt(r.shard, 0))
	} else {
		d.setPlaces(r.shard, places{(p.used + 1) % placeCount, min(p.aside+1, placeCount-1)})
	}
	d.asideChanged = true
	r.findTables()
	r.Clear()
}

// NewAsides lists the shards that have tables aside, if any may have new ones to offer since the last call.
func (d *Disk) NewAsides() []int {
	if d.placesOf(0); !d.asideChanged {
		return nil
	}
	d.asideChanged = false
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.places)), func(shard int) bool { return d.places[shard].aside == 0 })
}

// Aside is one set of tables that a shard has aside.
type Aside struct{ tables Replica }

// Aside returns the oldest.
func (d *Disk) Aside(shard int) *Aside { return d.asideAt(shard, d.placesOf(shard).aside) }

func (d *Disk) asideAt(shard int, back byte) *Aside {
	monitors := d.placesOf(shard).earlier(shard, back)
	return &Aside{Replica{disk: d, shard: shard, monitors: monitors, batches: monitors + 1}}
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

// Batch is that of Replica.
func (a *Aside) Batch(index uint64) Batch { return a.tables.Batch(index) }

// merge copies the monitors and verdicts of newer tables into these. It holds the node up, and is for when no place is free.
func (a *Aside) merge(newer *Aside) {
	const perScan = 1024
	r, d := &a.tables, a.tables.disk
	var last uint64
	d.Scan(r.batches, "", func(key string, _ []byte) bool {
		last = binary.BigEndian.Uint64(codec.Unview(key))
		return true
	})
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

// Delete deletes the tables, which are the oldest. That is not logged, so a crash may bring them back.
func (a *Aside) Delete() {
	r, d := &a.tables, a.tables.disk
	d.Clear(r.monitors)
	d.Clear(r.batches)
	p := d.placesOf(r.shard)
	d.setPlaces(r.shard, places{p.used, p.aside - 1})
	d.asideChanged = true
}
