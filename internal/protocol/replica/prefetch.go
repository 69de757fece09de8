package replica

import (
	"encoding/binary"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
)

// maxExpected bounds the entries of one replica that are prefetched together.
const maxExpected = 8

// expected is the keys that are about to be used. It is only a hint.
type expected struct {
	keys  []disk.Key
	names []byte // of the batches among keys
}

// ExpectRead notes, for Prefetch, that a monitor is about to be read.
func (d *Disk) ExpectRead(shard int, key string) {
	d.keys = append(d.keys, disk.Key{Space: monitorsOf(shard), Name: key})
}

// ExpectApply notes, for Disk.Prefetch, that the committed entries are about to be applied.
func (r *Replica) ExpectApply() {
	if r.Wants == cluster.Nothing {
		return
	}
	d, applied := r.disk, r.Applied()
	for i, encoded := range r.Log.Unapplied()[:min(r.Log.Committed()-applied, maxExpected)] {
		var e Entry
		e.decode(encoded)
		d.ExpectRead(r.shard, e.Key)
		if len(e.Verdicts) > 0 {
			d.names = binary.BigEndian.AppendUint64(d.names, applied+uint64(i)+1)
			d.keys = append(d.keys, disk.Key{Space: r.batches, Name: codec.View(d.names[len(d.names)-8:])})
		}
	}
}

// Prefetch brings what was noted into the processor's cache, so that the misses overlap.
func (d *Disk) Prefetch() {
	if len(d.keys) > 0 {
		d.Warm(d.keys)
	}
	d.keys, d.names = d.keys[:0], d.names[:0]
}

// Appended implements replication.Machine. A holder begins to read the state that an entry builds on, if that is not in memory.
func (r *Replica) Appended(encoded []byte) {
	if r.Wants != cluster.States || len(encoded) == 0 || Op(encoded[0]) != Write {
		return
	}
	in := codec.NewReader(encoded[1:])
	if key := in.View(); in.Uint() > 0 {
		r.Fetch(key)
	}
}

// PrefetchTail is a hint that a monitor is about to be read through the tail.
func (r *Replica) PrefetchTail() {
	prefetch.Slice(r.tail.entries)
	prefetch.Next(r.tail.entries)
}
