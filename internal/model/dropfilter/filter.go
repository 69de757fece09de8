// Package dropfilter remembers, in a fixed size, the keys whose events a client
// dropped once it could no longer list them. It may claim too many keys, never too few.
package dropfilter

// Size is the length of a filter. At 100,000 keys it wrongly claims one key in 1,000.
const Size = 256 << 10

const probes = 4

// Filter is a Bloom filter of Size bytes.
type Filter []byte

// New returns an empty filter.
func New() Filter { return make(Filter, Size) }

// Add puts a key in the filter.
func (f Filter) Add(entity, key string) {
	for _, bit := range MarkOf(entity, key) {
		f[bit/8] |= 1 << (bit % 8)
	}
}

// Has reports whether the key may have been added.
func (f Filter) Has(entity, key string) bool {
	for _, bit := range MarkOf(entity, key) {
		if f[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

// Merge adds every key of other.
func (f Filter) Merge(other Filter) {
	for i, b := range other {
		f[i] |= b
	}
}

// Mark is the bits that stand for a key.
type Mark [probes]uint32

// MarkOf uses 32-bit FNV-1a and MurmurHash3's finaliser, which clients in any language can repeat.
func MarkOf(entity, key string) (out Mark) {
	h := uint32(2166136261)
	for _, part := range [...]string{entity, "\x00", key} {
		for i := range len(part) {
			h = (h ^ uint32(part[i])) * 16777619
		}
	}
	for i := range out {
		x := h + uint32(i)*0x9e3779b9
		x = (x ^ x>>16) * 0x85ebca6b
		x = (x ^ x>>13) * 0xc2b2ae35
		out[i] = (x ^ x>>16) % (Size * 8)
	}
	return out
}
