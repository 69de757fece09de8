package replica

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
)

// maxExpected bounds the entries of one replica whose rows are prefetched, or read from the disk, together.
const maxExpected = 256

// ExpectRead notes, for Disk.Prefetch, that a monitor is about to be read.
func (r *Replica) ExpectRead(key string) {
	r.disk.keys = append(r.disk.keys, disk.Key{Space: r.monitors, Name: key})
}

// ExpectApply notes, for Disk.Prefetch, that the committed entries are about to be applied.
func (r *Replica) ExpectApply() {
	if r.Wants == cluster.Nothing || r.dormant {
		return
	}
	r.index.prefetch()
	for index, last := r.Applied()+1, r.lastExpected(); index <= last; index++ {
		r.ExpectRead(keyOf(r.Log.Entry(index)))
	}
}

func (r *Replica) lastExpected() uint64 { return min(r.Log.Committed(), r.Applied()+maxExpected) }

// Prefetch brings what was noted into the processor's cache, so that the misses overlap.
func (d *Disk) Prefetch() {
	if len(d.keys) > 0 {
		d.Disk.Prefetch(d.keys)
	}
	d.keys = d.keys[:0]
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
		in := codec.NewReader(r.Log.Entry(index))
		op, key, keep := Op(in.Uint()), in.View(), in.Uint()
		reads := op == Write && keep > 0 || r.Has < cluster.Keys && changesMonitor(op, key)
		if waits = reads && r.Fetch(key) != 0 || waits; !waits {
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
