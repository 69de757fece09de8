package cold

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

const (
	// The contents are a version, and then its checksum. Each change replaces the whole file.
	contentsName, nextContentsName = "CONTENTS", "CONTENTS.next"
	// openers is how many files a start reads at once.
	openers = 16
)

// editor is the part of Tables that changes the version.
type editor struct {
	editing sync.Mutex
	lastRun uint64 // needs editing

	queueing sync.Mutex
	queued   []*edit

	// onDisk is the size of all tables, with those that are not yet or no longer in the current version.
	onDisk atomic.Int64
}

type edit struct {
	change   func(*version)
	category vfs.DiskWriteCategory
	err      error
}

// edit changes a copy of the current version, and makes that durable and current. Edits that wait together share the syncs.
func (c *Tables) edit(category vfs.DiskWriteCategory, change func(*version)) error {
	own := &edit{change: change, category: category}
	c.queueing.Lock()
	c.queued = append(c.queued, own)
	c.queueing.Unlock()

	c.editing.Lock()
	defer c.editing.Unlock()
	c.queueing.Lock()
	edits := c.queued
	c.queued = nil
	c.queueing.Unlock()
	if len(edits) > 0 {
		err := c.apply(edits)
		for _, e := range edits {
			e.err = err
		}
	}
	return own.err
}

func (c *Tables) apply(edits []*edit) error {
	if err := c.check(nil); err != nil {
		return err
	}
	old, category := c.current.Load(), MergeCategory
	v := &version{runs: slices.Clone(old.runs), cleared: maps.Clone(old.cleared), markers: maps.Clone(old.markers), lastBatch: old.lastBatch}
	for _, e := range edits {
		if e.change(v); e.category != MergeCategory {
			category = e.category
		}
	}
	v.tidy(c.knownToMerges(v))
	if err := c.writeContents(v, category); errors.Is(err, ErrMergePutOff) {
		return err
	} else if err != nil {
		return c.check(err)
	}
	c.install(v)
	c.beginMerges()
	return nil
}

func (c *Tables) writeContents(v *version, category vfs.DiskWriteCategory) error {
	b := v.encode()
	if err := c.writeFile(nextContentsName, category, codec.Fixed32(b, crc32.Checksum(b, castagnoli))); err != nil {
		return err
	}
	if err := c.syncDir(); err != nil { // for the names of new files
		return err
	}
	if err := c.options.FS.Rename(c.path(nextContentsName), c.path(contentsName)); err != nil {
		return err
	}
	return c.syncDir()
}

func (c *Tables) writeFile(name string, category vfs.DiskWriteCategory, b []byte) error {
	f, err := c.options.FS.Create(c.path(name), category)
	if err != nil {
		return err
	}
	_, err = f.Write(b)
	return errors.Join(err, f.Sync(), f.Close())
}

func (c *Tables) readFile(name string) ([]byte, error) {
	f, err := c.options.FS.Open(c.path(name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

func (c *Tables) syncDir() error {
	dir, err := c.options.FS.OpenDir(c.options.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// storedFamilies has the number of each in the contents. Pebble's run had 3.
var storedFamilies = [disk.Families]uint64{disk.Named: 0, disk.Hashed: 1, disk.Ordered: 2, disk.Passing: 4}

func (v *version) encode() []byte {
	b := codec.Uint(codec.Uint(nil, v.lastBatch), len(v.markers))
	for name, value := range v.markers {
		b = codec.Bytes(codec.Bytes(b, name), value)
	}
	b = codec.Uint(b, len(v.cleared))
	for space, batch := range v.cleared {
		b = codec.Uint(codec.Uint(b, space), batch)
	}
	for _, r := range v.runs {
		b = codec.Bytes(codec.Uint(codec.Uint(b, storedFamilies[r.family]), r.batch), r.from)
		b = codec.AppendList(b, r.tables, func(b []byte, t *table) []byte {
			return codec.Uint(codec.Uint(codec.Uint(b, t.number), t.summary.start), t.summary.end)
		})
	}
	return b
}

func (c *Tables) decode(v *version, b []byte) error {
	end := len(b) - crc32.Size
	if end <= 0 || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return errChecksum
	}
	in := codec.NewReader(b[:end])
	v.lastBatch = in.Uint()
	for range in.Count() {
		name := in.Text()
		v.markers[name] = bytes.Clone(in.Bytes())
	}
	for range in.Count() {
		space := disk.Space(in.Uint())
		v.cleared[space] = in.Uint()
	}
	for in.Len() > 0 {
		family := slices.Index(storedFamilies[:], in.Uint())
		if family < 0 {
			return codec.ErrMalformed
		}
		v.runs = append(v.runs, run{family: disk.Family(family), batch: in.Uint(), from: in.Bytes(), tables: codec.ReadList(&in, func(in *codec.Reader) *table {
			return &table{file: &file{tables: c, number: in.Uint(), summary: extent{uint32(in.Uint()), uint32(in.Uint())}}}
		})})
	}
	return in.Err()
}

// load fills in the first version. After an error, that has the tables which need closing.
func (c *Tables) load(v *version) error {
	v.cleared, v.markers = map[disk.Space]uint64{}, map[string][]byte{}
	if c.options.Fresh {
		return c.options.FS.MkdirAll(c.options.Dir, 0o700)
	}
	names, err := c.options.FS.List(c.options.Dir)
	if err != nil {
		return err
	}
	if err := c.syncDir(); err != nil { // the last process may have been killed just before it did
		return err
	}
	b, err := c.readFile(contentsName)
	if err != nil {
		return err
	}
	if err := c.decode(v, b); err != nil {
		return fmt.Errorf("%s is corrupt: %w", c.path(contentsName), err)
	}
	if err := c.openTables(v); err != nil {
		return err
	}
	v.tidy(v.lastBatch)
	return c.removeStrays(v, names)
}

func (c *Tables) openTables(v *version) error {
	var opening errgroup.Group
	opening.SetLimit(openers)
	for i := range v.runs {
		r := &v.runs[i]
		r.id = c.newRunID()
		for _, t := range r.tables {
			opening.Go(func() error { return t.open(t, r.family) })
		}
	}
	return opening.Wait()
}

func (e *editor) newRunID() uint64 {
	e.lastRun++
	return e.lastRun
}

// removeStrays deletes the files that a crash has left, and counts the others.
func (c *Tables) removeStrays(v *version, names []string) (err error) {
	used := map[string]bool{}
	for t := range v.tables {
		c.onDisk.Add(t.size)
		used[t.name()] = true
		c.lastFile.Store(max(c.lastFile.Load(), t.number))
	}
	for _, name := range names {
		if strings.HasSuffix(name, fileSuffix) && !used[name] || name == nextContentsName {
			err = errors.Join(err, c.options.FS.Remove(c.path(name)))
		}
	}
	return err
}
