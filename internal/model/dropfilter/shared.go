package dropfilter

import (
	"encoding/binary"
	"sync/atomic"
)

// Shared is a filter that many goroutines may use at once, with no lock.
type Shared [Size / 4]atomic.Uint32

// Add puts a key in the filter.
func (s *Shared) Add(mark Mark) {
	if !s.Has(mark) { // reading leaves the memory in every processor's cache
		for _, bit := range mark {
			s[bit/32].Or(1 << (bit % 32))
		}
	}
}

// Has reports whether the key may have been added.
func (s *Shared) Has(mark Mark) bool {
	all := uint32(1)
	for _, bit := range mark {
		all &= s[bit/32].Load() >> (bit % 32)
	}
	return all == 1
}

// Copy returns a Filter with all keys that were added before the call.
func (s *Shared) Copy() Filter {
	f := New()
	for i := range s {
		binary.LittleEndian.PutUint32(f[4*i:], s[i].Load())
	}
	return f
}
