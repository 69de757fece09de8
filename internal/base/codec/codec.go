// Package codec holds the primitives of rove's binary formats: varints,
// fixed-width integers and length-prefixed bytes.
package codec

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"unsafe"
)

// ErrMalformed reports input that ends early or holds an impossible value.
var ErrMalformed = errors.New("malformed or truncated data")

// Uint appends v as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](b []byte, v T) []byte {
	if uint64(v) < 0x80 {
		return append(b, byte(v))
	}
	return binary.AppendUvarint(b, uint64(v))
}

// Fixed32 appends v as four bytes.
func Fixed32(b []byte, v uint32) []byte { return binary.LittleEndian.AppendUint32(b, v) }

// Fixed64 appends v as eight bytes.
func Fixed64(b []byte, v uint64) []byte { return binary.LittleEndian.AppendUint64(b, v) }

// Bool appends v as one byte.
func Bool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// Bytes appends v behind its length.
func Bytes[T ~string | ~[]byte](b []byte, v T) []byte { return append(Uint(b, len(v)), v...) }

// View returns b as a string without copying. The string is valid only while b is unchanged.
func View(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Reader decodes what the append functions wrote. After the first failure every
// read returns zero, so callers check Err once, at the end.
//
// It has four words, since the compiler builds a larger value apart and then copies it, which waits for all earlier writes to memory.
type Reader struct {
	data   []byte
	at     uint32 // a number, since moving a pointer on costs more
	failed bool
}

// NewReader reads less than 4 GiB from b. For more, go on with a new one for its Rest.
func NewReader(b []byte) Reader { return Reader{data: b} }

// Err reports whether any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.at, r.failed = nil, 0, true }

// Len is the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - int(r.at) }

// Rest returns the unread bytes without consuming them.
func (r *Reader) Rest() []byte { return r.data[r.at:] }

// Uint reads a varint.
func (r *Reader) Uint() (v uint64) {
	for at, shift := r.at, 0; int(at) < len(r.data); at, shift = at+1, shift+7 {
		b := uint64(r.data[at])
		if shift == 63 && b > 1 {
			break
		}
		v |= b & 0x7f << (shift & 63)
		if b < 0x80 {
			r.at = at + 1
			return v
		}
	}
	r.Fail()
	return 0
}

// Long is Uint for a number that usually has several bytes, such as a time. It reads them all at once.
func (r *Reader) Long() uint64 {
	const more = 0x8080808080808080
	if r.Len() < 8 {
		return r.Uint()
	}
	word := binary.LittleEndian.Uint64(r.data[r.at:])
	ends := ^word & more
	if ends == 0 {
		return r.Uint()
	}
	r.at += uint32(bits.TrailingZeros64(ends)+1) / 8
	word &= (ends ^ (ends - 1)) &^ more
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// Below reads a varint that must be less than limit.
func (r *Reader) Below(limit int) int {
	v := r.Uint()
	if limit <= 0 || v >= uint64(limit) {
		r.Fail()
		return 0
	}
	return int(v)
}

// Count reads the length of a list whose items take at least a byte each, so
// that a bad length cannot cause a large allocation.
func (r *Reader) Count() int { return r.Below(r.Len()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads one byte as a truth value.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Fixed32 reads four bytes.
func (r *Reader) Fixed32() uint32 {
	if b := r.Take(4); b != nil {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

// Fixed64 reads eight bytes.
func (r *Reader) Fixed64() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Take reads n bytes. The result aliases the input.
func (r *Reader) Take(n int) []byte {
	if uint(n) > uint(r.Len()) {
		r.Fail()
		return nil
	}
	from := int(r.at)
	r.at += uint32(n)
	return r.data[from : from+n : from+n]
}

// Bytes reads length-prefixed bytes. The result aliases the input.
func (r *Reader) Bytes() []byte {
	data, from := r.data, uint(r.at)+1
	if from <= uint(len(data)) && data[from-1] < 0x80 { // most are that short
		if to := from + uint(data[from-1]); to <= uint(len(data)) {
			r.at = uint32(to)
			return data[from:to:to]
		}
	}
	return r.Take(int(min(r.Uint(), math.MaxInt)))
}

// View reads a length-prefixed string that aliases the input.
func (r *Reader) View() string { return View(r.Bytes()) }

// Text reads a length-prefixed string and copies it.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Unview returns s as bytes without copying. The bytes must not be changed.
func Unview(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
