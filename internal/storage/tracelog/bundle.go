package tracelog

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/klauspost/compress/s2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/sys/blockio"
)

// A segment is a row of items. An item is a record, or a bundle of records that are compressed together:
//
//	length    4 bytes  of the whole item, with the bit bundled
//	checksum  4 bytes  CRC-32C of what follows
//	size      4 bytes  of the S2 block, after which blanking may have left zeros
//	block              the records, which have no checksums of their own
//
// Each write starts on a block of the disk, and is padded with at least four zeros.
type item []byte

const (
	bundled         = 1 << 31
	bundleHeadBytes = 12
	// bundleBytes of records end a bundle. A search unpacks that much for each event that it finds.
	bundleBytes = 64 << 10
	readAhead   = 4 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (it item) isBundle() bool   { return binary.LittleEndian.Uint32(it)&bundled != 0 }
func (it item) checksum() uint32 { return crc32.Checksum(it[8:], castagnoli) }
func (it item) seal()            { binary.LittleEndian.PutUint32(it[4:], it.checksum()) }

// fill makes the item a bundle with an S2 block, for which it has room.
func (it item) fill(block []byte) {
	clear(it[bundleHeadBytes+copy(it[bundleHeadBytes:], block):])
	binary.LittleEndian.PutUint32(it, uint32(len(it))|bundled)
	binary.LittleEndian.PutUint32(it[8:], uint32(len(block)))
	it.seal()
}

// unpack returns the item's records, or none if it is damaged.
func (it item) unpack() []byte { return it.unpackInto(nil) }

// unpackInto is unpack, and uses a buffer's room if that is enough.
func (it item) unpackInto(buffer []byte) []byte {
	if len(it) < headerBytes || binary.LittleEndian.Uint32(it[4:]) != it.checksum() {
		return nil
	}
	if !it.isBundle() {
		return append(buffer[:0], it...)
	}
	in := codec.NewReader(it[8:])
	records, _ := s2.Decode(buffer[:cap(buffer)], in.Take(int(in.Fixed32()))) // an error leaves none
	return records
}

// appendBundles appends some records as bundles, and tells each one's offset in b.
func appendBundles(b, all []byte, place func(r record, offset int)) []byte {
	first := 0
	for at, r := range split[record](all) {
		prefetch.Slice(all[min(at+readAhead, len(all)):]) // another processor has written them
		place(r, len(b))
		if end := at + len(r); end-first >= bundleBytes || end == len(all) {
			start := len(b)
			b = slices.Grow(b, bundleHeadBytes+s2.MaxEncodedLen(end-first))
			block := s2.Encode(b[start+bundleHeadBytes:cap(b)], all[first:end])
			b, first = b[:start+bundleHeadBytes+len(block)], end
			item(b[start:]).fill(block)
		}
	}
	return b
}

// pad ends a write.
func pad(b []byte) []byte {
	return append(b, make([]byte, blockio.RoundUp(len(b)+lengthBytes)-len(b))...)
}

func lengthOf(b []byte) int { return int(binary.LittleEndian.Uint32(b) &^ bundled) }

// split yields what looks like items or records, with their offsets. It stops at an impossible length.
func split[T item | record](data []byte) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for at := 0; at+lengthBytes <= len(data); {
			size := lengthOf(data[at:])
			if size == 0 {
				at = blockio.RoundUp(at + lengthBytes)
				continue
			}
			if size < headerBytes || size > len(data)-at || !yield(at, data[at:at+size]) {
				return
			}
			at += size
		}
	}
}
