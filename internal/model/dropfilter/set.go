package dropfilter

import (
	"cmp"
	"slices"
)

// insertsPerUnion is how many keys are cheaper to insert one by one than to merge.
const insertsPerUnion = 16

// Set is the parts of a filter that grows in place, for one goroutine. It owns their bytes.
type Set []bucketPart

type bucketPart struct {
	bucket int
	keys   Part
}

func (s Set) find(bucket int) (int, bool) {
	return slices.BinarySearchFunc(s, bucket, func(p bucketPart, bucket int) int { return cmp.Compare(p.bucket, bucket) })
}

// part makes room for a bucket that has none.
func (s *Set) part(bucket int) *Part {
	i, found := s.find(bucket)
	if !found {
		*s = slices.Insert(*s, i, bucketPart{bucket: bucket})
	}
	return &(*s)[i].keys
}

// Put replaces a bucket's part, and keeps p.
func (s *Set) Put(bucket int, p Part) { *s.part(bucket) = p }

// Add takes in the keys of a valid filter, and keeps nothing that aliases it.
func (s *Set) Add(f Filter) {
	for bucket, more := range f.Parts {
		p := s.part(bucket)
		if len(*p) == 0 || len(more) > insertsPerUnion*fingerprintBytes {
			*p = p.Union(more)
			continue
		}
		for i := range len(more) / fingerprintBytes {
			*p = p.add(more.at(i))
		}
	}
}

// Has reports whether a key may have been added.
func (s Set) Has(m Mark) bool {
	i, found := s.find(m.Bucket())
	return found && s[i].keys.Has(m)
}

// Filter returns a copy of its keys.
func (s Set) Filter() (f Filter) {
	for _, p := range s {
		f = f.with(p.bucket, p.keys)
	}
	return f
}

// Bytes is the size of its parts.
func (s Set) Bytes() (n int) {
	for _, p := range s {
		n += len(p.keys)
	}
	return n
}
