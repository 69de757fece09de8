package cluster

import (
	"hash/fnv"
	"io"
	"slices"
	"sort"
	"time"

	"rove.example/rove/internal/model/dropfilter"
)

// BoundRetentions cuts a draft's retentions to MaxTimeout. A view that an earlier release stored may have longer ones.
func (s *Settings) BoundRetentions() {
	s.Retentions = slices.Clone(s.Retentions)
	for i := range s.Retentions {
		r := &s.Retentions[i]
		r.Retain, r.RetainIdle = min(r.Retain, MaxTimeout), min(r.RetainIdle, MaxTimeout)
	}
}

// StoredDrops is a filter that one of the first three releases kept in the view. It can't be split by shard, so it stays there until it ends.
type StoredDrops struct {
	ID uint64 `proto:"1"`
	// Filter is a Bloom filter, and its length tells its form. It is one byte for all keys, the positions of the set bits in three bytes each, or a bitmap.
	Filter []byte        `proto:"2"`
	Latest time.Duration `proto:"3"`
	Entity string        `proto:"4"`
	Wait   time.Duration `proto:"5"`
}

// The lengths of a bitmap.
const storedSize, firstStoredSize = 2 << 20, 256 << 10

// Valid reports whether the filter has one of those forms.
func (d StoredDrops) Valid() bool {
	n := len(d.Filter)
	return n == 1 || n == storedSize || n == firstStoredSize || n > 0 && n%3 == 0
}

// Load estimates how full the filter is.
func (d StoredDrops) Load() dropfilter.Load {
	if n := len(d.Filter); n%3 == 0 {
		return dropfilter.BloomLoad(n/3, storedSize*8, 4)
	}
	return dropfilter.BloomLoad(dropfilter.CountBits(d.Filter), len(d.Filter)*8, 4)
}

// Period is what an operator knows it by.
func (d StoredDrops) Period() dropfilter.Period {
	return dropfilter.Period{Entity: d.Entity, Latest: d.Latest}
}

// Suspects reports whether one of the view's StoredDrops claims a key.
func (v *View) Suspects(entity, key string) bool {
	return slices.ContainsFunc(v.Drops, func(d StoredDrops) bool { return d.Period().Covers(entity) && d.has(entity, key) })
}

// OutlivedDrops returns the IDs of the StoredDrops whose time is over. wait is how long the newest rules can keep a monitor of an entity, or 0 if that is unknown.
func (v *View) OutlivedDrops(wait func(entity string) time.Duration, now time.Duration) (ids []uint64) {
	for _, d := range v.Drops {
		if w := wait(d.Entity); w != 0 && v.DropTimeLeft(d.Period(), max(d.Wait, w), now) < 0 {
			ids = append(ids, d.ID)
		}
	}
	return ids
}

// has probes four bits that come from 32-bit FNV-1a and MurmurHash3's finaliser. But for the first release's,
// a filter begins with the keys' shapes: which bytes they have at each of their first 32 places, and where they end.
func (d StoredDrops) has(entity, key string) bool {
	size, shapes, h := uint32(storedSize), uint32(32*256), fnv.New32a()
	if len(d.Filter) == firstStoredSize {
		size, shapes = firstStoredSize, 0
	}
	_, _ = io.WriteString(h, entity+"\x00"+key)
	for i := range uint32(4) {
		x := h.Sum32() + i*0x9e3779b9
		x = (x ^ x>>16) * 0x85ebca6b
		x = (x ^ x>>13) * 0xc2b2ae35
		if !d.hasBit(shapes + (x^x>>16)%(size*8-shapes)) {
			return false
		}
	}
	for i, b := range []byte(key + "\x00") {
		if bit := uint32(i)*256 + uint32(b); bit < shapes && !d.hasBit(bit) {
			return false
		}
	}
	return true
}

func (d StoredDrops) hasBit(bit uint32) bool {
	f := d.Filter
	if len(f)%3 != 0 {
		return len(f) == 1 || f[bit/8]&(1<<(bit%8)) != 0
	}
	_, found := sort.Find(len(f)/3, func(i int) int { return int(bit) - (int(f[3*i])<<16 | int(f[3*i+1])<<8 | int(f[3*i+2])) })
	return found
}
