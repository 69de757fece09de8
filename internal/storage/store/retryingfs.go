package store

import (
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// descriptorRetry is the pause between attempts to open a file while there is no descriptor for it.
const descriptorRetry = 50 * time.Millisecond

// retryingFS waits when the process or the machine is out of descriptors, which is no fault of the disk.
type retryingFS struct {
	vfs.FS
	log *slog.Logger
}

func retrying[T any](log *slog.Logger, open func() (T, error)) (T, error) {
	for attempt := 0; ; attempt++ {
		value, err := open()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return value, err
		}
		if attempt == 0 {
			log.Warn("waiting for a file descriptor: raise the limit on open files", "error", err)
		}
		time.Sleep(descriptorRetry)
	}
}

func (fs retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return retrying(fs.log, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs retryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return retrying(fs.log, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

func (fs retryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return retrying(fs.log, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

func (fs retryingFS) OpenDir(name string) (vfs.File, error) {
	return retrying(fs.log, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs retryingFS) List(dir string) ([]string, error) {
	return retrying(fs.log, func() ([]string, error) { return fs.FS.List(dir) })
}
