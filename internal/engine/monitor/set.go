package monitor

import (
	"iter"
	"math/bits"
	"slices"
)

// set is a set of facts, one bit for each. Word i holds block i, and words past its length are zero.
type set []uint64

// blockSize is how many facts share a word.
const blockSize = 64

func blocksFor(facts int) int { return (facts + blockSize - 1) >> 6 }

// bitIn returns the word of a block that has only fact f, which may be none or lie elsewhere.
func bitIn(block, f int) uint64 {
	if f>>6 != block {
		return 0
	}
	return 1 << (f & 63)
}

// bitsBelow returns the word of a block that has its facts below limit.
func bitsBelow(block, limit int) uint64 { return 1<<max(limit-block<<6, 0) - 1 }

// newestIn returns the greatest fact of a block's word, which must not be empty.
func newestIn(block int, word uint64) int { return block<<6 + bits.Len64(word) - 1 }

// emptied returns an empty set of n words that reuses the memory of s.
func (s set) emptied(n int) set {
	s = slices.Grow(s[:0], n)[:n]
	clear(s)
	return s
}

func (s set) word(i int) uint64 {
	if uint(i) < uint(len(s)) {
		return s[i]
	}
	return 0
}

func (s set) has(f int) bool { return s.word(f>>6)>>(f&63)&1 != 0 }

// add grows the set if need be.
func (s *set) add(f int) {
	for len(*s) <= f>>6 {
		*s = append(*s, 0)
	}
	(*s)[f>>6] |= 1 << (f & 63)
}

// drop removes a member.
func (s set) drop(f int) { s[f>>6] &^= 1 << (f & 63) }

// include adds the members of t, which must be no longer.
func (s set) include(t set) {
	for i, word := range t {
		s[i] |= word
	}
}

// remove takes the members of t out.
func (s set) remove(t set) {
	for i, word := range t[:min(len(s), len(t))] {
		s[i] &^= word
	}
}

func (s set) removeBelow(limit int) {
	for i := range min(len(s), blocksFor(limit)) {
		s[i] &^= bitsBelow(i, limit)
	}
}

// retain leaves only the members of t.
func (s set) retain(t set) {
	for i := range s {
		s[i] &= t.word(i)
	}
}

// within reports whether t has every member.
func (s set) within(t set) bool {
	for i, word := range s {
		if word&^t.word(i) != 0 {
			return false
		}
	}
	return true
}

func (s set) meets(t set) bool { return s.firstCommon(t) != none }

func (s set) count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// trimmed returns s without the empty words at its end.
func (s set) trimmed() set {
	for len(s) > 0 && s[len(s)-1] == 0 {
		s = s[:len(s)-1]
	}
	return s
}

// nextFrom returns the least member that is at least f, or none.
func (s set) nextFrom(f int) int {
	for block := f >> 6; block < len(s); block++ {
		if word := s[block] &^ bitsBelow(block, f); word != 0 {
			return block<<6 + bits.TrailingZeros64(word)
		}
	}
	return none
}

// members yields them newest first.
func (s set) members() iter.Seq[int] { return s.common(s, 0) }

// common yields the members that s shares with t, newest first, down to a block.
func (s set) common(t set, lowest int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for block := min(len(s), len(t)) - 1; block >= lowest; block-- {
			for w := s[block] & t[block]; w != 0; {
				f := newestIn(block, w)
				w &^= 1 << (f & 63)
				if !yield(f) {
					return
				}
			}
		}
	}
}

// firstCommon returns the least member that s shares with t, or none.
func (s set) firstCommon(t set) int {
	for block := range min(len(s), len(t)) {
		if w := s[block] & t[block]; w != 0 {
			return block<<6 + bits.TrailingZeros64(w)
		}
	}
	return none
}

// withList grows lists to have an index i. The new lists are empty, and reuse old memory.
func withList[L ~[]T, T any](lists []L, i int) []L {
	for n := len(lists); n <= i; n++ {
		lists = slices.Grow(lists, 1)[:n+1]
		lists[n] = lists[n][:0]
	}
	return lists
}
