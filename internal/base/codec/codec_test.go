package codec

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzUintReadsAsTheStandardLibraryDoes(f *testing.F) {
	high := bytes.Repeat([]byte{0xff}, 9)
	for _, seed := range [][]byte{nil, {0}, {0x7f, 1}, {0x80}, {0x80, 1}, high, append(high[:9:9], 1), append(high[:9:9], 2), append(high[:9:9], 0x81, 0)} {
		f.Add(seed)
	}
	for shift := range 64 {
		f.Add(append(Uint(nil, uint64(0xdeadbeefcafef00d)>>shift), high...))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		want, n := binary.Uvarint(b)
		for _, read := range []func(*Reader) uint64{(*Reader).Uint, (*Reader).Long} {
			r := NewReader(b)
			if got := read(&r); got != want || (r.Err() == nil) != (n > 0) || n > 0 && r.Len() != len(b)-n {
				t.Errorf("%x gave %d and %v with %d bytes left, want %d from %d bytes", b, got, r.Err(), r.Len(), want, n)
			}
		}
	})
}

func TestALengthPastTheEndFails(t *testing.T) {
	for _, length := range []uint64{4, 1 << 32, 1<<64 - 1} {
		r := NewReader(append(Uint(nil, length), "abc"...))
		if got := r.Bytes(); got != nil || r.Err() == nil || r.Len() != 0 {
			t.Errorf("a length of %d gave %q and %v, with %d bytes left", length, got, r.Err(), r.Len())
		}
	}
}
