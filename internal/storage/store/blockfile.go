package store

import (
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/sys/blockio"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// blockFile is a file that is written in whole blocks. A block is never rewritten
// while it holds anything needed, so a torn write can't harm what was synced before.
type blockFile struct {
	vfs.File
	*blockio.Writer
	path string
}

// openBlockFile opens a file for writing, and creates it if need be.
func openBlockFile(d directory, name string) (*blockFile, error) {
	f, err := d.fs.OpenReadWrite(d.file(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &blockFile{f, blockio.NewWriter(f), d.file(name)}, nil
}

func (f *blockFile) sync() error {
	if err := f.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", f.path, err)
	}
	return nil
}
