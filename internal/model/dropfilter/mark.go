package dropfilter

import (
	"encoding/binary"
	"math/bits"

	"rove.example/rove/internal/base/codec"
)

// Buckets is how many parts a filter has. It is the most shards that a cluster can have.
const Buckets = 4096

// Mark stands for a key. It is the hash that picks the key's shard, so a node can split a filter without knowing its keys.
type Mark uint64

// MarkOf returns a key's mark.
func MarkOf(entity, key string) Mark {
	var room [256]byte
	return MarkOfName(codec.View(append(codec.Bytes(room[:0], entity), key...)))
}

// MarkOfName is MarkOf for the name of a monitor.
func MarkOfName(name string) Mark { return Mark(xxh64(codec.Unview(name))) }

// Bucket is the number of the part that would hold the key.
func (m Mark) Bucket() int { return int(m % Buckets) }

// fingerprint tells the keys of a bucket apart.
func (m Mark) fingerprint() uint32 { return uint32(m >> 32) }

const (
	prime1 uint64 = 0x9e3779b185ebca87
	prime2 uint64 = 0xc2b2ae3d27d4eb4f
	prime3 uint64 = 0x165667b19e3779f9
	prime4 uint64 = 0x85ebca77c2b2ae63
	prime5 uint64 = 0x27d4eb2f165667c5
)

// xxh64 is XXH64 with a seed of 0. It is written out, since the client library needs no other module.
func xxh64(b []byte) uint64 {
	round := func(sum, word uint64) uint64 { return bits.RotateLeft64(sum+word*prime2, 31) * prime1 }
	h, length := prime5, uint64(len(b))
	if len(b) >= 32 {
		lanes := [4]uint64{prime1, prime2, 0, 0}
		lanes[0], lanes[3] = lanes[0]+prime2, lanes[3]-prime1
		for ; len(b) >= 32; b = b[32:] {
			for i := range lanes {
				lanes[i] = round(lanes[i], binary.LittleEndian.Uint64(b[8*i:]))
			}
		}
		h = bits.RotateLeft64(lanes[0], 1) + bits.RotateLeft64(lanes[1], 7) + bits.RotateLeft64(lanes[2], 12) + bits.RotateLeft64(lanes[3], 18)
		for _, lane := range lanes {
			h = (h^round(0, lane))*prime1 + prime4
		}
	}
	for h += length; len(b) >= 8; b = b[8:] {
		h = bits.RotateLeft64(h^round(0, binary.LittleEndian.Uint64(b)), 27)*prime1 + prime4
	}
	if len(b) >= 4 {
		h, b = bits.RotateLeft64(h^uint64(binary.LittleEndian.Uint32(b))*prime1, 23)*prime2+prime3, b[4:]
	}
	for _, c := range b {
		h = bits.RotateLeft64(h^uint64(c)*prime5, 11) * prime1
	}
	h = (h ^ h>>33) * prime2
	h = (h ^ h>>29) * prime3
	return h ^ h>>32
}
