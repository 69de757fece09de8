package dropfilter

const (
	probes = 4
	// A key's shape is which byte it has at each of its first shapeBytes places, and where it ends. The filter's
	// first bits hold shapes, so that even a full filter spares keys with another prefix, alphabet or length.
	shapeBytes = 32
	shapeBits  = shapeBytes * 256
)

// Mark is the bits that stand for a key: a Bloom filter's probes, and then its shape.
type Mark struct {
	bits  [probes + shapeBytes]uint32
	count int
}

// Bits returns their positions.
func (m *Mark) Bits() []uint32 { return m.bits[:m.count] }

// MarkOf returns a key's mark.
func MarkOf(entity, key string) Mark {
	m := Mark{count: probes + min(len(key)+1, shapeBytes)}
	for i, x := range hashes(entity, key) {
		m.bits[i] = shapeBits + x%(Size*8-shapeBits)
	}
	for i := range m.count - probes {
		m.bits[probes+i] = uint32(i) * 256
		if i < len(key) {
			m.bits[probes+i] += uint32(key[i])
		}
	}
	return m
}

// firstMarkOf is MarkOf in a filter of FirstSize.
func firstMarkOf(entity, key string) Mark {
	m := Mark{count: probes}
	for i, x := range hashes(entity, key) {
		m.bits[i] = x % (FirstSize * 8)
	}
	return m
}

// hashes uses 32-bit FNV-1a and MurmurHash3's finaliser, which clients in any language can repeat.
func hashes(entity, key string) (out [probes]uint32) {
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
		out[i] = x ^ x>>16
	}
	return out
}
