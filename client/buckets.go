package client

import (
	"math/bits"

	"rove.example/rove/internal/base/spin"
)

const (
	// maxBuckets bounds a table's buckets to 4 MiB, whatever the options are.
	maxBuckets = 1 << 18
	// maxSpareStates bounds the states that a table keeps for new keys.
	maxSpareStates = 256
)

// keyIndex finds the states of a table's keys. Unlike a map it never grows,
// and a goroutine that loses its processor while it works on one key holds up hardly any other.
type keyIndex struct {
	buckets []bucket
	spare   *spares[keyState]
}

// bucket is a list of states. Its lock covers their numbering too.
type bucket struct {
	mu    spin.Mutex
	first *keyState
}

func newKeyIndex(buckets int) *keyIndex {
	return &keyIndex{make([]bucket, buckets), newSpares[keyState](maxSpareStates)}
}

// bucketOf mixes a key's bits, since some of them have chosen its table.
func (x *keyIndex) bucketOf(key keyHash) *bucket {
	i, _ := bits.Mul64(uint64(key)*0x9e3779b97f4a7c15, uint64(len(x.buckets)))
	return &x.buckets[i]
}

// find returns the link to a key's state, or else the list's last link, which is nil. The caller holds mu.
func (b *bucket) find(key keyHash) **keyState {
	link := &b.first
	for *link != nil && (*link).key != key {
		link = &(*link).next
	}
	return link
}
