package room

import (
	"errors"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reserveParts is in how many steps a reserve is given up. Whatever has filled the disk may take each.
const reserveParts = 8

// Reserve keeps some of a disk from other programs, so that a store can go on when they have filled it.
// Its files have no names, so they are in no backup and end with the process. Any goroutine may call its methods.
type Reserve struct {
	dir   string
	mu    sync.Mutex
	parts []vfs.File
}

// NewReserve returns an empty reserve in a directory.
func NewReserve(dir string) *Reserve { return &Reserve{dir: dir} }

// Refill takes what the reserve lacks, if the disk has plenty more.
func (r *Reserve) Refill(disk vfs.DiskUsage) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	size := part(disk, reserveBytes)
	for len(r.parts) < reserveParts && disk.AvailBytes > 2*size {
		path := filepath.Join(r.dir, ".reserve")
		f, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(vfs.Default.Remove(path), f.Preallocate(0, int64(size/reserveParts))); err != nil {
			return errors.Join(err, f.Close())
		}
		r.parts = append(r.parts, f)
	}
	return nil
}

// Release frees a part of the reserve, and reports whether there was one.
func (r *Reserve) Release() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.parts) == 0 {
		return false
	}
	_ = r.parts[0].Close() // it holds no data
	r.parts = r.parts[1:]
	return true
}

// Close frees all of the reserve.
func (r *Reserve) Close() {
	for r.Release() {
	}
}
