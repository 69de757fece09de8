// Package dropfilter remembers, in bounded memory, the keys whose events a client
// dropped once it could no longer list them. It may claim too many keys, never too few.
package dropfilter

import (
	"math/bits"
	"sort"
)

const (
	// Size is the length of a dense filter. Among keys of one shape, it wrongly claims
	// one in three million at 100,000 keys, and one in 500 at a million.
	Size = 2 << 20
	// FirstSize is the length of the first release's filters, which have no shape bits.
	FirstSize = 256 << 10

	positionBytes = 3
)

// Filter is a set of bits, in which each key has set its Mark. Its length tells its form:
//
//   - Size: dense, a bitmap.
//   - A smaller multiple of three: sparse, the positions of the set bits in ascending order, big-endian.
//   - FirstSize: a bitmap from the first release.
//   - 1: Everything.
//
// A filter is never changed.
type Filter []byte

// Everything claims every key.
var Everything = Filter{0xff}

// Of returns the filter of some keys.
func Of(entity string, keys ...string) Filter {
	var s Shared
	for _, key := range keys {
		s.Add(new(MarkOf(entity, key)))
	}
	return s.Filter()
}

func (f Filter) sparse() bool { return len(f)%positionBytes == 0 }

func (f Filter) position(i int) uint32 {
	p := f[i*positionBytes:]
	return uint32(p[0])<<16 | uint32(p[1])<<8 | uint32(p[2])
}

// Valid reports whether f has one of the forms, and is not empty.
func (f Filter) Valid() bool {
	if !f.sparse() {
		return len(f) == Size || len(f) == FirstSize || len(f) == len(Everything)
	}
	for i := 1; i < len(f)/positionBytes; i++ {
		if f.position(i-1) >= f.position(i) {
			return false
		}
	}
	return len(f) > 0 && len(f) < Size
}

// Has reports whether the key may have been added.
func (f Filter) Has(entity, key string) bool {
	if len(f) == len(Everything) {
		return true
	}
	mark := MarkOf(entity, key)
	if len(f) == FirstSize {
		mark = firstMarkOf(entity, key)
	}
	for _, bit := range mark.Bits() {
		if !f.hasBit(bit) {
			return false
		}
	}
	return true
}

func (f Filter) hasBit(bit uint32) bool {
	if !f.sparse() {
		return f[bit/8]&(1<<(bit%8)) != 0
	}
	n := len(f) / positionBytes
	i := sort.Search(n, func(i int) bool { return f.position(i) >= bit })
	return i < n && f.position(i) == bit
}

// Compatible reports whether two filters have a Union.
func Compatible(a, b Filter) bool { return (len(a) == FirstSize) == (len(b) == FirstSize) }

// Union returns a filter with the keys of two Compatible ones.
func Union(a, b Filter) Filter {
	switch {
	case len(a) == len(Everything) || len(b) == len(Everything):
		return Everything
	case a.sparse() && b.sparse() && len(a)+len(b) < Size:
		return mergeSparse(a, b)
	}
	size := Size
	if len(a) == FirstSize {
		size = FirstSize
	}
	bitmap := make(Filter, size)
	a.setIn(bitmap)
	b.setIn(bitmap)
	return bitmap
}

func mergeSparse(a, b Filter) Filter {
	merged := make(Filter, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if a.position(0) > b.position(0) {
			a, b = b, a
		}
		if a.position(0) < b.position(0) {
			merged = append(merged, a[:positionBytes]...)
		}
		a = a[positionBytes:]
	}
	return append(append(merged, a...), b...)
}

func (f Filter) setIn(bitmap Filter) {
	if !f.sparse() {
		for i, b := range f {
			bitmap[i] |= b
		}
		return
	}
	for i := range len(f) / positionBytes {
		bit := f.position(i)
		bitmap[bit/8] |= 1 << (bit % 8)
	}
}

// appendWord appends the positions of a word's bits to a sparse filter. first is that of its lowest bit.
func (f Filter) appendWord(first, word uint32) Filter {
	for ; word != 0; word &= word - 1 {
		bit := first + uint32(bits.TrailingZeros32(word))
		f = append(f, byte(bit>>16), byte(bit>>8), byte(bit))
	}
	return f
}
