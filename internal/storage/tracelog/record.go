package tracelog

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

// record is one event as a segment holds it:
//
//	length    4 bytes  of the whole record
//	checksum  4 bytes  CRC-32C of what follows, or in a bundle the event's number (see tail.go)
//	hash      4 bytes  of the key
//	time      8 bytes  Unix nanoseconds
//	event              as package clientproto encodes it
//	stamp              if it has one (see clock.go)
type record []byte

const (
	lengthBytes = 4
	timeOffset  = 12
	headerBytes = 20
)

// HashKey is what the log knows a key by. Different keys may share one.
func HashKey(key string) uint32 { return uint32(xxhash.Sum64String(key)) }

func appendRecord(b []byte, e *event.Event, number uint32, unixNano int64, stamp *schema.Stamp) []byte {
	start := len(b)
	b = codec.Fixed64(codec.Fixed32(codec.Fixed64(b, uint64(number)<<32), HashKey(e.Key)), uint64(unixNano))
	b = clientproto.AppendEvent(b, e)
	if e.Age > 0 {
		b = clientproto.AddAge(b, start+headerBytes, e.Age)
	}
	b = stamp.Append(b)
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start))
	return b
}

func (r record) number() uint32 { return binary.LittleEndian.Uint32(r[4:]) }

func (r record) hash() uint32 { return binary.LittleEndian.Uint32(r[8:]) }

func (r record) time() time.Time {
	return time.Unix(0, int64(binary.LittleEndian.Uint64(r[timeOffset:])))
}

// entry decodes the record, which the entry then aliases.
func (r record) entry() (e Entry, ok bool) {
	reader := codec.NewReader(r[headerBytes:])
	e.At = r.time()
	clientproto.ReadEvent(&reader, &e.Event, nil)
	e.unanswered = schema.ReadStamp(&reader).Unanswered
	return e, reader.Err() == nil
}

// index lists a segment's records in order, each as its key's hash and its item's offset, in 4 bytes each.
type index []byte

const indexEntryBytes = 8

func (x index) add(r record, offset int) index {
	return codec.Fixed32(codec.Fixed32(x, r.hash()), uint32(offset))
}

// hashes returns those of the records, sorted and each once.
func (x index) hashes() []uint32 {
	hashes := make([]uint32, len(x)/indexEntryBytes)
	for i := range hashes {
		hashes[i] = binary.LittleEndian.Uint32(x[i*indexEntryBytes:])
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// offsets returns the places of the items with a wanted hash, newest first.
func (x index) offsets(wanted func(hash uint32) bool) []int64 {
	var found []int64
	for at := len(x) - indexEntryBytes; at >= 0; at -= indexEntryBytes {
		if entry := binary.LittleEndian.Uint64(x[at:]); wanted(uint32(entry)) {
			found = append(found, int64(entry>>32))
		}
	}
	return slices.Compact(found)
}
