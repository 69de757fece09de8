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

// maxFetched bounds those whose states are read together.
const maxFetched = 256

// expected is the keys that are about to be used. It is only a hint.
type expected struct {
	keys  []disk.Key
	names []byte // of the batches among keys
}

// ExpectRead notes, for Disk.Prefetch, that a monitor is about to be read.
func (r *Replica) ExpectRead(key string) {
	r.disk.keys = append(r.disk.keys, disk.Key{Space: r.monitors, Name: key})
}

// ExpectApply notes, for Disk.Prefetch, that the committed entries are about to be applied.
func (r *Replica) ExpectApply() {
	if r.Wants == cluster.Nothing {
		return
	}
	d, applied := r.disk, r.Applied()
	for index, encoded := range r.Log.Entries(applied, min(r.Log.Committed(), applied+maxExpected)) {
		var e Entry
		e.decode(encoded)
		r.ExpectRead(e.Key)
		if len(e.Verdicts) > 0 {
			d.names = binary.BigEndian.AppendUint64(d.names, index)
			d.keys = append(d.keys, disk.Key{Space: r.batches, Name: codec.View(d.names[len(d.names)-8:])})
		}
	}
}

// Prefetch brings what was noted into the processor's cache, so that the misses overlap.
func (d *Disk) Prefetch() {
	if len(d.keys) > 0 {
		d.Disk.Prefetch(d.keys)
	}
	d.keys, d.names = d.keys[:0], d.names[:0]
}

// Ready implements replication.Machine. It begins to read the states that the next entries build on.
func (r *Replica) Ready() bool {
	applied := r.Applied()
	if applied < r.readyThrough || r.Wants < cluster.States && r.Has == r.Wants {
		return true
	}
	r.readyThrough = applied
	waits := false
	for _, encoded := range r.Log.Entries(applied, min(r.Log.Committed(), applied+maxFetched)) {
		e := Decode(encoded)
		reads := e.Op == Write && e.Keep > 0 || r.Has < cluster.Keys && e.changesMonitor()
		if waits = reads && r.Fetch(e.Key) != 0 || waits; !waits {
			r.readyThrough++
		}
	}
	return applied < r.readyThrough
}

// PrefetchTail is a hint that a monitor is about to be read through the tail.
func (r *Replica) PrefetchTail() {
	prefetch.Slice(r.tail.entries)
	prefetch.Next(r.tail.entries)
}
