package ring

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
)

const (
	slotBytes  = 64 << 10
	blockBytes = slotBytes - 8

	// Overhead is what a record takes beside its payload.
	Overhead = prefixBytes + 9
	// MaxRecord is the size of the largest record.
	MaxRecord = Overhead + clientproto.MaxPayload

	prefixBytes = 8 // the length and the check
	maxPosition = 1 << 62

	// A cursor reads more at a time while it finds records.
	minRead, maxRead = 2 << 10, 64 << 10
	// scanBudget bounds the bytes that one scan checks, since any position of a damaged file may claim a long record.
	scanBudget = 256 << 20
)

// Record is one entry of a ring.
type Record struct {
	At, End uint64
	// Origin is where it was first written. That is before At if a drainer has had it moved.
	Origin  uint64
	Time    time.Duration // by the writer's monotonic clock
	Kind    clientproto.Kind
	Payload []byte
}

// AppendMoved appends the body with which a writer adds the record to its ring again.
func (r *Record) AppendMoved(b []byte) []byte {
	b = append(binary.LittleEndian.AppendUint64(b, uint64(r.Time.Microseconds())), byte(clientproto.Again))
	return append(append(codec.Uint(b, r.Origin), byte(r.Kind)), r.Payload...)
}

// Bytes is some of a ring's run of bytes.
type Bytes interface {
	// Read copies bytes from a position, and returns how many. It may stop short, and go past the last record.
	Read(p []byte, at uint64) int
}

// Cursor reads a ring's records in order.
type Cursor struct {
	At    uint64 // of the next record
	Salt  uint32
	ahead []byte // what was read from there
	room  []byte
	found int // the bytes of the records since it last found none

	looks, fresh bool // ahead was read since the last Look
}

// Look says that the records before now must be found. From the first on, Next may miss later ones, which spares it a read.
func (c *Cursor) Look() { c.looks, c.fresh = true, false }

// Next returns false if no whole record is there. The payload is valid until the next call.
func (c *Cursor) Next(from Bytes) (Record, bool) {
	size := c.check(c.ahead)
	if seen := c.fresh && len(c.ahead) >= max(Overhead, claimedSize(c.ahead)); size == 0 && !seen { // the writer may have got further since
		c.fill(from, Overhead)
		if claimed := claimedSize(c.ahead); claimed > len(c.ahead) {
			c.fill(from, claimed)
		}
		size = c.check(c.ahead)
	}
	if size == 0 {
		if c.ahead, c.found = nil, 0; cap(c.room) > maxRead {
			c.room = nil
		}
		return Record{}, false
	}
	r := Record{At: c.At, Origin: c.At, End: c.At + uint64(size), Kind: clientproto.Kind(c.ahead[Overhead-1]), Payload: c.ahead[Overhead:size]}
	r.Time = time.Duration(binary.LittleEndian.Uint64(c.ahead[prefixBytes:])) * time.Microsecond
	if r.Kind == clientproto.Again {
		moved := codec.NewReader(r.Payload)
		r.Origin, r.Kind, r.Payload = min(moved.Uint(), r.At), clientproto.Kind(moved.Byte()), moved.Rest()
	}
	c.At, c.ahead, c.found = r.End, c.ahead[size:], c.found+size
	return r, true
}

// fill reads afresh, and gets so many bytes if they are there.
func (c *Cursor) fill(from Bytes, least int) {
	size := max(least, min(minRead+c.found, maxRead))
	c.room = slices.Grow(c.room[:0], size)[:size]
	have := 0
	for have < least {
		n := from.Read(c.room[have:], c.At+uint64(have))
		if n == 0 {
			break
		}
		have += n
	}
	c.ahead, c.fresh = c.room[:have], c.looks
}

// claimedSize returns 0 if no record can begin with these bytes.
func claimedSize(b []byte) int {
	if len(b) < Overhead {
		return 0
	}
	size := prefixBytes + int64(binary.LittleEndian.Uint32(b))
	switch clientproto.Kind(b[Overhead-1]) {
	case clientproto.Events, clientproto.Drops, clientproto.Filter, clientproto.SplitFilter, clientproto.Notes, clientproto.Farewell, clientproto.Again:
		if size >= Overhead && size <= MaxRecord {
			return int(size)
		}
	}
	return 0
}

// check returns the size of the record with which b begins, or 0.
func (c *Cursor) check(b []byte) int {
	size := claimedSize(b)
	if size == 0 || size > len(b) || crc32.ChecksumIEEE(b[prefixBytes:size])^c.Salt^uint32(c.At) != binary.LittleEndian.Uint32(b[4:]) {
		return 0
	}
	return size
}

// Scan moves on to the next whole record. It reports false if there is none, as after a kill that has torn the last.
// A writer appends one record at a time, so any before that one is whole by now, or never will be.
func (c *Cursor) Scan(f Bytes) bool {
	budget, block := scanBudget, make([]byte, blockBytes+Overhead)
	for _, number := range blocksFrom(f, c.At) {
		start := max(c.At, number*blockBytes)
		n := f.Read(block[:(number+1)*blockBytes-start], start)
		seen := block[:n+f.Read(block[n:n+Overhead], start+uint64(n))]
		for i := range n {
			size := claimedSize(seen[i:])
			if size == 0 {
				continue
			}
			if budget -= max(size, minRead); budget < 0 {
				return false
			}
			try := Cursor{At: start + uint64(i), Salt: c.Salt, room: c.room}
			try.fill(f, size)
			if c.room = try.room; try.check(try.ahead) > 0 {
				if c.fill(f, Overhead); claimedSize(c.ahead) > 0 {
					c.fill(f, claimedSize(c.ahead))
				}
				if c.check(c.ahead) == 0 {
					c.At, c.ahead = try.At, nil
				}
				return true
			}
		}
	}
	return false
}

// blocksFrom lists in order the blocks that have bytes from a position on. Only a file may lack some between others.
func blocksFrom(from Bytes, at uint64) (blocks []uint64) {
	if f, isFile := from.(*File); isFile {
		return f.blocksFrom(at / blockBytes)
	}
	for number := at / blockBytes; from.Read(make([]byte, 1), max(at, number*blockBytes)) > 0; number++ {
		blocks = append(blocks, number)
	}
	return blocks
}
