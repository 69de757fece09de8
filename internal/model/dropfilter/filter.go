// Package dropfilter remembers, in bounded memory, the keys whose events a client
// dropped once it could no longer list them. It may claim too many keys, never too few.
package dropfilter

import (
	"slices"

	"rove.example/rove/internal/base/codec"
)

// Filter is a list of parts in ascending order, each behind the number of its bucket and its length. It is never changed.
// It wrongly claims one key in 2 million at 8 million keys, one in 15,000 at 10 million, and one in 450 at 20 million.
type Filter []byte

// Of returns the filter of some keys.
func Of(entity string, keys ...string) Filter {
	var s Shared
	for _, key := range keys {
		s.Add(MarkOf(entity, key))
	}
	return slices.Concat(s.Filters(Buckets * PartSize)...)
}

func (f Filter) with(bucket int, p Part) Filter { return codec.Bytes(codec.Uint(f, bucket), p) }

// Parts yields each part of a valid filter with its bucket.
func (f Filter) Parts(yield func(bucket int, p Part) bool) {
	for r := codec.NewReader(f); r.Len() > 0; {
		if !yield(r.Below(Buckets), r.Bytes()) {
			return
		}
	}
}

// Valid reports whether f is well formed, and not empty.
func (f Filter) Valid() bool {
	last := -1
	for bucket, p := range f.Parts {
		if bucket <= last || !p.valid() {
			return false
		}
		last = bucket
	}
	return last >= 0
}

// Has reports whether a key may have been added. It reads through the whole filter.
func (f Filter) Has(m Mark) bool {
	for bucket, p := range f.Parts {
		if bucket == m.Bucket() {
			return p.Has(m)
		}
	}
	return false
}

// Union returns a filter with the keys of both.
func (f Filter) Union(other Filter) (union Filter) {
	r := codec.NewReader(other)
	next := func() (int, Part) {
		if r.Len() == 0 {
			return Buckets, nil
		}
		return r.Below(Buckets), r.Bytes()
	}
	otherBucket, otherPart := next()
	for bucket, p := range f.Parts {
		for ; otherBucket <= bucket; otherBucket, otherPart = next() {
			if otherBucket == bucket {
				p = p.Union(otherPart)
			} else {
				union = union.with(otherBucket, otherPart)
			}
		}
		union = union.with(bucket, p)
	}
	for ; otherBucket < Buckets; otherBucket, otherPart = next() {
		union = union.with(otherBucket, otherPart)
	}
	return union
}

// Groups is how many different filters the shards of a cluster get. That is one each if their number is a power of two.
func Groups(shards int) int { return min(shards&-shards, Buckets) }

// Split returns a filter for each of the Groups, or nil where it has no key. A shard's group is its number modulo theirs.
func (f Filter) Split(shards int) []Filter {
	groups := make([]Filter, Groups(shards))
	for bucket, p := range f.Parts {
		groups[bucket%len(groups)] = groups[bucket%len(groups)].with(bucket, p)
	}
	return groups
}
