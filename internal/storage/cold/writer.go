package cold

import (
	"bytes"
	"cmp"
	"errors"
	"hash/crc32"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/sys/blockio"
)

const (
	// mostHashes ends a file early, to bound the memory in which they wait for its filter.
	mostHashes = 1 << 18
	writeBytes = 64 << 10
	// A page grows to leastPageKeys, or to writeBytes, so that long keys don't get one each.
	leastPageKeys = 8
)

// packing is how a run's blocks are stored.
type packing struct {
	dictionary *s2.Dict
	// brief says that the run will soon be rewritten, so time counts for more than room. It has no dictionary. Blocks that are looked
	// up have half the size, and are compressed only while that saves a third. See journal/cheaper-cold-rows.md.
	brief bool
}

// triedAmong is how seldom a brief run's blocks are compressed while that does not pay.
const triedAmong = 16

// writer turns one family's rows, which come in order, into tables. The first error sticks.
type writer struct {
	c          *Tables
	category   vfs.DiskWriteCategory
	family     disk.Family
	bitsPerKey int
	packing
	unpacked int // how many more blocks are stored as they are
	// hurried does without the dictionary for now. Rows then take half as much room again, and a merge a quarter of the time.
	hurried bool
	done    []*table
	written uint64 // to all files
	err     error

	// Of the file that is being written, if any:
	table     *table
	file      *file
	out       vfs.File
	flushed   uint32
	pageStart uint32 // where the blocks of the current page begin
	lastKeys  [][]byte
	*writerMemory
}

// writerMemory is used again for the next file. All of it is empty between two.
type writerMemory struct {
	lastKey, blockKey, block, pages, unwritten []byte
	page, top                                  indexWriter
	hashes                                     []uint64
}

var spareWriterMemory = sync.Pool{New: func() any { return new(writerMemory) }}

func (w *writer) offset() uint32 { return w.flushed + uint32(len(w.unwritten)) }

// full reports whether the next row would begin a new file.
func (w *writer) full() bool {
	return w.out != nil && (int(w.offset())+len(w.pages) >= w.c.options.fileBytes || len(w.hashes) >= mostHashes)
}

// add writes a row, or a deletion if the value is empty.
func (w *writer) add(key, value []byte) {
	if w.full() {
		w.endFile()
	}
	if w.err != nil || w.out == nil && !w.beginFile(key) {
		return
	}
	t, space := w.table, spaceOf(key)
	if len(w.lastKey) == 0 || space != spaceOf(w.lastKey) {
		w.endSection()
		t.spaces, t.sections = append(t.spaces, space), append(t.sections, section{firstHead: headOf(key)})
	}
	t.sections[len(t.sections)-1].weight += int64(len(key) + len(value) + rowWeight)
	t.deletions = t.deletions || len(value) == 0
	if w.family != disk.Ordered {
		w.hashes = append(w.hashes, hashKey(key))
	}
	if len(w.block)+len(value) > w.blockBytes() { // so a large value has a block of its own, and no neighbour's read takes it along
		w.endBlock()
	}
	before := w.lastKey
	if len(w.block) == 0 {
		w.blockKey, before = append(w.blockKey[:0], separator(before, key)...), nil
	}
	w.block = appendRow(w.block, before, key, value)
	w.lastKey = append(w.lastKey[:0], key...)
}

func (w *writer) blockBytes() int {
	if w.brief && w.family == disk.Named {
		return w.c.options.blockBytes / 2
	}
	return w.c.options.blockBytes
}

func (w *writer) beginFile(smallest []byte) bool {
	w.file, w.table = &file{tables: w.c, number: w.c.lastFile.Add(1)}, &table{smallest: bytes.Clone(smallest)}
	out, err := w.c.options.FS.Create(w.file.path(), w.category)
	if w.err = err; err != nil {
		return false
	}
	w.out = vfs.NewSyncingFile(out, vfs.SyncingFileOptions{BytesPerSync: blockio.TrickleBytes})
	w.flushed, w.pageStart, w.lastKeys, w.writerMemory = 0, 0, nil, spareWriterMemory.Get().(*writerMemory)
	return true
}

func (w *writer) endSection() {
	if sections := w.table.sections; len(sections) > 0 {
		sections[len(sections)-1].lastHead = headOf(w.lastKey)
		w.lastKeys = append(w.lastKeys, bytes.Clone(w.lastKey))
	}
}

// seal ends what was appended to unwritten since an offset with its checksum.
func (w *writer) seal(start uint32) extent {
	w.unwritten = codec.Fixed32(w.unwritten, w.file.checksum(start, w.unwritten[start-w.flushed:]))
	if len(w.unwritten) >= writeBytes {
		w.flush()
	}
	return extent{start, w.offset()}
}

func (w *writer) flush() {
	w.file.sum = crc32.Update(w.file.sum, crc32.IEEETable, w.unwritten) // with the parts' own polynomial, all sound parts would look alike
	w.c.onDisk.Add(int64(len(w.unwritten)))
	w.written += uint64(len(w.unwritten))
	if w.err == nil {
		_, w.err = w.out.Write(w.unwritten)
	}
	w.flushed, w.unwritten = w.offset(), w.unwritten[:0]
}

func (w *writer) writeBlock(dictionary *s2.Dict) extent {
	start := w.offset()
	if w.unpacked > 0 && len(w.block) <= w.c.options.blockBytes {
		w.unwritten, w.unpacked = appendPlain(w.unwritten, w.block), w.unpacked-1
	} else if w.unwritten = pack(w.unwritten, w.block, dictionary); w.brief && 3*int(w.offset()-start) > 2*len(w.block) {
		w.unpacked = triedAmong - 1
	}
	w.block = w.block[:0]
	return w.seal(start)
}

func (w *writer) endBlock() {
	if len(w.block) > 0 {
		dictionary := w.dictionary
		if w.hurried {
			dictionary = nil
		}
		w.page.add(w.blockKey, w.writeBlock(dictionary).len())
	}
	if size := w.page.size(); size >= w.c.options.pageBytes && len(w.page.lengths) >= leastPageKeys || size >= writeBytes {
		w.endPage()
	}
}

func (w *writer) endPage() {
	if start := len(w.pages); w.page.size() > 0 {
		first := w.page.firstKey()
		w.pages, w.pageStart = w.page.finish(w.pages, w.pageStart), w.offset()
		w.top.add(first, len(w.pages)-start+crc32.Size)
	}
}

// writeIndex writes the pages, and returns their index.
func (w *writer) writeIndex() (top []byte) {
	first, pages := w.offset(), w.pages
	for _, length := range w.top.lengths {
		start := w.offset()
		w.unwritten, pages = append(w.unwritten, pages[:length-crc32.Size]...), pages[length-crc32.Size:]
		w.seal(start)
	}
	w.pages = w.pages[:0]
	return w.top.finish(nil, first)
}

// endFile makes the rows so far durable, but for the file's name.
func (w *writer) endFile() {
	if w.out == nil {
		return
	}
	w.endSection()
	w.endBlock()
	w.endPage()
	top := w.writeIndex()
	f, t := w.file, new(table)
	if len(w.hashes) > 0 {
		start := w.offset()
		w.unwritten, w.hashes = appendFilter(w.unwritten, w.hashes, w.bitsPerKey), w.hashes[:0]
		if len(w.done) == 0 { // the others wait until there is known to be room
			t.filter.Store(new(filter(bytes.Clone(w.unwritten[start-w.flushed:]))))
		}
		f.filter = w.seal(start)
	}
	if start := w.offset(); w.dictionary != nil {
		w.unwritten = append(w.unwritten, w.dictionary.Bytes()...)
		f.dictionaryAt = w.seal(start)
	}
	w.flush()
	w.block = f.appendSummary(w.block, w.table, top, w.lastKeys)
	f.summary = w.writeBlock(nil)
	w.flush()
	w.err = cmp.Or(w.err, w.out.Sync(), w.out.Close())
	if t.file, t.size = f, int64(w.flushed); w.err == nil {
		w.err = f.open(t, w.family)
	}
	if w.lastKey = w.lastKey[:0]; cap(w.block) <= 4*largeBuffer {
		spareWriterMemory.Put(w.writerMemory)
	}
	w.done, w.out, w.writerMemory = append(w.done, t), nil, nil
}

// abandon removes the files.
func (w *writer) abandon() (err error) {
	if w.out != nil {
		_ = w.out.Close() // its bytes don't matter
		w.done = append(w.done, &table{file: w.file, size: int64(w.flushed)})
	}
	for _, t := range w.done {
		err = errors.Join(err, w.c.discard(t))
	}
	w.done, w.out = nil, nil
	return err
}
