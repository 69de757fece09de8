package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/model/cluster"
)

const (
	formatName     = "FORMAT"
	newFormatName  = "FORMAT.new"  // exists while the store is being made
	nextFormatName = "FORMAT.next" // exists while an older store is being marked
	lockName       = "LOCK"
	walName        = "journal" // as the first release named it
	tablesName     = "tables"
)

// directory is a path on a file system.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) file(name string) string   { return d.fs.PathJoin(d.path, name) }
func (d directory) sub(name string) directory { return directory{d.fs, d.file(name)} }

func (d directory) sync() error {
	f, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// make creates the directory and any missing parents, durably.
func (d directory) make() error {
	if _, err := d.fs.Stat(d.path); err == nil {
		return nil
	}
	parent := directory{d.fs, d.fs.PathDir(d.path)}
	if parent.path != d.path {
		if err := parent.make(); err != nil {
			return err
		}
	}
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return parent.sync()
}

func (d directory) rename(from, to string) error {
	if err := d.fs.Rename(d.file(from), d.file(to)); err != nil {
		return err
	}
	return d.sync()
}

func (d directory) lock() (io.Closer, error) {
	if err := d.make(); err != nil {
		return nil, err
	}
	lock, err := d.fs.Lock(d.file(lockName))
	if err != nil {
		return nil, fmt.Errorf("can't lock %s (is another node using this directory?): %w", d.file(lockName), err)
	}
	return lock, nil
}

func formatText(format int) string { return fmt.Sprintf("rove store %d\n", format) }

// checkFormat returns the store's format, and refuses one that this program can't read. If there is no store,
// or only a half-made one, it begins a fresh one, which commitFormat completes, and returns 0.
func (d directory) checkFormat() (format int, err error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return 0, err
	}
	if slices.Contains(names, formatName) {
		return d.readFormat()
	}
	for _, name := range []string{walName, tablesName} {
		if slices.Contains(names, name) && !slices.Contains(names, newFormatName) {
			return 0, fmt.Errorf("%s is missing, but %s exists", d.file(formatName), d.file(name))
		}
		if err := d.fs.RemoveAll(d.file(name)); err != nil {
			return 0, err
		}
	}
	return 0, d.writeFormat(newFormatName, cluster.OldestFormat)
}

func (d directory) writeFormat(name string, format int) error {
	f, err := d.fs.OpenReadWrite(d.file(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte(formatText(format)), 0)
	return errors.Join(err, f.Sync(), f.Close(), d.sync())
}

func (d directory) readFormat() (format int, err error) {
	f, err := d.fs.Open(d.file(formatName))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, 64))
	if err != nil {
		return 0, err
	}
	for format := cluster.OldestFormat; format <= cluster.Format; format++ {
		if string(text) == formatText(format) {
			return format, nil
		}
	}
	return 0, fmt.Errorf("%s says %q, but this version of rove reads only formats up to %d", d.file(formatName), text, cluster.Format)
}

// Format is the newest in which anything may have been stored.
func (s *Store) Format() int { return s.format }

// RaiseFormat makes programs that lack a format refuse the store from now on. An error fails the disk.
func (s *Store) RaiseFormat(format int) error {
	if format <= s.format {
		return nil
	}
	err := s.dir.writeFormat(nextFormatName, format)
	if err == nil {
		err = s.dir.rename(nextFormatName, formatName)
	}
	if s.format = format; err != nil {
		s.health.fail(fmt.Errorf("raise the format: %w", err))
	}
	return err
}

func (d directory) commitFormat() error {
	if err := d.sync(); err != nil {
		return err
	}
	return d.rename(newFormatName, formatName)
}
