// Package spill keeps bytes on disk that would take too much memory. Nothing in it outlasts the process.
package spill

import (
	"errors"
	"io"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/storage/room"
)

var errNoRoom = errors.New("the rest of the disk is kept for the store")

// blockBytes is the unit in which regions share the file.
const blockBytes = 1 << 20

// File is one file with no name, so that any number of regions take one descriptor. It exists only while some region has blocks.
type File struct {
	dir     string
	usage   func(dir string) (vfs.DiskUsage, error)
	erasing sync.WaitGroup

	mu     sync.RWMutex // also guards the regions
	file   *os.File
	blocks int64
	taken  int     // the blocks that regions have
	free   []int64 // those that are erased
}

// New returns a file that will be made in dir.
func New(dir string) *File { return &File{dir: dir, usage: vfs.Default.GetDiskUsage} }

// Region is a part of a File that grows at its end. Any goroutine may use it.
type Region struct {
	of     *File
	blocks []int64
	size   int64
	closed bool
}

// Region returns an empty region.
func (f *File) Region() *Region { return &Region{of: f} }

func (f *File) takeBlock() (int64, error) {
	disk, err := f.usage(f.dir)
	if err != nil {
		return 0, err
	}
	if room.Spare(disk) < blockBytes {
		return 0, errNoRoom
	}
	if f.file == nil {
		file, err := os.CreateTemp(f.dir, ".spill-")
		if err != nil {
			return 0, err
		}
		if err := os.Remove(file.Name()); err != nil {
			return 0, errors.Join(err, file.Close())
		}
		f.file = file
	}
	f.taken++
	if n := len(f.free); n > 0 {
		block := f.free[n-1]
		f.free = f.free[:n-1]
		return block, nil
	}
	f.blocks++
	return f.blocks - 1, nil
}

// Append adds b, and returns its offset.
func (r *Region) Append(b []byte) (offset int64, err error) {
	r.of.mu.Lock()
	defer r.of.mu.Unlock()
	if r.closed {
		return 0, os.ErrClosed
	}
	offset = r.size
	for int64(len(r.blocks))*blockBytes < offset+int64(len(b)) {
		block, err := r.of.takeBlock()
		if err != nil {
			return 0, err
		}
		r.blocks = append(r.blocks, block)
	}
	if err := r.inBlocks(b, offset, r.of.file.WriteAt); err != nil {
		return 0, err
	}
	r.size += int64(len(b))
	return offset, nil
}

// Fill reads all of b from an offset.
func (r *Region) Fill(b []byte, offset int64) error {
	r.of.mu.RLock()
	defer r.of.mu.RUnlock()
	if offset+int64(len(b)) > r.size {
		return io.ErrUnexpectedEOF
	}
	return r.inBlocks(b, offset, r.of.file.ReadAt)
}

// inBlocks calls transfer for each part of b, with its offset in the file.
func (r *Region) inBlocks(b []byte, offset int64, transfer func([]byte, int64) (int, error)) error {
	for len(b) > 0 {
		within := offset % blockBytes
		n, err := transfer(b[:min(int64(len(b)), blockBytes-within)], r.blocks[offset/blockBytes]*blockBytes+within)
		if err != nil {
			return err
		}
		b, offset = b[n:], offset+int64(n)
	}
	return nil
}

// Close gives the region's blocks back, and has them erased.
func (r *Region) Close() {
	f := r.of
	f.mu.Lock()
	defer f.mu.Unlock()
	file, blocks := f.file, r.blocks
	f.taken, r.blocks, r.size, r.closed = f.taken-len(blocks), nil, 0, true
	switch {
	case len(blocks) == 0:
	case f.taken == 0:
		go file.Close() // freeing a large file takes long, and nothing in it is needed
		f.file, f.blocks, f.free = nil, 0, nil
	default:
		f.erasing.Go(func() { f.erase(file, blocks) })
	}
}

// erase empties blocks and then frees them, since other regions may keep the file for good.
func (f *File) erase(file *os.File, blocks []int64) {
	for _, block := range blocks {
		if !punch(file, block) {
			_, _ = file.WriteAt(make([]byte, blockBytes), block*blockBytes) // it is closed, or the disk fails and will end the node
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == file {
		f.free = append(f.free, blocks...)
	}
}
