package migrate

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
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

func (d directory) read(name string) ([]byte, error) {
	f, err := d.fs.Open(d.file(name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// write makes a file durable, but for its name.
func (d directory) write(name string, content []byte) error {
	f, err := d.fs.Create(d.file(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, f.Sync(), f.Close())
}

// moveIn gives a file a name in this directory, durably.
func (d directory) moveIn(path, name string) error {
	if err := d.fs.Rename(path, d.file(name)); err != nil {
		return err
	}
	return d.sync()
}
