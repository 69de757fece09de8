package cold

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

const (
	// releasedMarkers is the space in which Pebble has the markers.
	releasedMarkers = disk.EndOfNarrowSpaces
	// hollowName is an empty file, which says that some of Pebble's have been hollowed.
	hollowName, nextHollowName = "HOLLOW", "HOLLOW.next"
)

var pebbleNames = regexp.MustCompile(`^(LOCK|CURRENT|HOLLOW.*|MANIFEST-.*|OPTIONS-.*|marker\..*|.*\.(sst|log|dbtmp))$`)

func isPebbles(name string) bool { return pebbleNames.MatchString(name) }

// released is the Pebble database in which formats 1 to 3 kept their rows. It is only read, as the oldest run, whose tables are ranges
// of its keys. After the first batch a merge takes that run over. Pebble checks the size of every file when it opens, so one that
// the merge has passed is replaced by a hole of that size. The upgrade thus needs neither time at the start nor room for a second copy.
type released struct {
	tables *Tables
	db     *pebble.DB

	mu sync.Mutex
	// files has those that are not hollow yet, in the order of their last keys.
	files      []pebble.SSTableInfo
	open, kept int // the ranges that are not closed, and not removed
}

// releasedRange is the body of a table.
type releasedRange struct {
	*released
	from, to []byte
	last     [][]byte // of each space
}

// silent drops Pebble's messages. What matters is in its errors.
type silent struct{ pebble.Logger }

func (silent) Infof(string, ...any)  {}
func (silent) Errorf(string, ...any) {}

// openReleased returns the tables with the rows from a key on. If the version has had no batch, it gets the markers.
func (c *Tables) openReleased(v *version, from []byte) ([]*table, error) {
	o := &pebble.Options{
		FS: c.options.FS, ReadOnly: true, MemTableSize: 256 << 10, CacheSize: int64(c.options.Memory / 4), MaxOpenFiles: 1,
		Logger: silent{pebble.DefaultLogger}, EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	o.Experimental.FileCacheShards, o.Levels[0].FilterPolicy = 1, bloom.FilterPolicy(10)
	db, err := pebble.Open(c.options.Dir, o)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.options.Dir, err)
	}
	r := &released{tables: c, db: db}
	if v.lastBatch == 0 {
		err = errors.Join(r.readMarkers(v), r.syncManifests())
	}
	tables, failed := r.divide(from)
	if err = errors.Join(err, failed); err != nil || len(tables) == 0 {
		return nil, errors.Join(err, db.Close())
	}
	r.open, r.kept = len(tables), len(tables)
	return tables, nil
}

func (r *released) readMarkers(v *version) error {
	all := releasedRange{released: r, to: appendKey(nil, releasedMarkers+1, "")}
	rows := all.read(appendKey(nil, releasedMarkers, ""), disk.EndOfSpaces)
	for key, value := rows.next(); key != nil; key, value = rows.next() {
		v.markers[strings.Clone(nameOf(key))] = bytes.Clone(value)
	}
	return rows.close()
}

// syncManifests does what the last process may have been killed just before.
func (r *released) syncManifests() error {
	names, err := r.tables.options.FS.List(r.tables.options.Dir)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") && err == nil {
			var f vfs.File
			if f, err = r.tables.options.FS.OpenReadWrite(r.tables.path(name), vfs.WriteCategoryUnspecified); err == nil {
				err = errors.Join(f.Sync(), f.Close())
			}
		}
	}
	return err
}

// divide cuts the keys from one on into ranges of about a file's size. It leaves out the markers.
func (r *released) divide(from []byte) (tables []*table, err error) {
	levels, err := r.db.SSTables()
	r.files = slices.Concat(levels...)
	slices.SortFunc(r.files, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	var size int64
	cut := func(to []byte) {
		if err == nil && bytes.Compare(from, to) < 0 {
			t := &table{size: size}
			if err = (&releasedRange{released: r, from: from, to: to}).describe(t); len(t.spaces) > 0 {
				tables = append(tables, t)
			}
			from = to
		}
		size = 0
	}
	end := appendKey(nil, releasedMarkers, "")
	for _, f := range r.files {
		if size += int64(f.Size); size >= int64(r.tables.options.fileBytes) && bytes.Compare(f.Largest.UserKey, end) < 0 {
			cut(append(slices.Clip(f.Largest.UserKey), 0))
		}
	}
	cut(end)
	return tables, err
}

// describe makes it the body of a table. It takes the spaces to be of one size.
func (r *releasedRange) describe(t *table) error {
	it, err := r.db.NewIter(&pebble.IterOptions{LowerBound: r.from, UpperBound: r.to})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		space, first := spaceOf(it.Key()), headOf(it.Key())
		if t.smallest == nil {
			t.smallest = bytes.Clone(it.Key())
		}
		if !it.SeekLT(appendKey(nil, space+1, "")) {
			break
		}
		t.largest = bytes.Clone(it.Key())
		t.spaces, t.sections, r.last = append(t.spaces, space), append(t.sections, section{first, headOf(t.largest), 0}), append(r.last, t.largest)
	}
	for i := range t.sections {
		t.sections[i].weight = t.size/int64(len(t.sections)) + 1
		t.weight += t.sections[i].weight
	}
	t.body = r
	return r.blame(it.Close())
}

func (r *releasedRange) blame(err error) error {
	if err == nil {
		return nil
	}
	return r.tables.damaged(r, err)
}

func (*releasedRange) name() string { return "*.sst" }

func (r *releasedRange) get(b *buffers, key []byte) (value []byte, found bool, err error) {
	if b.hurried {
		return nil, false, errWouldWait
	}
	value, closer, err := r.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, r.blame(err)
	}
	b.block = append(b.block[:0], value...)
	return b.block, true, closer.Close()
}

func (r *releasedRange) lastKeys(visit func(key []byte)) error {
	for _, key := range r.last {
		visit(key)
	}
	return nil
}

func (r *releasedRange) verify(goOn func() bool) error {
	const rowsPerChunk = 1024
	rows := r.read(r.from, disk.EndOfSpaces)
	for n := 1; n%rowsPerChunk != 0 || goOn(); n++ {
		if key, _ := rows.next(); key == nil {
			break
		}
	}
	return rows.close()
}

func (r *releasedRange) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open--; r.open > 0 {
		return nil
	}
	return r.db.Close()
}

// remove counts on a merge going in order: no range before this one is in use either.
func (r *releasedRange) remove() (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.tables
	if r.kept--; r.kept > 0 {
		for ; err == nil && len(r.files) > 0 && bytes.Compare(r.files[0].Largest.UserKey, r.to) < 0; r.files = r.files[1:] {
			err = r.hollow(r.files[0])
		}
		if errors.Is(err, ErrMergePutOff) {
			return nil
		}
		return err
	}
	return c.removePebble()
}

// removeUnusedPebble does that if a durable version needs nothing of it.
func (c *Tables) removeUnusedPebble(v *version) error {
	if runs, _ := v.runsOf(mixed); len(runs) > 0 || v.lastBatch == 0 {
		return nil
	}
	return c.removePebble()
}

func (c *Tables) removePebble() error {
	names, err := c.options.FS.List(c.options.Dir)
	for _, name := range names {
		if isPebbles(name) {
			err = errors.Join(err, c.options.FS.Remove(c.path(name)))
		}
	}
	return err
}

func (r *released) hollow(info pebble.SSTableInfo) error {
	c := r.tables
	if info.Virtual { // other keys may share its file
		return nil
	}
	if err := c.writeFile(hollowName, MergeCategory, nil); err != nil {
		return err
	}
	f, err := c.options.FS.Create(c.path(nextHollowName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte{0}, int64(info.Size)-1)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return c.options.FS.Rename(c.path(nextHollowName), c.path(info.BackingSSTNum.String()+".sst"))
}

// releasedRows is a place in a releasedRange.
type releasedRows struct {
	of      *releasedRange
	it      *pebble.Iterator
	started bool
	err     error
}

func (r *releasedRange) read(from []byte, end disk.Space) rows {
	it, err := r.db.NewIter(&pebble.IterOptions{
		LowerBound: slices.MaxFunc([][]byte{from, r.from}, bytes.Compare),
		UpperBound: slices.MinFunc([][]byte{appendKey(nil, end, ""), r.to}, bytes.Compare),
	})
	return &releasedRows{of: r, it: it, err: err}
}

func (r *releasedRows) next() (key, value []byte) {
	if r.err != nil || r.started && !r.it.Next() || !r.started && !r.it.First() {
		return nil, nil
	}
	if value, r.err = r.it.ValueAndErr(); r.err != nil {
		return nil, nil
	}
	r.started = true
	return r.it.Key(), value
}

func (r *releasedRows) close() error {
	if r.it == nil {
		return r.err
	}
	return r.of.blame(cmp.Or(r.it.Close(), r.err))
}
