package replica

import (
	"slices"
	"strconv"

	"rove.example/rove/internal/base/codec"
)

// place is room on a disk for one set of a shard's tables. The replica uses one, and others may hold older
// copies, or a newer one that is arriving. The rest are empty. So tables change their part with no row moved.
type place byte

const (
	// ringPlaces is how many places the first three releases had, and used in turn. A shard begins in place 0, and never returns to these.
	ringPlaces = 6
	placeCount = 255
)

// places says what a shard's places hold.
type places struct {
	used   place
	asides []asidePlace // the oldest first
	// settledAt has, for a place that was emptied, the number of checkpoints after which no crash can undo or repeat that.
	settledAt map[place]uint64
}

type asidePlace struct {
	place
	epoch uint64 // of the last entry in its tables; earlier releases stored none
}

func readPlaces(value []byte) places {
	if value[0] < ringPlaces {
		p := places{used: place(value[0])}
		for back := place(value[1]); back > 0; back-- {
			p.asides = append(p.asides, asidePlace{place: (p.used + ringPlaces - back) % ringPlaces})
		}
		return p
	}
	in := codec.NewReader(value[2:])
	return places{used: place(value[1]), asides: codec.ReadList(&in, func(in *codec.Reader) asidePlace { return asidePlace{place(in.Byte()), in.Uint()} })}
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
	if len(p.asides)+len(d.places[shard].asides) > 0 {
		d.asideBytes = nil
	}
	d.places[shard] = p
	d.Put(placesSpace, strconv.Itoa(shard), codec.AppendList([]byte{ringPlaces, byte(p.used)}, p.asides, func(b []byte, a asidePlace) []byte {
		return codec.Uint(append(b, byte(a.place)), a.epoch)
	}))
}

// emptyPlace returns a place that holds nothing, or 0 if there is none. It prefers one that is settled: a crash would leave it empty too.
func (d *Disk) emptyPlace(shard int) (empty place, settled bool) {
	p := d.placesOf(shard)
	for next := place(ringPlaces); next < placeCount && !settled; next++ {
		if next != p.used && !slices.ContainsFunc(p.asides, func(a asidePlace) bool { return a.place == next }) {
			empty, settled = next, d.Checkpoints() >= p.settledAt[next]
		}
	}
	return empty, settled
}

// vacate deletes a place's first so many tables.
func (d *Disk) vacate(shard int, at place, tables table) {
	for kind := range tables {
		d.Clear(at.space(shard, kind))
	}
	p := d.placesOf(shard)
	if p.settledAt == nil {
		p.settledAt = map[place]uint64{}
	}
	p.settledAt[at] = d.Checkpoints() + 2 // one may have begun already
	d.places[shard] = p
}

// moveTo has the replica use the tables of a place.
func (r *Replica) moveTo(at place) {
	r.place, r.monitors, r.batches, r.index.table = at, at.space(r.shard, monitorsTable), at.space(r.shard, batchesTable), at.space(r.shard, indexTable)
}
