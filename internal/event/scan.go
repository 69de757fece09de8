package event

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
	"unsafe"
)

// The scanner checks JSON and hashes it by value in one pass. Each function
// takes the offset where a value starts and returns the offset just past it.
// A negative offset, ^i, means that the text is wrong at byte i.

// MaxDepth is how deeply arrays and objects may nest inside one field.
// No event of 64 KiB can reach it.
const MaxDepth = 32 << 10

// Each kind of value hashes from its own seed. Digests are stored in monitor
// states, so these constants are part of the disk format.
const (
	seedString uint64 = 0xa0761d6478bd642f
	seedNumber uint64 = 0xe7037ed1a0b428db
	seedFloat  uint64 = 0x8ebc6af09c88c6e3
	seedMinus  uint64 = 0x589965cc75374cc3
	seedArray  uint64 = 0x1d8e4e27c47d124f
	seedObject uint64 = 0x2d358dccaa6c78a5
	hashTrue   uint64 = 0x8bb84b93962eacc9
	hashFalse  uint64 = 0x4b33a62ed433d4a3
	hashNull   uint64 = 0x4d5a2da51de1aa47
)

// mix folds v into the running hash h.
func mix(h, v uint64) uint64 {
	hi, lo := bits.Mul64(h^v, 0x9e3779b97f4a7c15)
	return hi ^ lo
}

// hashText is the hash that scanString gives for any spelling of s.
func hashText(s []byte) uint64 {
	h := seedString
	for ; len(s) >= 8; s = s[8:] {
		h = mix(h, binary.LittleEndian.Uint64(s))
	}
	return mix(h, lastWord(s, 0)|uint64(len(s))<<56)
}

// lastWord loads the fewer than eight bytes from b[i] on, padded with zeros.
func lastWord(b []byte, i int) (w uint64) {
	if n := len(b); n >= 8 {
		return binary.LittleEndian.Uint64(b[n-8:]) >> (8 * uint(i+8-n))
	}
	for j := len(b) - 1; j >= i; j-- {
		w = w<<8 | uint64(b[j])
	}
	return w
}

const (
	eachByte = 0x0101010101010101
	highBits = 0x80 * eachByte
)

// stops sets the high bit of the first byte of w that is a quote, a backslash
// or a control character. Bits above that one mean nothing.
func stops(w uint64) uint64 {
	// Flipping bit 1 puts the quote, 0x22, right after the control characters.
	return (((w ^ 0x02*eachByte) - 0x21*eachByte) | ((w ^ '\\'*eachByte) - eachByte)) &^ w & highBits
}

// at returns b[i], or 0 outside b.
func at(b []byte, i int) byte {
	if uint(i) < uint(len(b)) {
		return b[i]
	}
	return 0
}

func skipSpace(b []byte, i int) int {
	for uint(i) < uint(len(b)) && b[i] <= ' ' && (b[i] == ' ' || b[i] == '\t' || b[i] == '\n' || b[i] == '\r') {
		i++
	}
	return i
}

// scanString reads the string whose opening quote is b[i], eight bytes at a time.
func scanString(b []byte, i int) (h uint64, next int, escaped bool) {
	i++
	start := i
	h = seedString
	var w, seen, stop uint64
	for ; ; i += 8 {
		if uint(i)+8 <= uint(len(b)) {
			// The compiler cannot see that the line above is the bounds check, and its own costs a tenth of the scan.
			w = binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(b)), i))[:])
		} else {
			w = lastWord(b, i)
		}
		if stop = stops(w); stop != 0 {
			break
		}
		h = mix(h, w)
		seen |= w
	}
	n := uint(bits.TrailingZeros64(stop)) >> 3 & 7
	i += int(n)
	if byte(w>>(8*n)) != '"' {
		h, next = scanEscaped(b, start, i)
		return h, next, true
	}
	w &= 1<<(8*n) - 1
	if (seen|w)&highBits != 0 && !utf8.Valid(b[start:i]) {
		return 0, ^firstInvalid(b, start), false
	}
	return mix(h, w|uint64(n)<<56), i + 1, false
}

// scanValue reads any value. depth counts the arrays and objects around it.
func scanValue(b []byte, i, depth int) (h uint64, next int) {
	switch at(b, i) {
	case '"':
		h, next, _ = scanString(b, i)
		return h, next
	case '{':
		return scanObject(b, i, depth)
	case '[':
		return scanArray(b, i, depth)
	case 't':
		return hashTrue, scanWord(b, i, "true")
	case 'f':
		return hashFalse, scanWord(b, i, "false")
	case 'n':
		return hashNull, scanWord(b, i, "null")
	}
	n, next := scanNumber(b, i)
	return mix(n.kind, n.bits), next
}

func scanWord(b []byte, i int, word string) int {
	if end := i + len(word); end <= len(b) && string(b[i:end]) == word {
		return end
	}
	return ^i
}

// emptyObject is the hash of {}, and of attributes that are left out.
var emptyObject = mix(seedObject, 0)

// scanObject adds up its members' hashes, so that their order does not count.
func scanObject(b []byte, i, depth int) (h uint64, next int) {
	if depth >= MaxDepth {
		return 0, ^i
	}
	if i = skipSpace(b, i+1); at(b, i) == '}' {
		return emptyObject, i + 1
	}
	for {
		if at(b, i) != '"' {
			return 0, ^i
		}
		var name, value uint64
		if name, i, _ = scanString(b, i); i < 0 {
			return 0, i
		}
		if i = skipSpace(b, i); at(b, i) != ':' {
			return 0, ^i
		}
		if i = skipSpace(b, i+1); at(b, i) == '"' {
			value, i, _ = scanString(b, i)
		} else {
			value, i = scanValue(b, i, depth+1)
		}
		if i < 0 {
			return 0, i
		}
		h += mix(name*3, value)
		switch i = skipSpace(b, i); at(b, i) {
		case ',':
			i = skipSpace(b, i+1)
		case '}':
			return mix(seedObject, h), i + 1
		default:
			return 0, ^i
		}
	}
}

func scanArray(b []byte, i, depth int) (h uint64, next int) {
	if depth >= MaxDepth {
		return 0, ^i
	}
	h = seedArray
	if i = skipSpace(b, i+1); at(b, i) == ']' {
		return h, i + 1
	}
	for {
		var item uint64
		if item, i = scanValue(b, i, depth+1); i < 0 {
			return 0, i
		}
		h = mix(h*3, item)
		switch i = skipSpace(b, i); at(b, i) {
		case ',':
			i = skipSpace(b, i+1)
		case ']':
			return h, i + 1
		default:
			return 0, ^i
		}
	}
}
