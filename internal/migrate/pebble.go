package migrate

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"regexp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/storage/cold"
	"rove.example/rove/internal/storage/pace"
)

// Formats 1 to 3 kept their tables in Pebble, with a key's space in its first three bytes. Formats 4 and 5 read that as the oldest of their runs,
// and merged it away in the order of its keys. They replaced the files that they had passed by holes.

const (
	contentsName = "CONTENTS"
	hollowName   = "HOLLOW" // says that there are holes
	// pebblesFamily is that of Pebble's run in the contents.
	pebblesFamily = 3
	spaceBytes    = 3
)

var (
	// markerKey is that of the last checkpoint's marker, which follows all rows.
	markerKey   = []byte{1, 0, 0}
	pebbleNames = regexp.MustCompile(`^(tables/)?(LOCK|CURRENT|HOLLOW.*|MANIFEST-.*|OPTIONS-.*|marker\..*|[^/]*\.(sst|log|dbtmp))$`)
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
)

// isPebbles takes the name of a file among the tables, or any file's path in the store.
func isPebbles(name string) bool { return pebbleNames.MatchString(name) }

// contents is the list of a store's runs, without Pebble's.
type contents struct {
	encoded []byte
	// from is the first key that counts in Pebble's run, or nil if there is none. Nor do the cleared spaces count.
	from    []byte
	cleared map[disk.Space]bool
}

func readContents(b []byte) (c contents, err error) {
	end := len(b) - crc32.Size
	if end <= 0 || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return c, errors.New("a checksum is wrong")
	}
	in := codec.NewReader(b[:end])
	in.Uint() // the last batch
	for range in.Count() {
		_, _ = in.Bytes(), in.Bytes() // a marker
	}
	c.cleared = map[disk.Space]bool{}
	for range in.Count() {
		c.cleared[disk.Space(in.Uint())] = in.Uint() > 0
	}
	c.encoded = slices.Clone(b[:end-in.Len()])
	for in.Len() > 0 {
		start := end - in.Len()
		family, _, from := in.Uint(), in.Uint(), in.Bytes()
		for range 3 * in.Count() {
			in.Uint() // a file's number, and where its summary is
		}
		if family == pebblesFamily {
			c.from = from
		} else {
			c.encoded = append(c.encoded, b[start:end-in.Len()]...)
		}
	}
	return c, in.Err()
}

// leavePebble gives the new store's tables the rows that the old one has in Pebble, as their oldest runs.
func (m *Migration) leavePebble(ctx context.Context) (err error) {
	old, c := m.home.sub(tablesName), contents{from: make([]byte, spaceBytes)}
	_, notHollow := m.fs.Stat(old.file(hollowName))
	switch stored, err := old.read(contentsName); {
	case errors.Is(err, fs.ErrNotExist) && notHollow != nil:
	case err != nil:
		return err
	default:
		if c, err = readContents(stored); err != nil {
			return fmt.Errorf("%s is corrupt: %w", old.file(contentsName), err)
		} else if c.from == nil {
			return nil
		}
	}
	db, err := pebble.Open(old.path, &pebble.Options{
		FS: m.fs, ReadOnly: true, MemTableSize: 256 << 10,
		Logger: silent{pebble.DefaultLogger}, EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return fmt.Errorf("%s: %w", old.path, err)
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if c.encoded == nil {
		marker, closer, err := db.Get(markerKey)
		if err != nil {
			return fmt.Errorf("%s is damaged: can't read the last checkpoint: %w", old.path, err)
		}
		c.encoded = append(codec.Bytes([]byte{0, 1, 0}, marker), 0) // no batch, one marker with no name, and nothing cleared
		_ = closer.Close()                                          // it only frees memory
	}
	staged := m.staged().sub(tablesName)
	if err := staged.write(contentsName, codec.Fixed32(c.encoded, crc32.Checksum(c.encoded, castagnoli))); err != nil {
		return err
	}
	tables, err := cold.Open(cold.Options{FS: m.fs, Dir: staged.path, Failed: func(error) {}, FamilyOf: m.FamilyOf, Budget: pace.NewBudget(1)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tables.Close()) }()
	batch := tables.BeginOldest()
	if err := m.copyRows(ctx, db, c, batch); err != nil {
		return errors.Join(err, batch.Abort())
	}
	return batch.Commit()
}

func (m *Migration) copyRows(ctx context.Context, db *pebble.DB, c contents, batch *cold.Batch) error {
	const rowsPerLook = 4096
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: c.from, UpperBound: slices.MaxFunc([][]byte{c.from, markerKey}, bytes.Compare)})
	if err != nil {
		return err
	}
	rows, progress := 0, rate.Sometimes{Interval: 2 * time.Second}
	for it.First(); it.Valid() && err == nil; it.Next() {
		key := it.Key()
		if space := disk.Space(key[0])<<16 | disk.Space(binary.BigEndian.Uint16(key[1:])); !c.cleared[space] {
			batch.Put(space, codec.View(key[spaceBytes:]), it.Value())
		}
		if rows++; rows%rowsPerLook == 0 {
			err = errors.Join(ctx.Err(), batch.Err())
			progress.Do(func() {
				done, _ := db.EstimateDiskUsage(c.from, key) // an error spoils only the figure
				all, _ := db.EstimateDiskUsage(c.from, markerKey)
				m.Log.Info("migrating the tables", "rows", rows, "percent", 100*done/max(all, 1))
			})
		}
	}
	if failed := it.Close(); failed != nil {
		return fmt.Errorf("%s is corrupt: %w", m.home.file(tablesName), failed)
	}
	return err
}

// silent drops Pebble's messages. What matters is in its errors.
type silent struct{ pebble.Logger }

func (silent) Infof(string, ...any)  {}
func (silent) Errorf(string, ...any) {}
