package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// blockBytes is the unit of writing. A block is never rewritten while it
	// holds anything needed, so a torn write can't harm what was synced before.
	blockBytes = 4 << 10
	// trickleBytes is the most that background work gives the disk at once, and
	// so the most that a sync of the journal has to queue behind.
	trickleBytes = 256 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func wholeBlocks(n int) int { return (n + blockBytes - 1) &^ (blockBytes - 1) }

// blockFile is a file that is written in whole blocks, past the page cache
// where the file system allows it.
type blockFile struct {
	vfs.File
	path   string
	direct bool
}

// openBlockFile opens a file for writing, and creates it if need be.
func openBlockFile(d directory, name string) (*blockFile, error) {
	f, err := d.fs.OpenReadWrite(d.file(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &blockFile{File: f, path: d.file(name), direct: f.Fd() != vfs.InvalidFd && setDirect(f.Fd(), true)}, nil
}

// write writes whole blocks. Go aligns buffers of the sizes used here to a page;
// if the file system asks for more than that, the page cache is used after all.
func (f *blockFile) write(blocks []byte, offset int64) error {
	_, err := f.WriteAt(blocks, offset)
	if f.direct && errors.Is(err, syscall.EINVAL) && setDirect(f.Fd(), false) {
		f.direct = false
		_, err = f.WriteAt(blocks, offset)
	}
	return err
}

func (f *blockFile) sync() error {
	if err := f.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", f.path, err)
	}
	return nil
}
