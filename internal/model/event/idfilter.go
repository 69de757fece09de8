package event

import (
	"cmp"

	"github.com/cespare/xxhash/v2"
)

// IDFilter is a Bloom filter of ids in one word, which is stored. The zero value knows nothing, so it may have any id.
type IDFilter uint64

// NoIDs is the filter that has none. No id uses its bit, which an inherited filter lacks.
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

// Inherit returns a filter that also has the ids of another, which must not be NoIDs.
func (f IDFilter) Inherit(other IDFilter) IDFilter {
	const all = NoIDs - 1
	return (cmp.Or(f, all) | cmp.Or(other, all)) &^ NoIDs
}

// Inherited reports whether the filter comes from Inherit.
func (f IDFilter) Inherited() bool { return f != 0 && f&NoIDs == 0 }
