// Package bitset has sets of small numbers, such as those of a key's facts.
package bitset

import (
	"iter"
	"math/bits"
	"slices"
)

// none is the result when there is no such member.
const none = -1

// Set is a set of facts, one bit for each. Word i holds block i, and words past its length are zero.
type Set []uint64

// BlockSize is how many facts share a word.
const BlockSize = 64

// BlocksFor returns how many blocks so many facts take.
func BlocksFor(facts int) int { return (facts + BlockSize - 1) >> 6 }

// BitIn returns the word of a block that has only fact f, which may be none or lie elsewhere.
func BitIn(block, f int) uint64 {
	if f>>6 != block {
		return 0
	}
	return 1 << (f & 63)
}

// BitsBelow returns the word of a block that has its facts below limit.
func BitsBelow(block, limit int) uint64 { return 1<<max(limit-block<<6, 0) - 1 }

// NewestIn returns the greatest fact of a block's word, which must not be empty.
func NewestIn(block int, word uint64) int { return block<<6 + bits.Len64(word) - 1 }

// Emptied returns an empty set of n words that reuses the memory of s.
func (s Set) Emptied(n int) Set {
	s = slices.Grow(s[:0], n)[:n]
	clear(s)
	return s
}

// Word returns that of a block.
func (s Set) Word(i int) uint64 {
	if uint(i) < uint(len(s)) {
		return s[i]
	}
	return 0
}

// Has reports whether f, which may be negative, is a member.
func (s Set) Has(f int) bool { return s.Word(f>>6)>>(f&63)&1 != 0 }

// Add grows the set if need be.
func (s *Set) Add(f int) {
	for len(*s) <= f>>6 {
		*s = append(*s, 0)
	}
	(*s)[f>>6] |= 1 << (f & 63)
}

// Drop removes a member.
func (s Set) Drop(f int) { s[f>>6] &^= 1 << (f & 63) }

// Include adds the members of t, which must be no longer.
func (s Set) Include(t Set) {
	for i, word := range t {
		s[i] |= word
	}
}

// Remove takes the members of t out.
func (s Set) Remove(t Set) {
	for i, word := range t[:min(len(s), len(t))] {
		s[i] &^= word
	}
}

// RemoveBelow takes out the members below a limit.
func (s Set) RemoveBelow(limit int) {
	for i := range min(len(s), BlocksFor(limit)) {
		s[i] &^= BitsBelow(i, limit)
	}
}

// Retain leaves only the members of t.
func (s Set) Retain(t Set) {
	for i := range s {
		s[i] &= t.Word(i)
	}
}

// Within reports whether t has every member.
func (s Set) Within(t Set) bool {
	for i, word := range s {
		if word&^t.Word(i) != 0 {
			return false
		}
	}
	return true
}

// Meets reports whether t has any member.
func (s Set) Meets(t Set) bool { return s.FirstCommon(t) != none }

// Count returns the number of members.
func (s Set) Count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// Trimmed returns s without the empty words at its end.
func (s Set) Trimmed() Set {
	for len(s) > 0 && s[len(s)-1] == 0 {
		s = s[:len(s)-1]
	}
	return s
}

// NextFrom returns the least member that is at least f, or none.
func (s Set) NextFrom(f int) int {
	for block := f >> 6; block < len(s); block++ {
		if word := s[block] &^ BitsBelow(block, f); word != 0 {
			return block<<6 + bits.TrailingZeros64(word)
		}
	}
	return none
}

// Members yields them newest first.
func (s Set) Members() iter.Seq[int] { return s.Common(s, 0) }

// Common yields the members that s shares with t, newest first, down to a block.
func (s Set) Common(t Set, lowest int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for block := min(len(s), len(t)) - 1; block >= lowest; block-- {
			for w := s[block] & t[block]; w != 0; {
				f := NewestIn(block, w)
				w &^= 1 << (f & 63)
				if !yield(f) {
					return
				}
			}
		}
	}
}

// FirstCommon returns the least member that s shares with t, or none.
func (s Set) FirstCommon(t Set) int {
	for block := range min(len(s), len(t)) {
		if w := s[block] & t[block]; w != 0 {
			return block<<6 + bits.TrailingZeros64(w)
		}
	}
	return none
}

// Union may change either set.
func Union(a, b Set) Set {
	if len(a) < len(b) {
		a, b = b, a
	}
	a.Include(b)
	return a
}
