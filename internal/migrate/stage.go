package migrate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/storage/store"
)

// ErrNoRoom says that the disk can't hold the new store beside the old one.
var ErrNoRoom = errors.New("the disk has no room for the migration, and is as it was: free some, or enlarge it")

var hotNames = []string{"hot.0", "hot.1"}

// stage builds the new store, durably.
func (m *Migration) stage(ctx context.Context, marked, oldest int) error {
	files, err := m.listFiles()
	if err != nil {
		return err
	}
	if err := m.checkRoom(files); err != nil {
		return err
	}
	staged := m.staged()
	for _, name := range []string{walName, tablesName} {
		if err := m.fs.MkdirAll(staged.file(name), 0o700); err != nil {
			return err
		}
	}
	for name := range files {
		if err := m.carryOver(name); err != nil {
			return err
		}
	}
	if err := m.leavePebble(ctx); err != nil {
		return err
	}
	if err := staged.write(formatName, []byte(formatText(max(marked, cluster.OldestFormat)))); err != nil {
		return err
	}
	if err := m.rewrite(oldest); err != nil {
		return err
	}
	return errors.Join(staged.sub(walName).sync(), staged.sub(tablesName).sync(), staged.sync(), m.home.sync())
}

// listFiles returns the size of each of the old store's files, by its path in that.
func (m *Migration) listFiles() (map[string]uint64, error) {
	paths, sizes := hotNames, map[string]uint64{}
	for _, sub := range []string{walName, tablesName} {
		names, err := m.fs.List(m.home.file(sub))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			paths = append(paths, m.fs.PathJoin(sub, name))
		}
	}
	for _, path := range paths {
		if info, err := m.fs.Stat(m.home.file(path)); err == nil {
			sizes[path] = uint64(info.Size())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, nil
}

// neverChanges reports whether both stores can share a file.
func neverChanges(path string) bool { return strings.HasSuffix(path, ".rows") }

func (m *Migration) carryOver(path string) error {
	switch from, to := m.home.file(path), m.staged().file(path); {
	case isPebbles(path):
		return nil
	case neverChanges(path):
		return vfs.LinkOrCopy(m.fs, from, to)
	default:
		return vfs.Copy(m.fs, from, to)
	}
}

// checkRoom counts on the WAL and the hot entries being written twice, and on Pebble's rows taking no more room than they did.
// If they do take more, the migration fails as it runs out, and leaves the disk as it was.
func (m *Migration) checkRoom(files map[string]uint64) error {
	var needed uint64
	for path, size := range files {
		switch {
		case isPebbles(path):
			needed += size
		case !neverChanges(path):
			needed += 2 * size
		}
	}
	if usage, err := m.fs.GetDiskUsage(m.home.path); err == nil && usage.AvailBytes < needed {
		return fmt.Errorf("%w: it needs %d MiB, and %d are free", ErrNoRoom, needed>>20+1, usage.AvailBytes>>20)
	}
	return nil
}

// rewrite takes the new store through the steps after a format.
func (m *Migration) rewrite(format int) (err error) {
	s, err := store.OpenOn(m.fs, m.staged().path, store.Options{FamilyOf: m.FamilyOf, Log: m.Log})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	d := &Disk{store: s}
	if err := s.Replay(func(record []byte) error {
		d.WAL = append(d.WAL, record)
		return nil
	}); err != nil {
		return err
	}
	for _, step := range steps {
		if step.to > format {
			if err := step.rewrite(d); err != nil {
				return fmt.Errorf("to format %d: %w", step.to, err)
			}
		}
	}
	d.save() // the old records now lie before the checkpoint
	for _, record := range d.WAL {
		s.AppendWAL(record)
	}
	return nil
}
