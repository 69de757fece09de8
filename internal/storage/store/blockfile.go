package store

import (
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/sys/blockio"
	"rove.example/rove/internal/sys/thread"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// blockFile is a file that is written in whole blocks. A block is never rewritten
// while it holds anything needed, so a torn write can't harm what was synced before.
type blockFile struct {
	vfs.File
	*blockio.Writer
	path  string
	plain bool // it is the operating system's own
}

// openBlockFile opens a file for writing, and creates it if need be.
func openBlockFile(d directory, name string) (*blockFile, error) {
	f, err := d.fs.OpenReadWrite(d.file(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &blockFile{f, blockio.NewWriter(f), d.file(name), d.isPlain()}, nil
}

func (d directory) isPlain() bool {
	fs, ok := d.fs.(*retryingFS)
	return ok && fs.FS == vfs.Default
}

// writeAndSync goes past the scheduler if it can. An ordinary call that blocks wakes the runtime's monitor dozens of times.
func (f *blockFile) writeAndSync(blocks []byte, offset int64) error {
	if f.plain && thread.WriteAt(f.Fd(), blocks, offset) {
		if err := thread.SyncData(f.Fd()); err != nil {
			return fmt.Errorf("sync %s: %w", f.path, err)
		}
		return nil
	}
	if err := f.WriteBlocks(blocks, offset); err != nil {
		return err
	}
	return f.sync()
}

func (f *blockFile) sync() error {
	if err := f.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", f.path, err)
	}
	return nil
}
