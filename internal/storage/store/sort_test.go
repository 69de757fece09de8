package store

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestEntriesAreSortedByKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		piece := rapid.SampledFrom([]string{"\x00", "\x00\x00\x00\x00", "a", "b", "parcel", "\xff"})
		key := rapid.Map(rapid.SliceOfN(piece, 0, 6), func(pieces []string) (key string) {
			for _, p := range pieces {
				key += p
			}
			return key
		})
		keys, c := rapid.SliceOfNDistinct(key, rapid.IntRange(1, 200).Draw(t, "least"), 400, rapid.ID).Draw(t, "keys"), &cache{}
		for _, key := range keys {
			c.add(1, key, hashKey(1, key), []byte{1})
		}
		ids := c.table(1).ids
		c.sort(ids, 0, make([]uint64, len(ids)))
		slices.Sort(keys)
		for i, id := range ids {
			if c.key(id) != keys[i] {
				t.Fatalf("key %d is %q, want %q", i, c.key(id), keys[i])
			}
		}
	})
}
