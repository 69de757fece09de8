package migrate

import (
	"bytes"
	"strings"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/storage/store"
)

// steps has one for each format that can't read all of the one before, in order. The last is at most cluster.OldestFormat.
// Formats 3 and 5 only added to theirs. A step needs no care for crashes, since it works on a store that is not in force.
var steps = []struct {
	to      int
	rewrite func(*Disk) error
}{
	{2, tagControlFields},
	{2, separateLogs},
	{4, dropIndexesByName},
}

// Disk is what a step rewrites: the tables as of the last checkpoint, and the records since.
type Disk struct {
	WAL   [][]byte
	store *store.Store
}

// Get returns a copy of a value, or nil.
func (d *Disk) Get(space disk.Space, key string) []byte { return bytes.Clone(d.store.Get(space, key)) }

// Put sets a row, or deletes it if the value is empty.
func (d *Disk) Put(space disk.Space, key string, value []byte) {
	if d.store.Put(space, key, value); d.store.WantsCheckpoint() {
		d.save()
	}
}

// Clear deletes a table.
func (d *Disk) Clear(space disk.Space) { d.store.Clear(space) }

// Rows yields copies of a table's, in order. The loop may change those that it has had.
func (d *Disk) Rows(space disk.Space) func(yield func(key string, value []byte) bool) {
	const perScan = 1024
	return func(yield func(string, []byte) bool) {
		for from := ""; ; {
			keys, values := []string{}, [][]byte{}
			d.store.Scan(space, from, func(key string, value []byte) bool {
				keys, values = append(keys, strings.Clone(key)), append(values, bytes.Clone(value))
				return len(keys) < perScan
			})
			for i, key := range keys {
				if from = key + "\x00"; !yield(key, values[i]) {
					return
				}
			}
			if len(keys) < perScan {
				return
			}
		}
	}
}

// save makes a checkpoint. A failure shows when the store is closed.
func (d *Disk) save() {
	d.store.Checkpoint()
	d.store.Flush()
	d.store.AwaitCheckpoint()
}
