package progress

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
)

// PromisesPart is the part under whose number the cluster keeps a log's Promises. No log has it.
const PromisesPart = math.MaxUint32 - 1

// Promises binds to a mapping the records that a program has been told about, and that some entity has yet to read.
//
// A connector tells of a record only once it has seen one view with both the promise and its own mapping in the part's cursor.
// A reader looks at the promises after it has stored its cursor. So it sees each promise that counts under another mapping.
type Promises struct {
	// Log differs for one that was made anew.
	Log string `json:"log"`
	// Texts has the mappings by their digests.
	Texts map[uint64]string `json:"texts"`
	// Ranges has for each part some that do not overlap, in their order.
	Ranges map[int32][]Range `json:"ranges"`
}

// Range is the offsets from From on and before To.
type Range struct {
	From    int64  `json:"from"`
	To      int64  `json:"to"`
	Mapping uint64 `json:"mapping"`
}

// ParsePromises returns none for the text of another log, or for an empty one.
func ParsePromises(text, log string) *Promises {
	p := new(Promises)
	if json.Unmarshal([]byte(text), p) != nil || p.Log != log || p.Texts == nil || p.Ranges == nil {
		return &Promises{Log: log, Texts: map[uint64]string{}, Ranges: map[int32][]Range{}}
	}
	return p
}

func (p *Promises) String() string {
	text, _ := json.Marshal(p) // numbers and strings can't fail
	return string(text)
}

// MappingAt returns the mapping to which a record is bound, or 0.
func (p *Promises) MappingAt(part int32, offset int64) uint64 {
	for _, r := range p.Ranges[part] {
		if r.From <= offset && offset < r.To {
			return r.Mapping
		}
	}
	return 0
}

// Honour is due before a reader with a cursor reads a part. The cursor then tells of other mappings' records once their promises are gone.
func (p *Promises) Honour(part int32, c *Cursor) {
	for _, r := range p.Ranges[part] {
		if r.Mapping != c.Mapping {
			c.Patchy = max(c.Patchy, r.To)
		}
	}
}

// Standing says whether a connector may tell a program which events a record gives.
type Standing int

// The standings.
const (
	Unbound Standing = iota // it must first store a promise
	Bound                   // it may
	Foreign                 // the record is or was read under another mapping, for all that is known
)

// Standing judges a record for a mapping. The part's cursor, which may be nil, must be from the same view.
func (p *Promises) Standing(part int32, offset int64, c *Cursor, mapping uint64) Standing {
	switch promised := p.MappingAt(part, offset); {
	case promised != 0 && promised != mapping, c != nil && (c.Mapping != mapping || offset < c.Patchy):
		return Foreign
	case promised != 0, c != nil && offset < c.Offset:
		return Bound
	}
	return Unbound
}

// Add binds those records of a range that are not bound yet, and any between them and that mapping's others.
func (p *Promises) Add(part int32, wanted Range, text string) {
	all := slices.Clone(p.Ranges[part])
	for _, r := range p.Ranges[part] {
		all = append(all, Range{wanted.From, min(wanted.To, r.From), wanted.Mapping})
		wanted.From = max(wanted.From, r.To)
	}
	all = slices.DeleteFunc(append(all, wanted), func(r Range) bool { return r.From >= r.To })
	slices.SortFunc(all, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	var joined []Range
	for _, r := range all {
		if last := len(joined) - 1; last >= 0 && joined[last].Mapping == r.Mapping {
			joined[last].To = r.To
		} else {
			joined = append(joined, r)
		}
	}
	p.Ranges[part], p.Texts[wanted.Mapping] = joined, text
}

// Prune forgets what every entity has read, as a function tells for each part.
func (p *Promises) Prune(readBefore func(part int32) int64) {
	used := map[uint64]bool{}
	for part, ranges := range p.Ranges {
		offset := readBefore(part)
		ranges = slices.DeleteFunc(ranges, func(r Range) bool { return r.To <= offset })
		for i, r := range ranges {
			ranges[i].From, used[r.Mapping] = max(r.From, offset), true
		}
		if p.Ranges[part] = ranges; len(ranges) == 0 {
			delete(p.Ranges, part)
		}
	}
	maps.DeleteFunc(p.Texts, func(digest uint64, _ string) bool { return !used[digest] })
}
