package cold

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// filter is a Bloom filter in which a key sets one bit in each of the eight words of one cache line.
// With 10 bits for a key it passes 1.1% of absent keys, with 16 bits 0.09%, and with 20 bits 0.03%.
type filter []byte

const lineBytes = 64

func hashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// appendFilter appends the filter of some hashes.
func appendFilter(b []byte, hashes []uint64, bitsPerKey int) []byte {
	start := len(b)
	b = append(b, make([]byte, (len(hashes)*bitsPerKey/8/lineBytes+1)*lineBytes)...)
	for _, hash := range hashes {
		line, picks := filter(b[start:]).locate(hash)
		for word := 0; word < lineBytes; word, picks = word+8, picks<<6 {
			line[word+int(picks>>61)] |= 1 << (picks >> 58 & 7)
		}
	}
	return b
}

// locate returns a hash's line, and from the top down six bits for each word.
func (f filter) locate(hash uint64) (line *[lineBytes]byte, picks uint64) {
	return (*[lineBytes]byte)(f[f.lineOf(hash):]), hash * 0x9e3779b97f4a7c15
}

// lineOf returns where a hash's line begins.
func (f filter) lineOf(hash uint64) uint64 {
	number, _ := bits.Mul64(hash, uint64(len(f)/lineBytes))
	return number * lineBytes
}

func (f filter) mayHave(hash uint64) bool {
	line, picks := f.locate(hash)
	all := uint64(1)
	for word := 0; word < lineBytes; word, picks = word+8, picks<<6 {
		all &= binary.LittleEndian.Uint64(line[word:]) >> (picks >> 58)
	}
	return all != 0 // with one branch, which is seldom taken, the processor fetches the lines of several filters at once
}
