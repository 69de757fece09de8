package cold

import (
	"bytes"
	"encoding/binary"
	"sort"

	"rove.example/rove/internal/base/codec"
)

// extent is a part of a file.
type extent struct{ start, end uint32 }

func (e extent) len() int { return int(e.end - e.start) }

// index gives each of some neighbouring extents a key, which is above all keys before that extent and above none in it.
// It is searched as it is stored: the number of extents; then, for the start and for each extent, where
// its key ends and where it ends itself; and then the keys. Each number has four bytes.
type index []byte

func (x index) number(i int) uint32 { return binary.LittleEndian.Uint32(x[4*i:]) }
func (x index) len() int            { return int(x.number(0)) }
func (x index) extent(i int) extent { return extent{x.number(2*i + 2), x.number(2*i + 4)} }

func (x index) key(i int) []byte         { return x.keysThrough(i)[x.number(2*i+1):] }
func (x index) keysThrough(i int) []byte { return x[8*x.len()+12:][:x.number(2*i+3)] }

// find returns the extent in which a key would be.
func (x index) find(key []byte) int {
	return sort.Search(x.len()-1, func(i int) bool { return bytes.Compare(x.key(i+1), key) > 0 })
}

// indexWriter gathers an index.
type indexWriter struct {
	keys             []byte
	keyEnds, lengths []uint32
}

func (w *indexWriter) add(key []byte, length int) {
	w.keys = append(w.keys, key...)
	w.keyEnds, w.lengths = append(w.keyEnds, uint32(len(w.keys))), append(w.lengths, uint32(length))
}

func (w *indexWriter) size() int        { return len(w.keys) + 8*len(w.lengths) }
func (w *indexWriter) firstKey() []byte { return w.keys[:w.keyEnds[0]] }

// finish appends the index of extents that begin at an offset, and starts anew.
func (w *indexWriter) finish(b []byte, offset uint32) []byte {
	b = codec.Fixed32(codec.Fixed32(codec.Fixed32(b, uint32(len(w.lengths))), 0), offset)
	for i, length := range w.lengths {
		offset += length
		b = codec.Fixed32(codec.Fixed32(b, w.keyEnds[i]), offset)
	}
	b = append(b, w.keys...)
	w.keys, w.keyEnds, w.lengths = w.keys[:0], w.keyEnds[:0], w.lengths[:0]
	return b
}
