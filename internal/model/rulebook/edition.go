package rulebook

import (
	"cmp"
	"math"
	"slices"
)

// A key runs under an edition of the rules. At first that is the version of its birth. A put for existing keys changes
// just its own set there, so the key's edition is then its base version with all such puts up to a later one.
// Both fit one number, in which a plain version is its own edition. See journal/rules-for-existing-keys.md.

// Edition returns that of a base with the puts for existing keys up to a later version.
func Edition(base, latest uint64) uint64 { return base<<32 | latest }

// Latest is the newest version that an edition needs.
func Latest(edition uint64) uint64 { return edition & math.MaxUint32 }

// Base is the oldest.
func Base(edition uint64) uint64 { return cmp.Or(edition>>32, edition) }

// Amendment is a set's last put for existing keys.
type Amendment struct {
	Version uint64 // or 0 if there has been none
	Text    []byte
	// Entities lists those whose keys are to take it.
	Entities []string
}

// Amend has the existing keys of some entities take a set's present file with a version. The set's own history stays as it is.
func (b Book) Amend(name string, version uint64, entities []string) {
	for i := range b {
		if b[i].Name == name {
			b[i].Amendment = Amendment{version, b[i].Text, entities}
		}
	}
}

// Amended returns the book of an edition, given those of its base and its latest version. Its sets are in the order of their puts.
func (b Book) Amended(base uint64, latest Book) Book {
	b = slices.Clone(b)
	for _, s := range latest {
		if a := s.Amendment; a.Version > base {
			b = append(slices.DeleteFunc(b, func(old Set) bool { return old.Name == s.Name }), Set{Name: s.Name, Text: a.Text, History: []Revision{{Version: a.Version}}})
		}
	}
	slices.SortStableFunc(b, func(x, y Set) int { return cmp.Compare(x.Latest().Version, y.Latest().Version) })
	return b
}
