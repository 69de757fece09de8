package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/sys/blockio"
)

const (
	ingestName = "checkpoint.sst"
	// prefixBytes of a key in Pebble are its space, big-endian. The marker lies between the narrow spaces and the wide ones.
	prefixBytes = 3
	markerSpace = disk.EndOfNarrowSpaces
)

var markerKey = appendColdKey(nil, markerSpace, "")

func appendColdKey(b []byte, space int, key string) []byte {
	return append(append(b, byte(space>>16), byte(space>>8), byte(space)), key...)
}

func splitColdKey(b []byte) (disk.Space, string) {
	return disk.Space(b[0])<<16 | disk.Space(binary.BigEndian.Uint16(b[1:])), codec.View(b[prefixBytes:])
}

// coldTables is the entries that have left the cache. Pebble holds them, and is
// written only by ingesting one sorted file for each checkpoint.
type coldTables struct {
	dir    directory
	db     *pebble.DB
	opts   *pebble.Options
	health *health
	pacer  *pacer
	filters
	pausedScans

	reads, writes atomic.Uint64
	manifests     atomic.Uint64 // how many Pebble has begun
}

func openColdTables(dir directory, fresh bool, h *health, p *pacer, options Options) (*coldTables, error) {
	o := pebbleOptions(dir, fresh, h, options.Log)
	o.FS = pacedMerges{o.FS, p}
	c := &coldTables{dir: dir, opts: o, health: h, pacer: p}
	c.filtering, c.leastWords = options.Filtering, options.filterWords
	o.EventListener.ManifestCreated = func(pebble.ManifestCreateInfo) { c.manifests.Add(1) }
	err := h.guard(func() (err error) {
		c.db, err = pebble.Open(dir.file(tablesName), o)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir.file(tablesName), err)
	}
	return c, c.verify()
}

func (c *coldTables) close() error {
	if c.closing.Swap(true) {
		return nil
	}
	c.closeScans()
	c.builder.Wait()
	return c.db.Close()
}

func (c *coldTables) marker() (marker, error) {
	value, closer, err := c.db.Get(markerKey)
	if err != nil {
		return marker{}, fmt.Errorf("%s is damaged: can't read the last checkpoint: %w", c.dir.file(tablesName), err)
	}
	defer closer.Close()
	return decodeMarker(value)
}

// limits reports a key above all others for each space that has any.
func (c *coldTables) limits(report func(space disk.Space, limit string)) error {
	it, err := c.db.NewIter(nil)
	if err != nil {
		return err
	}
	for ok := it.Last(); ok; {
		space, key := splitColdKey(it.Key())
		if space.Valid() {
			report(space, key+"\x00")
		}
		ok = it.SeekLT(appendColdKey(nil, int(space), ""))
	}
	return it.Close()
}

func (c *coldTables) check(err error) {
	if err != nil {
		c.health.fail(fmt.Errorf("read %s: %w", c.dir.file(tablesName), err))
	}
}

func (c *coldTables) get(space disk.Space, key string) []byte {
	if c.health.err() != nil {
		return nil
	}
	c.reads.Add(1)
	value, closer, err := c.db.Get(appendColdKey(make([]byte, 0, prefixBytes+len(key)), int(space), key))
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			c.check(err)
		}
		return nil
	}
	value = bytes.Clone(value)
	c.check(closer.Close())
	return value
}

// ingest applies a snapshot's clears and spills, and the marker, all at once.
func (c *coldTables) ingest(snap *snapshot, spills []spill, m marker) error {
	path := c.dir.file(ingestName)
	f, err := c.dir.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: blockio.TrickleBytes})
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), c.opts.MakeWriterOptions(0, c.db.TableFormat()))
	var changes keyChanges
	changes.reserve(spills, c.filtering)
	narrow := sort.Search(len(spills), func(i int) bool { return spills[i].space > markerSpace })
	m.filterKeys = c.countKeys()
	if err := errors.Join(
		writeClears(w, snap), c.writeSpills(w, snap, spills[:narrow], &changes),
		w.Set(markerKey, m.encode()), c.writeSpills(w, snap, spills[narrow:], &changes), w.Close(),
	); err != nil {
		return err
	}
	if err := c.db.Ingest(context.Background(), []string{path}); err != nil {
		return err
	}
	for _, change := range changes {
		c.writes.Add(uint64(len(change.added) + change.deleted))
	}
	if snap != nil {
		c.updateFilters(&changes)
	}
	return nil
}

// writeClears adds range deletions, which spare the file's own keys.
func writeClears(w *sstable.Writer, snap *snapshot) error {
	if snap == nil {
		return nil
	}
	for _, space := range snap.cleared {
		if err := w.DeleteRange(appendColdKey(nil, int(space), ""), appendColdKey(nil, int(space)+1, "")); err != nil {
			return err
		}
	}
	return nil
}

func (c *coldTables) writeSpills(w *sstable.Writer, snap *snapshot, spills []spill, changes *keyChanges) (err error) {
	var buf []byte
	for _, s := range spills {
		change := &changes[c.filtering(s.space)]
		for id := range snap.slab.prefetched(slices.Values(s.ids)) {
			e, key := snap.slab.at(id), snap.slab.key(id)
			buf = appendColdKey(buf[:0], int(s.space), key)
			switch hash := hashKey(s.space, key); {
			case e.clean:
			case !e.deleted():
				change.added = append(change.added, hash)
				err = w.Set(buf, snap.slab.value(e.cell))
			case c.mayHave(s.space, hash):
				change.deleted++
				err = w.Delete(buf)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
