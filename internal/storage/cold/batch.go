package cold

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/sys/blockio"
)

const batchPrefix = "batch-"

// Batch is changes that take effect all at once, and durably. It goes to disk as it grows, so it may have any size.
// Calls of Mark and Clear come first, each in order, and then the rows, in the order of space and key. The first error sticks.
type Batch struct {
	tables  *Tables
	path    string
	w       *sstable.Writer
	markers [][2][]byte
	key     []byte
	changes keyChanges
	err     error
}

// Begin starts a batch, which Commit or Abort ends. Batches that overlap in time must have no space in common.
func (c *Tables) Begin() *Batch {
	b := &Batch{tables: c, path: c.options.FS.PathJoin(c.options.Dir, fmt.Sprint(batchPrefix, c.batches.Add(1)))}
	f, err := c.options.FS.Create(b.path, vfs.WriteCategoryUnspecified)
	if b.err = err; err == nil {
		f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: blockio.TrickleBytes})
		b.w = sstable.NewWriter(objstorageprovider.NewFileWritable(f), c.opts.MakeWriterOptions(0, c.db.TableFormat()))
	}
	return b
}

// Mark sets a marker.
func (b *Batch) Mark(name string, value []byte) {
	b.markers = append(b.markers, [2][]byte{appendKey(nil, markerSpace, name), value})
}

// Clear deletes the rows that a space had before the batch.
func (b *Batch) Clear(space disk.Space) {
	if b.err == nil {
		b.err = b.w.DeleteRange(appendKey(nil, int(space), ""), appendKey(nil, int(space)+1, ""))
	}
}

// Put sets a row, or deletes it if the value is empty.
func (b *Batch) Put(space disk.Space, key string, value []byte) {
	if space > markerSpace {
		b.writeMarkers()
	}
	change := &b.changes[b.tables.filtering(space)]
	switch b.key = appendKey(b.key[:0], int(space), key); {
	case b.err != nil:
	case len(value) > 0:
		change.added = append(change.added, hashKey(space, key))
		b.err = b.w.Set(b.key, value)
	case b.tables.MayHave(space, key):
		change.deleted++
		b.err = b.w.Delete(b.key)
	}
}

func (b *Batch) writeMarkers() {
	for ; len(b.markers) > 0 && b.err == nil; b.markers = b.markers[1:] {
		b.err = b.w.Set(b.markers[0][0], b.markers[0][1])
	}
}

// Commit applies the batch.
func (b *Batch) Commit() error {
	c := b.tables
	b.writeMarkers()
	if err := b.close(); err != nil {
		return err
	}
	if err := c.health.guard(func() error { return c.db.Ingest(context.Background(), []string{b.path}) }); err != nil {
		return err
	}
	for _, change := range b.changes {
		c.writes.Add(uint64(len(change.added) + change.deleted))
	}
	c.updateFilters(&b.changes)
	return nil
}

// Abort drops the batch.
func (b *Batch) Abort() error { return errors.Join(b.close(), b.tables.options.FS.Remove(b.path)) }

func (b *Batch) close() error {
	if b.w == nil {
		return b.err
	}
	return errors.Join(b.err, b.w.Close())
}

// removeBatches deletes those that a crash has left.
func (c *Tables) removeBatches() error {
	fs := c.options.FS
	names, err := fs.List(c.options.Dir)
	for _, name := range names {
		if strings.HasPrefix(name, batchPrefix) {
			err = errors.Join(err, fs.Remove(fs.PathJoin(c.options.Dir, name)))
		}
	}
	return err
}
