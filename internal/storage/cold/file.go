package cold

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/sys/blockio"
)

const fileSuffix = ".rows"

// file is the body of a table. It has blocks, the pages of their index, perhaps a filter and a dictionary, and a summary.
// Each of these ends with a checksum, which also covers its place and the file's number.
type file struct {
	tables *Tables
	number uint64
	handle vfs.File // nil if there are too few descriptors to keep it open

	summary      extent
	filter       extent                     // empty if it has none
	dictionaryAt extent                     // likewise
	dictionary   atomic.Pointer[dictionary] // once it was needed
	sum          uint32                     // of all before the summary
	top          topIndex
	// pages has those that fit the memory, and pageBytes their size.
	pages     []atomic.Pointer[index]
	pageBytes atomic.Int64
}

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errChecksum  = errors.New("a checksum is wrong")
	errWouldWait = errors.New("the read would wait for the disk")
)

func (f *file) name() string { return fmt.Sprintf("%06d%s", f.number, fileSuffix) }
func (f *file) path() string { return f.tables.path(f.name()) }

func (f *file) checksum(offset uint32, b []byte) uint32 {
	return crc32.Update(uint32(f.number)*0x9e3779b1+offset, castagnoli, b)
}

// unseal checks what was read at an offset, and returns it without the checksum.
func (f *file) unseal(offset uint32, b []byte) ([]byte, error) {
	end := len(b) - crc32.Size
	if end < 0 || f.checksum(offset, b[:end]) != binary.LittleEndian.Uint32(b[end:]) {
		return nil, f.tables.damaged(f, errChecksum)
	}
	return b[:end], nil
}

// buffers is the memory of one lookup or cursor.
type buffers struct {
	key, page, stored, block []byte
	// hurried says that a read must fail with errWouldWait, unless the kernel has the bytes.
	hurried bool
}

// largeBuffer is the most that is kept for the next use, or read in a hurry.
const largeBuffer = 128 << 10

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

func newBuffers() *buffers { return spareBuffers.Get().(*buffers) }

func (b *buffers) free() {
	if b.hurried = false; max(cap(b.stored), cap(b.block)) <= largeBuffer {
		spareBuffers.Put(b)
	}
}

// readAt fills a buffer with an extent.
func (f *file) readAt(buffer *[]byte, e extent, hurried bool) (err error) {
	if hurried && (f.handle == nil || e.len() > largeBuffer) {
		return errWouldWait
	}
	*buffer = slices.Grow((*buffer)[:0], e.len())[:e.len()]
	handle := f.handle
	switch {
	case hurried && blockio.ReadCached(handle.Fd(), *buffer, int64(e.start)):
		return nil
	case hurried:
		return errWouldWait
	case handle == nil:
		if handle, err = f.tables.options.FS.Open(f.path(), vfs.RandomReadsOption); err != nil {
			return err
		}
		defer handle.Close()
	}
	if n, err := handle.ReadAt(*buffer, int64(e.start)); n < e.len() {
		return f.tables.damaged(f, fmt.Errorf("it is truncated or unreadable: %w", err))
	}
	return nil
}

// readSealed returns an extent without its checksum, in the buffer.
func (f *file) readSealed(buffer *[]byte, e extent, hurried bool) ([]byte, error) {
	if err := f.readAt(buffer, e, hurried); err != nil {
		return nil, err
	}
	return f.unseal(e.start, *buffer)
}

// page returns one of the index, from memory or else in b.page. If it is wanted again, it stays while there is room.
func (f *file) page(b *buffers, i int, wanted bool) (index, error) {
	if page := f.pages[i].Load(); page != nil {
		return *page, nil
	}
	page, err := f.readSealed(&b.page, f.top.extent(i), b.hurried)
	if size := int64(len(page)); err == nil && wanted && f.tables.pageRoom.Load() >= size && f.pages[i].CompareAndSwap(nil, new(index(bytes.Clone(page)))) {
		f.tables.pageRoom.Add(-size)
		f.pageBytes.Add(size)
	}
	return page, err
}

// block returns the rows that were stored at an offset.
func (f *file) block(b *buffers, offset uint32, stored []byte) (block []byte, err error) {
	if stored, err = f.unseal(offset, stored); err != nil {
		return nil, err
	}
	dictionary, err := f.loadDictionary(b.hurried)
	if err != nil {
		return nil, err
	}
	if block, err = unpack(&b.block, stored, dictionary); err != nil {
		return nil, f.tables.damaged(f, err)
	}
	return block, nil
}

func (f *file) readBlock(b *buffers, e extent) ([]byte, error) {
	if err := f.readAt(&b.stored, e, b.hurried); err != nil {
		return nil, err
	}
	return f.block(b, e.start, b.stored)
}

// get returns a value that is valid as long as the buffers are left alone. It is empty for a deletion.
func (f *file) get(b *buffers, key []byte) (value []byte, found bool, err error) {
	i, err := f.findPage(b, key)
	if err != nil {
		return nil, false, err
	}
	page, err := f.page(b, i, true)
	if err != nil {
		return nil, false, err
	}
	block, err := f.readBlock(b, page.extent(page.find(key)))
	value, found = searchBlock(block, key)
	return value, found, err
}

func (f *file) verify(goOn func() bool) error {
	b, sum := newBuffers(), uint32(0)
	defer b.free()
	for at := uint32(0); at < f.summary.start; at += largeBuffer {
		if err := f.readAt(&b.stored, extent{at, min(at+largeBuffer, f.summary.start)}, false); err != nil || !goOn() {
			return err
		}
		sum = crc32.Update(sum, crc32.IEEETable, b.stored)
	}
	if sum != f.sum {
		return f.tables.damaged(f, errChecksum)
	}
	return nil
}

// keepOpen does that if a descriptor is to spare.
func (f *file) keepOpen() error {
	c := f.tables
	if c.descriptors.Load() >= int64(c.options.descriptors) {
		return nil
	}
	handle, err := c.options.FS.Open(f.path(), vfs.RandomReadsOption)
	if err == nil {
		f.handle = handle
		c.descriptors.Add(1)
	}
	return err
}

func (f *file) close() error {
	if f.handle == nil {
		return nil
	}
	f.tables.descriptors.Add(-1)
	return f.handle.Close()
}

func (f *file) remove() error { return f.tables.options.FS.Remove(f.path()) }
