package order

import "rove.example/rove/internal/engine/bitset"

// Selection is some of the facts, such as those that match a term. What is worked out about their order hangs on it.
type Selection struct {
	facts bitset.Set
	seen  int // how many facts it covers
	// below has for each block the newest member of the blocks before it, or none.
	below  []int32
	newest int32

	shadows table // its columns as a "not" term
	trails  []*trail
}

// Reset makes it cover no facts. It must come first, and again after the graph is reset.
func (s *Selection) Reset() {
	s.seen, s.newest, s.facts, s.below = 0, none, s.facts[:0], s.below[:0]
	s.shadows.empty()
	for _, t := range s.trails {
		t.reset()
	}
}

// Seen returns the first fact that it does not cover. It must cover all before it is asked about.
func (s *Selection) Seen() int { return s.seen }

// Cover says whether that fact is a member.
func (s *Selection) Cover(member bool) {
	if s.seen%bitset.BlockSize == 0 {
		s.facts, s.below = append(s.facts, 0), append(s.below, s.newest)
	}
	if member {
		s.facts[s.seen>>6] |= 1 << (s.seen & 63)
		s.newest = int32(s.seen)
	}
	s.seen++
}

// Facts returns the members, with a word for each block that it covers. The caller must not change them.
func (s *Selection) Facts() bitset.Set { return s.facts }

// Newest returns the greatest member, or -1.
func (s *Selection) Newest() int { return int(s.newest) }

// Empty reports whether it has none.
func (s *Selection) Empty() bool { return s.newest == none }
