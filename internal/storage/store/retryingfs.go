package store

import (
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/storage/cold"
)

const (
	// retryPause is the time between attempts, while there is no descriptor or no room.
	retryPause = 50 * time.Millisecond
)

// retryingFS waits when descriptors or the disk's room run out, neither of which is a fault of the disk.
// A failed sync is never repeated, since its data may be gone.
type retryingFS struct {
	vfs.FS
	log      *slog.Logger
	makeRoom func() bool
	// starved counts the calls that wait for room.
	starved *atomic.Int32
}

func noRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (fs *retryingFS) retry(call func() error) error {
	for warned := false; ; {
		switch err := call(); {
		case noRoom(err) && fs.makeRoom():
			continue
		case noRoom(err):
			if !warned {
				fs.log.Warn("waiting for room on the disk: free some, or enlarge it", "error", err)
				fs.starved.Add(1)
				defer fs.starved.Add(-1)
			}
		case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE):
			if !warned {
				fs.log.Warn("waiting for a file descriptor: raise the limit on open files", "error", err)
			}
		default:
			return err
		}
		warned = true
		time.Sleep(retryPause)
	}
}

func retrying[T any](fs *retryingFS, call func() (T, error)) (value T, err error) {
	err = fs.retry(func() error {
		value, err = call()
		return err
	})
	return value, err
}

func (fs *retryingFS) forWriting(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	f, err := retrying(fs, open)
	switch {
	case err != nil:
		return nil, err
	case category == cold.MergeCategory:
		return mergeFile{f}, nil
	}
	return retryingFile{f, fs}, nil
}

func (fs *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.forWriting(category, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs *retryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.forWriting(category, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

func (fs *retryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return retrying(fs, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

func (fs *retryingFS) OpenDir(name string) (vfs.File, error) {
	return retrying(fs, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs *retryingFS) List(dir string) ([]string, error) {
	return retrying(fs, func() ([]string, error) { return fs.FS.List(dir) })
}

func (fs *retryingFS) Rename(from, to string) error {
	return fs.retry(func() error { return fs.FS.Rename(from, to) })
}

func (fs *retryingFS) Link(from, to string) error {
	return fs.retry(func() error { return fs.FS.Link(from, to) })
}

func (fs *retryingFS) MkdirAll(dir string, perm os.FileMode) error {
	return fs.retry(func() error { return fs.FS.MkdirAll(dir, perm) })
}

type retryingFile struct {
	vfs.File
	fs *retryingFS
}

func (f retryingFile) Write(b []byte) (written int, err error) {
	err = f.fs.retry(func() error {
		n, err := f.File.Write(b[written:])
		written += n
		return err
	})
	return written, err
}

func (f retryingFile) WriteAt(b []byte, offset int64) (int, error) {
	return retrying(f.fs, func() (int, error) { return f.File.WriteAt(b, offset) })
}

type mergeFile struct{ vfs.File }

func (f mergeFile) Write(b []byte) (int, error) {
	n, err := f.File.Write(b)
	if noRoom(err) {
		err = cold.ErrMergePutOff
	}
	return n, err
}
