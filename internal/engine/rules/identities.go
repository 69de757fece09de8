package rules

// identities is a set that never changes, so the subtotals of thousands of events can share most of theirs.
// It is a binary trie with a member in each node. nil is the empty set.
type identities struct {
	member shortIdentity
	size   int
	below  [2]*identities
}

// shortIdentity is enough of an Identity that no two values have the same by chance.
type shortIdentity [16]byte

func (id *shortIdentity) bit(depth int) byte { return id[depth/8] >> (depth % 8) & 1 }

func (s *identities) count() int {
	if s == nil {
		return 0
	}
	return s.size
}

// with returns the set that also has id. s lies at a depth of the trie.
func (s *identities) with(id shortIdentity, depth int) *identities {
	if s == nil {
		return &identities{member: id, size: 1}
	}
	if s.member == id {
		return s
	}
	side := id.bit(depth)
	below := s.below[side].with(id, depth+1)
	if below == s.below[side] {
		return s
	}
	grown := *s
	grown.size, grown.below[side] = s.size+1, below
	return &grown
}

func (s *identities) union(other *identities) *identities {
	if other == nil {
		return s
	}
	return s.with(other.member, 0).union(other.below[0]).union(other.below[1])
}
