package cold

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

// Batch is changes that take effect all at once, and durably. It goes to disk as it grows, so it may have any size.
// Its rows come in the order of space and key. The first error sticks.
type Batch struct {
	*writers
	tables       *Tables
	markers      map[string][]byte
	cleared      []disk.Space
	key, before  []byte
	bulk, oldest bool
	rows         uint64
}

// Begin starts a batch, which Commit or Abort ends. Batches that overlap in time must have no space in common.
func (c *Tables) Begin() *Batch { return c.begin(vfs.WriteCategoryUnspecified, mostBitsPerKey) }

// BeginBulk is Begin for rows that can wait, and will stay as they are for long. Their spaces have no other rows, but for deleted ones and bulk ones with other keys.
// On a full disk it fails with ErrMergePutOff.
func (c *Tables) BeginBulk() *Batch { return c.begin(MergeCategory, leastBitsPerKey) }

// BeginOldest is Begin for rows that are older than all others. It sets no marker, clears nothing and does not count as a batch.
func (c *Tables) BeginOldest() *Batch {
	b := c.begin(vfs.WriteCategoryUnspecified, leastBitsPerKey)
	b.oldest = true
	return b
}

func (c *Tables) begin(category vfs.DiskWriteCategory, bitsPerKey int) *Batch {
	return &Batch{writers: c.newWriters(category, bitsPerKey, packing{brief: category != MergeCategory}), tables: c, bulk: category == MergeCategory, markers: map[string][]byte{}}
}

// Mark sets a marker.
func (b *Batch) Mark(name string, value []byte) { b.markers[name] = value }

// Clear deletes the rows that a space had before the batch.
func (b *Batch) Clear(space disk.Space) { b.cleared = append(b.cleared, space) }

// Put sets a row, or deletes it if the value is empty.
func (b *Batch) Put(space disk.Space, name string, value []byte) {
	b.key, b.before = appendKey(b.before[:0], space, name), b.key
	if bytes.Compare(b.before, b.key) >= 0 {
		b.fail(fmt.Errorf("a row of table %d is out of order", space))
	}
	if len(value) > 0 || b.tables.current.Load().mayHave(b.tables.probe(b.key), 0) {
		b.add(b.key, value)
		b.rows++
	}
}

// Size returns how many bytes it has written.
func (b *Batch) Size() (size uint64) {
	for i := range b.of {
		size += b.of[i].written
	}
	return size
}

// Err returns the error that Commit will, if that is known already.
func (b *Batch) Err() error { return b.err() }

// Commit applies the batch.
func (b *Batch) Commit() error {
	b.tables.writes.Add(b.rows)
	if b.oldest {
		return b.commit(b.addAsOldest)
	}
	return b.commit(func(v *version) {
		v.lastBatch++
		maps.Copy(v.markers, b.markers)
		for _, space := range b.cleared {
			v.cleared[space] = v.lastBatch
		}
		for family := range disk.Families {
			r := run{family: family, batch: v.lastBatch, id: b.tables.newRunID(), bulk: b.bulk}
			if r.add(b.of[family].done...); !b.bulk {
				b.tables.flows[family].Add(r.weight)
			}
			if !b.bulk || len(r.tables) > 0 && !v.join(r, b.tables.busy) {
				v.insert(r, 0)
			}
		}
	})
}

func (b *Batch) addAsOldest(v *version) {
	for family := range disk.Families {
		r := run{family: family, id: b.tables.newRunID()}
		r.add(b.of[family].done...)
		newer, first := v.runsOf(family)
		v.runs = slices.Insert(v.runs, first+len(newer), r)
	}
}

// Abort drops the batch.
func (b *Batch) Abort() error { return b.abandon() }
