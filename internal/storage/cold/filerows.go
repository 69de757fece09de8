package cold

import (
	"bytes"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// mostAhead bounds what a cursor reads at once. It begins with one block, and doubles that with each read.
// Once it has read twice that, it has the kernel fetch the next hintedAhead bytes meanwhile.
const mostAhead, hintedAhead = 16 << 10, 256 << 10

// fileRows is a place in a file.
type fileRows struct {
	*buffers
	file *file
	from []byte // nil once that is reached
	end  disk.Space

	index               index
	nextPage, nextBlock int
	window              extent // what buffers.stored has
	passed              int    // bytes in all windows
	hinted              uint32 // how far
	unread              codec.Reader
	err                 error
}

// read returns the rows from a key on, that lie below a space.
func (f *file) read(from []byte, end disk.Space) *fileRows {
	r := &fileRows{buffers: newBuffers(), file: f, from: from, end: end}
	if r.nextPage, r.err = f.findPage(r.buffers, from); r.err == nil && r.turnPage() {
		r.nextBlock = r.index.find(from)
	}
	return r
}

func (r *fileRows) next() (key, value []byte) {
	for r.unread.Len() > 0 || r.readBlock() {
		shared, rest, value := readRow(&r.unread)
		r.key = append(r.key[:shared], rest...)
		switch {
		case spaceOf(r.key) >= r.end:
			return nil, nil
		case r.from == nil || bytes.Compare(r.key, r.from) >= 0:
			r.from = nil
			return r.key, value
		}
	}
	return nil, nil
}

func (r *fileRows) turnPage() bool {
	if r.nextPage == r.file.top.len() {
		return false
	}
	r.index, r.err = r.file.page(r.buffers, r.nextPage, r.end < disk.EndOfSpaces) // a merge passes only once
	r.nextPage, r.nextBlock = r.nextPage+1, 0
	return r.err == nil
}

// readBlock reads none that begins in a later space than is wanted, since that may be a value of many megabytes.
func (r *fileRows) readBlock() bool {
	wanted := func(i int) bool { return i < r.index.len() && spaceOf(r.index.key(i)) < r.end }
	if r.err != nil || r.nextBlock == r.index.len() && !r.turnPage() || !wanted(r.nextBlock) {
		return false
	}
	e := r.index.extent(r.nextBlock)
	if r.nextBlock++; e.end > r.window.end {
		reach := e.start + uint32(min(2*r.window.len()+e.len(), mostAhead))
		r.window = e
		for i := r.nextBlock; wanted(i) && r.index.extent(i).end <= reach; i++ {
			r.window.end = r.index.extent(i).end
		}
		if r.err = r.file.readAt(&r.stored, r.window, false); r.err != nil {
			return false
		}
		r.hint()
	}
	block, err := r.file.block(r.buffers, e.start, r.stored[e.start-r.window.start:][:e.len()])
	r.unread, r.err = codec.NewReader(block), err
	return err == nil
}

func (r *fileRows) hint() {
	if r.passed += r.window.len(); r.passed > 2*mostAhead && r.hinted < r.window.end+hintedAhead/2 && r.file.handle != nil {
		r.hinted = max(r.hinted, r.window.end) + hintedAhead
		_ = r.file.handle.Prefetch(int64(r.hinted-hintedAhead), hintedAhead)
	}
}

func (r *fileRows) close() error {
	r.free()
	return r.err
}
