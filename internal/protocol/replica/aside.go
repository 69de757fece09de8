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

// A shard has a ring of places on a disk for its monitors and verdicts, and its replica uses one of them. Tables that the log
// does not go on from stay where they are for as long as they may be needed, and the replica goes on in the next place.

// placeCount is as many as the numbers of tables have room for.
const placeCount = 6

// places says which of a shard's places is in use, and how many of those before it have tables aside.
type places struct {
	used, aside byte
	epochs      [placeCount]uint64 // of the last entry in each place's tables; earlier releases stored none
}

func readPlaces(value []byte) places {
	p, in := places{used: value[0], aside: value[1]}, codec.NewReader(value[2:])
	for i := 0; i < placeCount && in.Len() > 0; i++ {
		p.epochs[i] = in.Uint()
	}
	return p
}

func (d *Disk) placesOf(shard int) places {
	if d.places == nil {
		d.places, d.asideChanged = map[int]places{}, true
		d.Scan(placesSpace, "", func(key string, value []byte) bool {
			if shard, err := strconv.Atoi(key); err == nil {
				d.places[shard] = readPlaces(value)
			}
			return true
		})
	}
	return d.places[shard]
}

func (d *Disk) setPlaces(shard int, p places) {
	d.places[shard] = p
	value := []byte{p.used, p.aside}
	for _, epoch := range p.epochs {
		value = codec.Uint(value, epoch)
	}
	d.Put(placesSpace, strconv.Itoa(shard), value)
}

// monitors returns the table of monitors that is in use. That of the verdicts follows it.
func (p places) monitors(shard int) disk.Space { return p.earlier(shard, 0) }

// before returns the place that is so many before the one in use.
func (p places) before(back byte) byte { return (p.used + placeCount - back) % placeCount }

// earlier returns its table of monitors.
func (p places) earlier(shard int, back byte) disk.Space {
	place := disk.Space(p.before(back))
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
	if r.Wants == cluster.Nothing && !r.logHasVerdicts() {
		return
	}
	kind := r.disk.placesOf(r.shard).nextRecord()
	r.disk.AppendWAL(r.beginRecord(kind))
	r.setAside(kind)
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
	const perRead = 256
	done := r.Applied()
	if r.Has == cluster.Nothing {
		r.Wants, done = cluster.Keys, r.Log.Base()
	}
	for done < r.End() {
		var entries [][]byte
		for _, encoded := range r.Log.Entries(done, min(done+perRead, r.End())) {
			entries = append(entries, bytes.Clone(encoded))
		}
		for _, encoded := range entries {
			done++
			r.ApplyEntry(done, encoded, new(Entry), new(Header))
		}
	}
}

// setAside may find no place free in a replay where the first run did. The oldest tables, whose place it then takes, had been deleted.
func (r *Replica) setAside(kind byte) {
	r.applyRest()
	r.Truncated()
	d, p := r.disk, r.disk.placesOf(r.shard)
	if kind == recordMergeAside {
		d.asideAt(r.shard, 1).merge(d.asideAt(r.shard, 0))
	} else {
		p.epochs[p.used] = r.Log.Position().Last.Epoch
		p.used, p.aside = (p.used+1)%placeCount, min(p.aside+1, placeCount-1)
		d.setPlaces(r.shard, p)
	}
	d.asideChanged = true
	r.findTables()
	r.Clear()
}

// NewAsides lists the shards that have tables aside, if any may have new ones since the last call.
func (d *Disk) NewAsides() []int {
	if d.placesOf(0); !d.asideChanged {
		return nil
	}
	d.asideChanged = false
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.places)), func(shard int) bool { return d.places[shard].aside == 0 })
}

// Aside is one set of tables that a shard has aside.
type Aside struct {
	tables Replica
	// Epoch is that of their last entry. It is 0 if an earlier release set them aside, which did so only after a reset.
	Epoch uint64
}

// Aside returns the oldest.
func (d *Disk) Aside(shard int) *Aside { return d.asideAt(shard, d.placesOf(shard).aside) }

// Asides returns all of a shard's, the oldest first.
func (d *Disk) Asides(shard int) (all []*Aside) {
	for back := d.placesOf(shard).aside; back > 0; back-- {
		all = append(all, d.asideAt(shard, back))
	}
	return all
}

func (d *Disk) asideAt(shard int, back byte) *Aside {
	p := d.placesOf(shard)
	monitors := p.earlier(shard, back)
	return &Aside{Replica{disk: d, shard: shard, monitors: monitors, batches: monitors + 1}, p.epochs[p.before(back)]}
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
	p.aside--
	d.setPlaces(r.shard, p)
	d.asideChanged = true
}
