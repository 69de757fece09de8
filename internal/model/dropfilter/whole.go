package dropfilter

import (
	"slices"
	"sort"
)

const (
	// WholeSize is the length of a dense Whole.
	WholeSize = 2 << 20
	// FirstSize is the length of the first release's filters, which have no shape bits.
	FirstSize = 256 << 10

	positionBytes = 3
	wholeProbes   = 4
	// A key's shape is which byte it has at each of its first shapeBytes places, and where it ends. The filter's first bits hold shapes.
	shapeBytes = 32
	shapeBits  = shapeBytes * 256
)

// Whole is the Bloom filter of the first three releases' clients. Any of its bits may matter to any shard, so it can't be split.
// Its length tells its form:
//
//   - WholeSize: dense, a bitmap.
//   - A smaller multiple of three: sparse, the positions of the set bits in ascending order, big-endian.
//   - FirstSize: a bitmap from the first release.
//   - 1: Everything.
//
// It is never changed.
type Whole []byte

// Everything claims every key.
var Everything = Whole{0xff}

// WholeOf returns the sparse filter of some keys, as a client of the second and third releases sends it.
func WholeOf(entity string, keys ...string) (f Whole) {
	var bits []uint32
	for _, key := range keys {
		bits = appendBits(bits, entity, key, WholeSize)
	}
	slices.Sort(bits)
	for _, bit := range slices.Compact(bits) {
		f = append(f, byte(bit>>16), byte(bit>>8), byte(bit))
	}
	return f
}

// appendBits appends the bits that stand for a key in a bitmap of a size. They come from 32-bit FNV-1a and MurmurHash3's finaliser.
func appendBits(bits []uint32, entity, key string, size uint32) []uint32 {
	h := uint32(2166136261)
	for _, part := range [...]string{entity, "\x00", key} {
		for i := range len(part) {
			h = (h ^ uint32(part[i])) * 16777619
		}
	}
	shapes := uint32(shapeBits)
	if size == FirstSize {
		shapes = 0
	}
	for i := range uint32(wholeProbes) {
		x := h + i*0x9e3779b9
		x = (x ^ x>>16) * 0x85ebca6b
		x = (x ^ x>>13) * 0xc2b2ae35
		bits = append(bits, shapes+(x^x>>16)%(size*8-shapes))
	}
	for i := range min(len(key)+1, int(shapes/256)) {
		bit := uint32(i) * 256
		if i < len(key) {
			bit += uint32(key[i])
		}
		bits = append(bits, bit)
	}
	return bits
}

// IsEverything reports whether f has that form.
func (f Whole) IsEverything() bool { return len(f) == len(Everything) }

func (f Whole) sparse() bool { return len(f)%positionBytes == 0 }

func (f Whole) position(i int) uint32 {
	p := f[i*positionBytes:]
	return uint32(p[0])<<16 | uint32(p[1])<<8 | uint32(p[2])
}

// Valid reports whether f has one of the forms, and is not empty.
func (f Whole) Valid() bool {
	if !f.sparse() {
		return len(f) == WholeSize || len(f) == FirstSize || f.IsEverything()
	}
	for i := 1; i < len(f)/positionBytes; i++ {
		if f.position(i-1) >= f.position(i) {
			return false
		}
	}
	return len(f) > 0 && len(f) < WholeSize
}

// Has reports whether the key may have been added.
func (f Whole) Has(entity, key string) bool {
	if f.IsEverything() {
		return true
	}
	var room [wholeProbes + shapeBytes]uint32
	return !slices.ContainsFunc(appendBits(room[:0], entity, key, f.denseSize()), func(bit uint32) bool { return !f.hasBit(bit) })
}

func (f Whole) denseSize() uint32 {
	if len(f) == FirstSize {
		return FirstSize
	}
	return WholeSize
}

func (f Whole) hasBit(bit uint32) bool {
	if !f.sparse() {
		return f[bit/8]&(1<<(bit%8)) != 0
	}
	n := len(f) / positionBytes
	i := sort.Search(n, func(i int) bool { return f.position(i) >= bit })
	return i < n && f.position(i) == bit
}

// Union returns a filter with the keys of both. Neither is Everything, and if one has FirstSize, the other has too or is empty.
func (f Whole) Union(other Whole) Whole {
	if f.sparse() && other.sparse() && len(f)+len(other) < WholeSize {
		return mergeLists(f, other, positionBytes)
	}
	bitmap := make(Whole, min(f.denseSize(), other.denseSize()))
	f.setIn(bitmap)
	other.setIn(bitmap)
	return bitmap
}

func (f Whole) setIn(bitmap Whole) {
	if !f.sparse() {
		setAll(bitmap, f)
		return
	}
	for i := range len(f) / positionBytes {
		bit := f.position(i)
		bitmap[bit/8] |= 1 << (bit % 8)
	}
}

// Load estimates how full the filter is.
func (f Whole) Load() Load {
	if f.sparse() {
		return bloomLoad(len(f)/positionBytes, WholeSize*8, wholeProbes)
	}
	return bloomLoad(countBits(f), len(f)*8, wholeProbes)
}
