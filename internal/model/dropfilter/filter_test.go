package dropfilter

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/verify/known"
)

func keys(format string, from, to int) (list []string) {
	for n := from; n < to; n++ {
		list = append(list, fmt.Sprintf(format, n))
	}
	return list
}

func TestSharedTakesKeysFromManyGoroutines(t *testing.T) {
	const writers, each = 4, 5000
	var shared Shared
	var wg sync.WaitGroup
	for i := range writers {
		wg.Go(func() {
			for _, key := range keys("P%d", i*each, (i+1)*each) {
				shared.Add(MarkOf("parcel", key))
			}
		})
	}
	wg.Wait()
	if !bytes.Equal(slices.Concat(shared.Filters(1000)...), Of("parcel", keys("P%d", 0, writers*each)...)) {
		t.Fatal("the filters differ")
	}
	if !shared.Has(MarkOf("parcel", "P7")) || shared.Has(MarkOf("parcel", "P70000")) {
		t.Error("the shared filter is wrong about a key")
	}
}

func TestEachShardGetsTheMarksOfItsKeys(t *testing.T) {
	var all []string
	for length := range 300 {
		all = append(all, strings.Repeat("k", length)+strconv.Itoa(length))
	}
	for _, shards := range []int{1, 3, 12, 1000, 1024, Buckets} {
		groups := Of("parcel", all...).Split(shards)
		for _, key := range all {
			shard := int(xxhash.Sum64(append(codec.Bytes(nil, "parcel"), key...)) % uint64(shards))
			if f := groups[shard%len(groups)]; !f.Valid() || !f.Has(MarkOf("parcel", key)) {
				t.Fatalf("shard %d of %d lacks key %s", shard, shards, key)
			}
		}
	}
}

func TestUnionOfAnyFormsKeepsEveryKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var lists [][]Mark
	var filters []Filter
	for i, count := range []int{1, 10, 3000, 6000, 6200, 20_000} { // in three buckets
		var s Shared
		var marks []Mark
		for range count {
			marks = append(marks, Mark(random.Uint32())<<32|Mark(i%3+random.IntN(3)))
			s.Add(marks[len(marks)-1])
		}
		lists, filters = append(lists, marks), append(filters, slices.Concat(s.Filters(1)...))
	}
	for i := range filters {
		for j := range filters {
			u := filters[i].Union(filters[j])
			if !u.Valid() || slices.ContainsFunc(slices.Concat(lists[i], lists[j]), func(m Mark) bool { return !u.Has(m) }) {
				t.Errorf("the union of filters %d and %d lacks keys", i, j)
			}
			if !bytes.Equal(u.Union(filters[j]), u) {
				t.Errorf("a repeat of filter %d changes its union with %d", j, i)
			}
		}
	}
}

// One part in 32 gets its share of the keys.
func TestTenMillionKeysClaimFewStrangers(t *testing.T) {
	const dropped, strangers, sample = 10_000_000, 3_000_000, 32
	var filter Shared
	var marks []Mark
	for i := range dropped {
		if m := MarkOf("parcel", strconv.Itoa(i)); m.Bucket()%sample == 0 {
			filter.Add(m)
			marks = append(marks, m)
		}
	}
	if slices.ContainsFunc(marks, func(m Mark) bool { return !filter.Has(m) }) {
		t.Fatal("a key is missed")
	}
	claimed, estimate, size := 0, 0.0, 0
	for i := range strangers {
		if filter.Has(MarkOf("parcel", strconv.Itoa(dropped+i))) {
			claimed++
		}
	}
	for _, p := range slices.Concat(filter.Filters(1)...).Parts {
		estimate, size = estimate+p.Load().Keys*sample, size+len(p)*sample
	}
	if claimed*sample > strangers/5000 || size > 32<<20 || estimate < 0.98*dropped || estimate > 1.02*dropped {
		t.Errorf("%d bytes seem to have %.0f keys, and claim %d of %d others", size, estimate, claimed*sample, strangers)
	}
}

func TestInvalidFilters(t *testing.T) {
	one := Part{0, 0, 0, 1}
	for _, f := range []Filter{
		nil, {1}, {1, 8, 0, 0, 0, 1}, Filter{}.with(0, nil), Filter{}.with(Buckets, one), Filter{}.with(2, one).with(2, one),
		Filter{}.with(0, one[1:]), Filter{}.with(0, slices.Concat(one, one)), Filter{}.with(0, make(Part, PartSize+4)),
	} {
		if f.Valid() {
			t.Errorf("the filter %.20x passes", f)
		}
	}
}

// Earlier releases founded clusters with any number of shards. One that is founded now stores each part at most seven times.
func TestAThousandShardsStoreAFilterOnlyAFewTimes(t *testing.T) {
	const shards = 1000
	filter, stored := Of("parcel", keys("P%d", 0, 10_000)...), 0
	groups := filter.Split(shards)
	for shard := range shards {
		stored += len(groups[shard%len(groups)])
	}
	var broken error
	if times := stored / len(filter); times > 7 {
		broken = fmt.Errorf("the filter is stored %d times", times)
	}
	known.Bug(t, broken, "the filter is stored")
}

func TestASetHasWhatTheUnionOfItsFiltersHas(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var set Set
	var union Filter
	var all Shared
	for _, count := range []int{5, 20, 20, 1000, 20, 3000, 20, 2500, 20} { // the three parts become dense
		var s Shared
		for range count {
			m := Mark(random.Uint32()&^0xfff)<<32 | Mark(random.IntN(3)) // some repeat
			s.Add(m)
			all.Add(m)
		}
		f := slices.Concat(s.Filters(1)...)
		set.Add(f)
		union = union.Union(f)
		clear(f)
		if want := slices.Concat(all.Filters(1)...); !bytes.Equal(set.Filter(), want) || !bytes.Equal(union, want) {
			t.Fatalf("after %d more keys, the set or the union is not the filter of all", count)
		}
	}
}
