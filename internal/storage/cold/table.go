package cold

import (
	"bytes"
	"slices"
	"sync/atomic"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
)

// table is some sorted rows that never change, and what memory holds about them.
type table struct {
	filter            atomic.Pointer[filter] // if it has one, and that fits the memory
	smallest, largest []byte
	spaces            []disk.Space // in order
	sections          []section    // for each of those
	size              int64        // on disk
	weight            int64        // of its sections
	filterBytes       int
	deletions         bool
	versions          atomic.Int32 // that have it and are in use
	*file
}

// section describes a table's rows of one space.
type section struct {
	firstHead, lastHead uint64
	// weight stands for the work of merging them: their bytes, and rowWeight for each.
	weight int64
}

const rowWeight = 8

func (t *table) section(space disk.Space) *section {
	if i, found := slices.BinarySearch(t.spaces, space); found {
		return &t.sections[i]
	}
	return nil
}

func (t *table) sizeOf(s *section) int64 {
	return int64(float64(t.size) * float64(s.weight) / float64(t.weight))
}

// probe is a key that is looked for.
type probe struct {
	key    []byte
	space  disk.Space
	family disk.Family
	hash   uint64
}

func (c *Tables) probe(key []byte) probe {
	space := spaceOf(key)
	return probe{key, space, c.options.FamilyOf(space), hashKey(key)}
}

func (t *table) prefetch(p *probe) {
	if f := t.filter.Load(); f != nil {
		prefetch.Slice((*f)[f.lineOf(p.hash):][:1])
	}
}

func (t *table) mayHave(p *probe) bool {
	if f := t.filter.Load(); f != nil && !f.mayHave(p.hash) {
		return false
	}
	s, head := t.section(p.space), headOf(p.key)
	return s != nil && s.firstHead <= head && head <= s.lastHead &&
		bytes.Compare(t.smallest, p.key) <= 0 && bytes.Compare(p.key, t.largest) <= 0
}
