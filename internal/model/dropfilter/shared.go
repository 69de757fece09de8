package dropfilter

import (
	"encoding/binary"
	"sync/atomic"
)

const (
	pageBytes = 4 << 10
	pageBits  = pageBytes * 8
)

type page [pageBytes / 4]atomic.Uint32

// Shared is a filter that many goroutines may add to at once, with no lock. It
// takes its memory a page at a time, so that no single call of Add is slow.
type Shared [Size / pageBytes]atomic.Pointer[page]

// Add puts a key in the filter.
func (s *Shared) Add(mark *Mark) {
	for _, bit := range mark.Bits() {
		if s.hasBit(bit) { // reading leaves the memory in every processor's cache
			continue
		}
		p := &s[bit/pageBits]
		if p.Load() == nil {
			p.CompareAndSwap(nil, new(page))
		}
		p.Load()[bit%pageBits/32].Or(1 << (bit % 32))
	}
}

// Has reports whether the key may have been added.
func (s *Shared) Has(mark *Mark) bool {
	for _, bit := range mark.Bits() {
		if !s.hasBit(bit) {
			return false
		}
	}
	return true
}

func (s *Shared) hasBit(bit uint32) bool {
	p := s[bit/pageBits].Load()
	return p != nil && p[bit%pageBits/32].Load()&(1<<(bit%32)) != 0
}

// words yields each word that has a bit set, with the position of its lowest bit.
func (s *Shared) words(yield func(first, word uint32) bool) {
	for i := range s {
		p := s[i].Load()
		for j := 0; p != nil && j < len(p); j++ {
			if word := p[j].Load(); word != 0 && !yield(uint32(i*pageBits+j*32), word) {
				return
			}
		}
	}
}

// Filter returns all keys that were added before the call, in the shorter form.
func (s *Shared) Filter() (f Filter) {
	for first, word := range s.words {
		f = f.appendWord(first, word)
		if len(f) >= Size {
			return s.dense()
		}
	}
	return f
}

func (s *Shared) dense() Filter {
	f := make(Filter, Size)
	for first, word := range s.words {
		binary.LittleEndian.PutUint32(f[first/8:], word)
	}
	return f
}
