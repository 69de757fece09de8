package event

import "github.com/cespare/xxhash/v2"

// IDFilter is a Bloom filter of ids in one word, which is stored. The zero value knows nothing, so it may have any id.
type IDFilter uint64

// NoIDs is the filter that has none. No id uses its bit.
const NoIDs IDFilter = 1 << filterBits

const filterBits, bitsPerID = 63, 5

// With returns the filter that has an id too.
func (f IDFilter) With(id ID) IDFilter {
	if f == 0 {
		return f
	}
	var digest xxhash.Digest
	digest.ResetWithSeed(id.Seq)
	_, _ = digest.WriteString(id.Source) // it never fails
	hash := digest.Sum64()
	for range bitsPerID {
		f |= 1 << (hash % filterBits)
		hash /= filterBits
	}
	return f
}

// MayHave is true for every id that was added, and for some others.
func (f IDFilter) MayHave(id ID) bool { return f.With(id) == f }
