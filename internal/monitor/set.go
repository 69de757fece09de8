package monitor

import (
	"math/bits"
	"slices"
)

// set is a set of facts, one bit for each. Words past its length are zero.
type set []uint64

func wordsFor(facts int) int { return (facts + 63) >> 6 }

// emptied returns an empty set of n words that reuses the memory of s.
func (s set) emptied(n int) set {
	s = slices.Grow(s[:0], n)[:n]
	clear(s)
	return s
}

func (s set) word(i int) uint64 {
	if i < len(s) {
		return s[i]
	}
	return 0
}

func (s set) has(f int) bool { return s.word(f>>6)>>(f&63)&1 != 0 }
func (s set) add(f int)      { s[f>>6] |= 1 << (f & 63) }
func (s set) remove(f int)   { s[f>>6] &^= 1 << (f & 63) }

// include adds the members of t, which must not be longer than s.
func (s set) include(t set) {
	s = s[:len(t)]
	for i, w := range t {
		s[i] |= w
	}
}

func (s set) covers(t set) bool {
	for i, w := range slices.Backward(t) {
		if w&^s.word(i) != 0 {
			return false
		}
	}
	return true
}

func (s set) meets(t set) bool {
	for i := range min(len(s), len(t)) {
		if s[i]&t[i] != 0 {
			return true
		}
	}
	return false
}

// keep removes the members that t lacks, and reports whether there were any.
func (s set) keep(t set) bool {
	var removed uint64
	t = t[:min(len(s), len(t))]
	for i, w := range t {
		removed |= s[i] &^ w
		s[i] &= w
	}
	return s.keepBelow(len(t)<<6) || removed != 0
}

// exclude removes the members of t, and reports whether there were any.
func (s set) exclude(t set) bool {
	var removed uint64
	for i := range min(len(s), len(t)) {
		removed |= s[i] & t[i]
		s[i] &^= t[i]
	}
	return removed != 0
}

// keepBelow removes f and all later facts, and reports whether there were any.
func (s set) keepBelow(f int) bool {
	var removed uint64
	for i, mask := f>>6, ^uint64(0)<<(f&63); i < len(s); i, mask = i+1, ^uint64(0) {
		removed |= s[i] & mask
		s[i] &^= mask
	}
	return removed != 0
}

// before returns the greatest member below f, or none.
func (s set) before(f int) int {
	f = min(f, len(s)<<6) - 1
	for i, mask := f>>6, ^uint64(0)>>(63-f&63); i >= 0; i, mask = i-1, ^uint64(0) {
		if w := s[i] & mask; w != 0 {
			return i<<6 + bits.Len64(w) - 1
		}
	}
	return none
}

func (s set) last() int { return s.before(len(s) << 6) }

// dropUpToFirst removes the members that are not above the least member of t.
func (s set) dropUpToFirst(t set) {
	for i := range min(len(s), len(t)) {
		if s[i] &^= t[i] ^ (t[i] - 1); t[i] != 0 {
			return
		}
	}
}

func (s set) count() (n int) {
	for _, w := range s {
		n += bits.OnesCount64(w)
	}
	return n
}
