package dropfilter

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"
)

const (
	// PartSize is the length of a dense part. So a filter lists about 8 million keys, and never takes over 32 MiB.
	PartSize = 8 << 10

	fingerprintBytes = 4
	probes           = 6
)

// Part holds the keys of one bucket. While it is shorter than PartSize, it lists their fingerprints in ascending order, big-endian.
// At that length it is dense: a Bloom filter of those fingerprints.
type Part []byte

func (p Part) dense() bool { return len(p) == PartSize }

func (p Part) at(i int) uint32 { return binary.BigEndian.Uint32(p[i*fingerprintBytes:]) }

func (p Part) valid() bool {
	if len(p) == 0 || len(p) > PartSize || len(p)%fingerprintBytes != 0 {
		return false
	}
	for i := 1; i < len(p)/fingerprintBytes && !p.dense(); i++ {
		if p.at(i-1) >= p.at(i) {
			return false
		}
	}
	return true
}

// probe is the position of one of a fingerprint's bits in a dense part.
func probe(fingerprint uint32, i int) uint16 {
	return uint16(fingerprint) + uint16(i)*(uint16(fingerprint>>16)|1)
}

// search begins where even fingerprints would have this one, so it reads a few lines of the cache in place of seven.
func (p Part) search(fingerprint uint32) (place int, found bool) {
	n := len(p) / fingerprintBytes
	i := int(uint64(fingerprint) * uint64(n) >> 32)
	for i > 0 && p.at(i-1) >= fingerprint {
		i--
	}
	for i < n && p.at(i) < fingerprint {
		i++
	}
	return i * fingerprintBytes, i < n && p.at(i) == fingerprint
}

// Has reports whether a key of its bucket may have been added.
func (p Part) Has(m Mark) bool {
	if !p.dense() {
		_, found := p.search(m.fingerprint())
		return found
	}
	for i := range probes {
		if bit := probe(m.fingerprint(), i); p[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

// add changes the part in place, if it has the room.
func (p Part) add(fingerprint uint32) Part {
	if !p.dense() {
		place, found := p.search(fingerprint)
		switch {
		case found:
			return p
		case len(p)+fingerprintBytes < PartSize:
			if len(p) == cap(p) {
				p = append(make(Part, 0, min(len(p)+len(p)/16*fingerprintBytes+16, PartSize)), p...)
			}
			return slices.Insert(p, place, byte(fingerprint>>24), byte(fingerprint>>16), byte(fingerprint>>8), byte(fingerprint))
		}
		p = p.setIn(make(Part, PartSize))
	}
	for i := range probes {
		bit := probe(fingerprint, i)
		p[bit/8] |= 1 << (bit % 8)
	}
	return p
}

func (p Part) setIn(dense Part) Part {
	if p.dense() {
		setAll(dense, p)
		return dense
	}
	for i := range len(p) / fingerprintBytes {
		dense.add(p.at(i))
	}
	return dense
}

// Union returns a new part with the keys of both.
func (p Part) Union(other Part) Part {
	if !p.dense() && !other.dense() {
		if merged := p.merge(other); len(merged) < PartSize {
			return merged
		}
	}
	return other.setIn(p.setIn(make(Part, PartSize)))
}

// merge is the union of two lists. It steps through the longer, unless searching that is quicker.
func (p Part) merge(other Part) Part {
	const searchSteps = 32
	if min(len(p), len(other))*searchSteps < max(len(p), len(other)) {
		return mergeLists(p, other, fingerprintBytes)
	}
	merged := make(Part, 0, len(p)+len(other))
	for len(p) > 0 && len(other) > 0 {
		a, b := p.at(0), other.at(0)
		merged = binary.BigEndian.AppendUint32(merged, min(a, b))
		if a <= b {
			p = p[fingerprintBytes:]
		}
		if b <= a {
			other = other[fingerprintBytes:]
		}
	}
	return append(append(merged, p...), other...)
}

// Load estimates how full the part is.
func (p Part) Load() Load {
	if p.dense() {
		return bloomLoad(countBits(p), PartSize*8, probes)
	}
	keys := float64(len(p) / fingerprintBytes)
	return Load{Keys: keys, Strangers: keys / (1 << 32)}
}

// Load says how full a filter is.
type Load struct {
	Keys float64 // that were added
	// Strangers is the share of the other keys that it claims.
	Strangers float64
}

func bloomLoad(set, size int, probes float64) Load {
	fill := float64(set) / float64(size)
	return Load{Keys: -float64(size) / probes * math.Log(max(1-fill, 1/float64(size))), Strangers: math.Pow(fill, probes)}
}

// mergeLists merges two ascending lists of numbers of one width, and leaves out the repeats. One of them is usually short.
func mergeLists(short, long []byte, width int) []byte {
	if len(short) > len(long) {
		short, long = long, short
	}
	merged := make([]byte, 0, len(short)+len(long))
	for number := range slices.Chunk(short, width) {
		i, found := sort.Find(len(long)/width, func(i int) int { return bytes.Compare(number, long[i*width:][:width]) })
		merged, long = append(merged, long[:i*width]...), long[i*width:]
		if !found {
			merged = append(merged, number...)
		}
	}
	return append(merged, long...)
}

func setAll(bitmap, from []byte) {
	for i, b := range from {
		bitmap[i] |= b
	}
}

func countBits(bitmap []byte) (n int) {
	for _, b := range bitmap {
		n += bits.OnesCount8(b)
	}
	return n
}
