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
