package event

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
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
	seedDigits uint64 = 0x6c62272e07bb0142
	seedArray  uint64 = 0x1d8e4e27c47d124f
	seedObject uint64 = 0x2d358dccaa6c78a5
	hashTrue   uint64 = 0x8bb84b93962eacc9
	hashFalse  uint64 = 0x4b33a62ed433d4a3
	hashNull   uint64 = 0x4d5a2da51de1aa47
)

const mixer = 0x9e3779b97f4a7c15

// mix folds v into the running hash h.
func mix(h, v uint64) uint64 { return mixBy(h^v, mixer) }

func mixBy(v, factor uint64) uint64 {
	hi, lo := bits.Mul64(v, factor)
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

// patterns has the constants of plainString. From memory, each takes one instruction less for every word.
var patterns = struct{ flip, belowQuote, backslash, one, high, odd uint64 }{
	0x02 * eachByte, 0x21 * eachByte, '\\' * eachByte, eachByte, highBits, mixer,
}

// plainString reads the string whose opening quote is b[i], eight bytes at a time, if it is ASCII and has
// no escapes. Otherwise next is 0. It calls nothing, which spares it a frame: most of an event goes through it.
func plainString(b []byte, i int) (h uint64, next int) {
	h, p := seedString, &patterns
	for i++; ; i += 8 {
		var w uint64
		switch {
		case uint(i)+8 <= uint(len(b)):
			// The compiler cannot see that the line above is the bounds check, and its own costs a tenth of the scan.
			w = binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(b)), i))[:])
		case len(b) >= 8:
			w = binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(b)), len(b)-8))[:]) >> (8 * uint(i+8-len(b)))
		default:
			return 0, 0
		}
		stop := ((w ^ p.flip - p.belowQuote) | (w ^ p.backslash - p.one) | w) & p.high
		if stop == 0 {
			h = mixBy(h^w, p.odd)
			continue
		}
		n := uint(bits.TrailingZeros64(stop)) & 56
		if byte(w>>n) != '"' {
			return 0, 0
		}
		return mixBy(h^(w&(1<<n-1)|uint64(n)<<53), p.odd), i + int(n>>3) + 1
	}
}

// scanString reads the string whose opening quote is b[i].
func scanString(b []byte, i int) (h uint64, next int, escaped bool) {
	h, next = plainString(b, i)
	if next == 0 {
		return otherString(b, i)
	}
	return h, next, false
}

// scanValue reads any value.
func scanValue(b []byte, i int) (h uint64, next int) { return new(scanner).value(b, i, 0) }

// scanner notes whether its text is Irregular.
type scanner struct{ irregular bool }

// value is scanValue. depth counts the arrays and objects around it.
func (s *scanner) value(b []byte, i, depth int) (h uint64, next int) {
	switch at(b, i) {
	case '"':
		h, next, escaped := scanString(b, i)
		s.irregular = s.irregular || escaped
		return h, next
	case '{':
		return s.object(b, i, depth)
	case '[':
		return s.array(b, i, depth)
	case 't':
		return hashTrue, scanWord(b, i, "true")
	case 'f':
		return hashFalse, scanWord(b, i, "false")
	case 'n':
		return hashNull, scanWord(b, i, "null")
	}
	n, next := scanNumber(b, i)
	s.irregular = s.irregular || n.kind == seedDigits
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

// object adds up its members' hashes, so that their order does not count. Of two with one name, only the last does.
func (s *scanner) object(b []byte, i, depth int) (h uint64, next int) {
	if depth >= MaxDepth {
		return 0, ^i
	}
	i = skipSpace(b, i+1)
	if at(b, i) == '}' {
		return emptyObject, i + 1
	}
	var room [40]member
	members, names, mayRepeat := room[:0], [4]uint64{}, false
	for {
		if at(b, i) != '"' {
			return 0, ^i
		}
		name, next := plainString(b, i)
		if next == 0 {
			var escaped bool
			name, next, escaped = otherString(b, i)
			if s.irregular = s.irregular || escaped; next < 0 {
				return 0, next
			}
		}
		// Most JSON has no spaces.
		i = next
		if at(b, i) != ':' {
			i = skipSpace(b, i)
			if at(b, i) != ':' {
				return 0, ^i
			}
		}
		value, next := uint64(0), 0
		if at(b, i+1) == '"' {
			value, next = plainString(b, i+1)
		}
		if next == 0 {
			value, next = s.value(b, skipSpace(b, i+1), depth+1)
			if next < 0 {
				return 0, next
			}
		}
		word, bit := &names[name>>62], uint64(1)<<(name&63)
		mayRepeat = mayRepeat || *word&bit != 0 && mayHaveName(members, name)
		members = append(members, member{name, memberHash(name, value)})
		*word |= bit
		if at(b, next) == ',' && at(b, next+1) == '"' {
			i = next + 1
			continue
		}
		i = skipSpace(b, next)
		switch at(b, i) {
		case ',':
			i = skipSpace(b, i+1)
		case '}':
			s.irregular = s.irregular || mayRepeat
			return hashMembers(members, mayRepeat), i + 1
		default:
			return 0, ^i
		}
	}
}

// member holds the hash of a member's name, and that of the whole.
type member struct{ name, hash uint64 }

func memberHash(name, value uint64) uint64 { return mix(name*3, value) }

// mayHaveName is exact for a small object. Two of its names may share a bit in every event, and sorting costs as much as reading.
func mayHaveName(members []member, name uint64) bool {
	const few = 64
	return len(members) > few || slices.ContainsFunc(members, func(m member) bool { return m.name == name })
}

// hashMembers may reorder them.
func hashMembers(members []member, mayRepeat bool) uint64 {
	if mayRepeat {
		slices.SortStableFunc(members, func(a, b member) int { return cmp.Compare(a.name, b.name) })
	}
	var sum uint64
	for i, m := range members {
		if i+1 == len(members) || members[i+1].name != m.name {
			sum += m.hash
		}
	}
	return mix(seedObject, sum)
}

func (s *scanner) array(b []byte, i, depth int) (h uint64, next int) {
	if depth >= MaxDepth {
		return 0, ^i
	}
	h = seedArray
	i = skipSpace(b, i+1)
	if at(b, i) == ']' {
		return h, i + 1
	}
	for {
		var item uint64
		item, i = s.value(b, i, depth+1)
		if i < 0 {
			return 0, i
		}
		h = mix(h*3, item)
		i = skipSpace(b, i)
		switch at(b, i) {
		case ',':
			i = skipSpace(b, i+1)
		case ']':
			return h, i + 1
		default:
			return 0, ^i
		}
	}
}
