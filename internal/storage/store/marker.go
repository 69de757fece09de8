package store

import (
	"math/rand/v2"

	"rove.example/rove/internal/base/codec"
)

// marker describes a checkpoint. The cold tables hold the latest.
type marker struct {
	number     uint64
	salt       uint32 // seeds the WAL's checksums, so that no record can pose as a frame
	replayFrom point
	hotBytes   int64
	hotSum     uint32
}

func firstMarker() marker { return marker{salt: rand.Uint32()} }

func (m marker) encode() []byte {
	b := codec.Uint(nil, m.number)
	b = codec.Fixed32(b, m.salt)
	b = codec.Uint(b, m.replayFrom.address)
	b = codec.Uint(b, m.replayFrom.skip)
	b = codec.Uint(b, m.hotBytes)
	b = codec.Fixed32(b, m.hotSum)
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
	return m, r.Err()
}
