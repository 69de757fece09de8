package replica

import (
	"maps"
	"slices"
	"strconv"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
)

// A shard has two places on a disk for its monitors and verdicts, and its replica uses one of them. Tables that a reset has
// given up stay where they are until the shard has taken what it lacks of them, and the replica goes on in the other place.

// places says how a shard's two places are used. Its bits are stored.
type places byte

const (
	usesSecond places = 1 << iota
	hasAside
)

func (d *Disk) placesOf(shard int) places {
	if d.places == nil {
		d.places, d.asideChanged = map[int]places{}, true
		d.Scan(placesSpace, "", func(key string, value []byte) bool {
			if shard, err := strconv.Atoi(key); err == nil {
				d.places[shard] = places(value[0])
			}
			return true
		})
	}
	return d.places[shard]
}

func (d *Disk) setPlaces(shard int, p places) {
	d.places[shard] = p
	d.Put(placesSpace, strconv.Itoa(shard), []byte{byte(p)})
}

// monitors returns the table of monitors that is in use. That of the verdicts follows it.
func (p places) monitors(shard int) disk.Space {
	if p&usesSecond != 0 {
		return secondShardSpace + 2*disk.Space(shard)
	}
	return firstShardSpace + 2*disk.Space(shard)
}

func (r *Replica) findTables() {
	r.monitors = r.disk.placesOf(r.shard).monitors(r.shard)
	r.batches = r.monitors + 1
}

// SetAside implements replication.Machine. Tables that are aside already have not been handed over, and stay so.
func (r *Replica) SetAside() {
	if r.Wants != cluster.Nothing && r.disk.placesOf(r.shard)&hasAside == 0 {
		r.disk.AppendWAL(r.beginRecord(recordAside))
		r.setAside()
	}
}

// setAside first applies the rest of the log, since an entry can be acknowledged before any member has applied it.
func (r *Replica) setAside() {
	for i, encoded := range r.Log.Unapplied() {
		r.ApplyEntry(r.Applied()+uint64(i)+1, encoded, new(Entry), new(Header))
	}
	r.Truncated()
	r.disk.setPlaces(r.shard, r.disk.placesOf(r.shard)^usesSecond|hasAside)
	r.disk.asideChanged = true
	r.findTables()
	r.Clear()
}

// NewAsides lists the shards that have tables aside, if that list may have grown since the last call.
func (d *Disk) NewAsides() []int {
	if d.placesOf(0); !d.asideChanged {
		return nil
	}
	d.asideChanged = false
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.places)), func(shard int) bool { return d.places[shard]&hasAside == 0 })
}

// Aside is the tables that a shard has aside.
type Aside struct{ tables Replica }

// Aside returns them.
func (d *Disk) Aside(shard int) *Aside {
	monitors := (d.placesOf(shard) ^ usesSecond).monitors(shard)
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

// Delete deletes the tables. That is not logged, so a crash may bring them back.
func (a *Aside) Delete() {
	r := &a.tables
	r.disk.Clear(r.monitors)
	r.disk.Clear(r.batches)
	r.disk.setPlaces(r.shard, r.disk.placesOf(r.shard)&^hasAside)
}
