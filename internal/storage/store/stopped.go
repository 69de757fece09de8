package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CheckStopped returns nil if a directory holds a store that no process has open.
func CheckStopped(path string) error {
	d := directory{vfs.Default, path}
	if _, err := d.fs.Stat(d.file(formatName)); err != nil {
		return fmt.Errorf("no node's data is here: %w", err)
	}
	lock, err := d.lock()
	if err != nil {
		return err
	}
	return lock.Close()
}
