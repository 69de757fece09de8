package replica

import (
	"encoding/binary"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
)

// maxExpected bounds the entries of one replica that are prefetched together.
const maxExpected = 32

// expected is the keys that are about to be used. It is only a hint.
type expected struct {
	keys  []disk.Key
	names []byte // of the batches among keys
	bases []base
}

// base is a state that an entry builds on.
type base struct {
	replica *Replica
	key     string
}

// ExpectRead notes, for Prefetch, that a monitor is about to be read.
func (d *Disk) ExpectRead(shard int, key string) {
	d.keys = append(d.keys, disk.Key{Space: d.placesOf(shard).used.space(shard, monitorsTable), Name: key})
}

// ExpectApply notes, for Disk.Prefetch, that the committed entries are about to be applied.
func (r *Replica) ExpectApply() {
	if r.Wants == cluster.Nothing {
		return
	}
	d, applied, follows := r.disk, r.Applied(), r.Log.Follows()
	for i, encoded := range r.Log.Unapplied()[:min(r.Log.Committed()-applied, maxExpected)] {
		var e Entry
		e.decode(encoded)
		d.ExpectRead(r.shard, e.Key)
		if follows && e.Keep > 0 && r.Wants == cluster.States {
			d.bases = append(d.bases, base{r, e.Key})
		}
		if len(e.Verdicts) > 0 {
			d.names = binary.BigEndian.AppendUint64(d.names, applied+uint64(i)+1)
			d.keys = append(d.keys, disk.Key{Space: r.batches, Name: codec.View(d.names[len(d.names)-8:])})
		}
	}
}

// Prefetch brings what was noted into the processor's cache, so that the misses overlap.
// It begins to read the states that followers need and that are not in memory.
func (d *Disk) Prefetch() {
	if len(d.keys) > 0 {
		d.Disk.Prefetch(d.keys)
	}
	for _, b := range d.bases {
		b.replica.reading = b.replica.Fetch(b.key) != 0 || b.replica.reading
	}
	d.keys, d.names, d.bases = d.keys[:0], d.names[:0], d.bases[:0]
}

// Ready implements replication.Machine. It is false once after Prefetch has begun to read a state that an entry builds on.
func (r *Replica) Ready() bool {
	reading := r.reading
	r.reading = false
	return !reading
}

// PrefetchTail is a hint that a monitor is about to be read through the tail.
func (r *Replica) PrefetchTail() {
	prefetch.Slice(r.tail.entries)
	prefetch.Next(r.tail.entries)
}
