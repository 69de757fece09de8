package replica

import (
	"encoding/binary"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
)

// maxExpected bounds the entries of one replica that are warmed together.
const maxExpected = 8

// expected is the work that is about to be done. It is only a hint.
type expected struct {
	keys    []disk.Key
	names   []byte // of the batches among keys
	commits []expectedCommit
	entries []expectedEntry
}

type expectedCommit struct {
	replica *Replica
	through uint64
}

type expectedEntry struct {
	replica *Replica
	index   uint64
	*logged
}

// ExpectRead notes, for Disk.WarmExpected, that a monitor is about to be read.
func (d *Disk) ExpectRead(shard int, key string) {
	d.keys = append(d.keys, disk.Key{Space: monitorsOf(shard), Name: key})
}

// ExpectEntries notes, for Disk.WarmExpected, that encoded entries are about to join a tail.
func (d *Disk) ExpectEntries(shard int, entries []byte) {
	d.keys = append(d.keys, disk.Key{Space: monitorsOf(shard), Name: keyOf(entries), FetchOnly: true})
}

// ExpectCommit notes, for Disk.WarmExpected, that the tail is about to be applied through an index.
func (d *Disk) ExpectCommit(r *Replica, through uint64) {
	d.commits = append(d.commits, expectedCommit{r, through})
}

// PrefetchTail fetches the tail's first places, and its next one.
func (r *Replica) PrefetchTail() {
	prefetch.Slice(r.tail)
	prefetch.Next(r.tail)
}

// WarmExpected brings what was noted into the processor's cache. Each loop follows one pointer for all items.
func (d *Disk) WarmExpected() {
	for _, c := range d.commits {
		c.replica.PrefetchTail()
	}
	for _, c := range d.commits {
		r := c.replica
		for i := 0; i < min(len(r.tail), maxExpected) && r.Applied+uint64(i) < c.through; i++ {
			d.entries = append(d.entries, expectedEntry{r, r.Applied + uint64(i) + 1, &r.tail[i]})
		}
	}
	for _, e := range d.entries {
		prefetch.Slice(e.encoded)
	}
	for _, e := range d.entries {
		if d.ExpectRead(e.replica.shard, keyOf(e.encoded)); e.hasVerdicts {
			d.names = binary.BigEndian.AppendUint64(d.names, e.index)
			d.keys = append(d.keys, disk.Key{Space: e.replica.batches, Name: codec.View(d.names[len(d.names)-8:])})
		}
	}
	if len(d.keys) > 0 {
		d.Warm(d.keys)
	}
	d.keys, d.names, d.commits, d.entries = d.keys[:0], d.names[:0], d.commits[:0], d.entries[:0]
}
