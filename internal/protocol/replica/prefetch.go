package replica

import (
	"encoding/binary"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
)

// maxExpected bounds the entries of one replica whose rows are prefetched, or read from the disk, together.
const maxExpected = 256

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
	if r.Wants == cluster.Nothing || r.dormant {
		return
	}
	d := r.disk
	r.index.prefetch()
	for index, last := r.Applied()+1, r.lastExpected(); index <= last; index++ {
		o := outlineOf(r.Log.Entry(index))
		r.ExpectRead(o.key)
		if o.hasVerdicts {
			d.names = binary.BigEndian.AppendUint64(d.names, index)
			d.keys = append(d.keys, disk.Key{Space: r.batches, Name: codec.View(d.names[len(d.names)-8:])})
		}
	}
}

func (r *Replica) lastExpected() uint64 { return min(r.Log.Committed(), r.Applied()+maxExpected) }

// outline is as much of an entry as says which rows it needs.
type outline struct {
	op          Op
	key         string
	builds      bool // on the state before
	hasVerdicts bool
}

func outlineOf(encoded []byte) outline {
	r := codec.NewReader(encoded)
	op, key, keep := Op(r.Uint()), r.View(), r.Uint()
	r.Bytes()
	return outline{op, key, op == Write && keep > 0, r.Uint() > 0}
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
	if applied < r.readyThrough || r.dormant || r.Wants < cluster.States && r.Has == r.Wants {
		return true
	}
	r.readyThrough = applied
	waits := false
	for index, last := applied+1, r.lastExpected(); index <= last; index++ {
		o := outlineOf(r.Log.Entry(index))
		reads := o.builds || r.Has < cluster.Keys && changesMonitor(o.op, o.key)
		if waits = reads && r.Fetch(o.key) != 0 || waits; !waits {
			r.readyThrough++
		}
	}
	return applied < r.readyThrough
}

// PrefetchTail is a hint that a monitor is about to be read through the tail.
func (r *Replica) PrefetchTail() {
	prefetch.Slice(r.tail.tags)
	prefetch.Next(r.tail.entries)
}
