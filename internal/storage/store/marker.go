package store

import (
	"math/rand/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// marker describes a checkpoint. Pebble holds the latest.
type marker struct {
	number     uint64
	salt       uint32 // seeds the WAL's checksums, so that no record can pose as a frame
	replayFrom point
	hotBytes   int64
	hotSum     uint32
	// filterKeys is about how many keys each filter covers, so that the first to be built has room. Format 1 lacks it.
	filterKeys [disk.NoFilter]int
}

func firstMarker() marker { return marker{salt: rand.Uint32()} }

func (m marker) encode() []byte {
	b := codec.Uint(nil, m.number)
	b = codec.Fixed32(b, m.salt)
	b = codec.Uint(b, m.replayFrom.address)
	b = codec.Uint(b, m.replayFrom.skip)
	b = codec.Uint(b, m.hotBytes)
	b = codec.Fixed32(b, m.hotSum)
	for _, keys := range m.filterKeys {
		b = codec.Uint(b, keys)
	}
	return b
}

func decodeMarker(b []byte) (marker, error) {
	r := codec.NewReader(b)
	m := marker{
		number:     r.Uint(),
		salt:       r.Fixed32(),
		replayFrom: point{address: int64(r.Uint()), skip: int64(r.Uint())},
		hotBytes:   int64(r.Uint()),
		hotSum:     r.Fixed32(),
	}
	for kind := 0; kind < len(m.filterKeys) && r.Len() > 0; kind++ {
		m.filterKeys[kind] = int(r.Uint())
	}
	return m, r.Err()
}
