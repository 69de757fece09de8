// Package blockio writes whole blocks to a file, past the page cache where the
// file system allows it. That costs less CPU, and leaves the kernel no dirty
// pages to write back in a burst while the WAL is waiting for a sync.
package blockio

import (
	"errors"
	"io"
	"syscall"
)

const (
	// BlockBytes is the unit of writing.
	BlockBytes = 4 << 10
	// TrickleBytes is the most that background work should give the disk at once,
	// and so the most that a sync of the WAL has to queue behind.
	TrickleBytes = 256 << 10
)

// RoundUp rounds n up to whole blocks.
func RoundUp(n int) int { return (n + BlockBytes - 1) &^ (BlockBytes - 1) }

// File is what a Writer needs of a file.
type File interface {
	io.WriterAt
	Fd() uintptr
}

// Writer writes blocks to one file, which should not be read through the same handle.
type Writer struct {
	file   File
	direct bool
}

// NewWriter turns on direct writes for f, if it can.
func NewWriter(f File) *Writer { return &Writer{f, setDirect(f.Fd(), true)} }

// WriteBlocks writes whole blocks at a block's offset. They should start a buffer
// of over 32 KiB, which Go aligns to a page. If the file system wants more
// alignment than it gets, the Writer uses the page cache from then on.
func (w *Writer) WriteBlocks(blocks []byte, offset int64) error {
	_, err := w.file.WriteAt(blocks, offset)
	if w.direct && errors.Is(err, syscall.EINVAL) && setDirect(w.file.Fd(), false) {
		w.direct = false
		_, err = w.file.WriteAt(blocks, offset)
	}
	return err
}
