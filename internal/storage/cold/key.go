package cold

import (
	"encoding/binary"
	"math/bits"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// A row's key is its space, big-endian in prefixBytes, and then its name.
const prefixBytes = 3

func appendKey(b []byte, space disk.Space, name string) []byte {
	return append(append(b, byte(space>>16), byte(space>>8), byte(space)), name...)
}

func spaceOf(key []byte) disk.Space {
	return disk.Space(key[0])<<16 | disk.Space(binary.BigEndian.Uint16(key[1:]))
}

func nameOf(key []byte) string { return codec.View(key[prefixBytes:]) }

// headOf is the first eight bytes of a key's name. In one space, a greater key never has a smaller head.
func headOf(key []byte) uint64 {
	var head [8]byte
	copy(head[:], key[prefixBytes:])
	return binary.BigEndian.Uint64(head[:])
}

func sharedLen(a, b []byte) (n int) {
	for ; n+8 <= len(a) && n+8 <= len(b); n += 8 {
		if differs := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differs != 0 {
			return n + bits.TrailingZeros64(differs)/8
		}
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// separator returns the shortest start of a key that has its space, and is above the key before it.
func separator(before, key []byte) []byte { return key[:max(prefixBytes, sharedLen(before, key)+1)] }
