package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/dropfilter"
)

// The drop filters are records of the catalog. Each has one for its terms, under its name, and one for each part, with the bucket behind the name.
// An entry changes each record by itself, so a member that is being copied to can apply it.
const (
	filterPrefix = "D"
	// keptPrefix begins the record of a Whole that this shard keeps for all: its revision, and then the filter.
	keptPrefix = "W"
)

// Filter is the shard's share of a drop filter.
type Filter struct {
	dropfilter.Name
	dropfilter.Terms
	// Changed is the index at which it last got keys, or a later one.
	Changed uint64
	parts   []part // in order
}

type part struct {
	bucket int
	keys   dropfilter.Part
}

func (f *Filter) find(bucket int) (int, bool) {
	return slices.BinarySearchFunc(f.parts, bucket, func(p part, bucket int) int { return cmp.Compare(p.bucket, bucket) })
}

// Has reports whether the filter's own parts claim a key.
func (f *Filter) Has(m dropfilter.Mark) bool {
	i, found := f.find(m.Bucket())
	return found && f.parts[i].keys.Has(m)
}

// Load sums those of the parts. Its Strangers counts in buckets.
func (f *Filter) Load() (sum dropfilter.Load) {
	for _, p := range f.parts {
		load := p.keys.Load()
		sum.Keys, sum.Strangers = sum.Keys+load.Keys, sum.Strangers+load.Strangers
	}
	return sum
}

// filters is the committed ones, once they have been read.
type filters struct {
	loaded bool
	list   []*Filter
}

// note takes up one record. It keeps the value.
func (fs *filters) note(key string, value []byte, index uint64) {
	in := codec.NewReader(codec.Unview(key))
	name := dropfilter.ReadName(&in)
	at := slices.IndexFunc(fs.list, func(f *Filter) bool { return f.Name == name })
	if at < 0 {
		at, fs.list = len(fs.list), append(fs.list, &Filter{Name: name})
	}
	f := fs.list[at]
	if in.Len() == 0 {
		terms := codec.NewReader(value)
		old := f.Terms
		if f.Terms = dropfilter.ReadTerms(&terms); f.Revision == old.Revision && f.All == old.All {
			return
		}
	} else {
		p := part{int(binary.BigEndian.Uint16(in.Rest())), value}
		if i, found := f.find(p.bucket); found {
			f.parts[i] = p
		} else {
			f.parts = slices.Insert(f.parts, i, p)
		}
	}
	f.Changed = index
}

// Filters returns the committed drop filters. They are valid until the replica changes.
func (r *Replica) Filters() []*Filter {
	if !r.filters.loaded {
		r.filters.loaded = true
		for key, value := range r.CatalogRecords(filterPrefix, "") {
			r.filters.note(key, bytes.Clone(value), r.Applied())
		}
	}
	return r.filters.list
}

// addDrops applies a Drops entry.
func (r *Replica) addDrops(index uint64, encoded []byte) {
	in := codec.NewReader(encoded)
	report := dropfilter.ReadReport(&in)
	if len(report.Whole) > 0 {
		r.keep(&report)
		return
	}
	name := string(report.Name.Append(nil))
	change := func(key string, merge func(old []byte) []byte) {
		old := r.disk.Get(r.batches, catalogPrefix+filterPrefix+key)
		if value := merge(old); !bytes.Equal(old, value) {
			r.disk.Retire(r.batches, catalogPrefix+filterPrefix+key, 0, value)
			if r.filters.loaded {
				r.filters.note(key, value, index)
			}
		}
	}
	change(name, func(old []byte) []byte {
		terms := codec.NewReader(old)
		return report.Max(dropfilter.ReadTerms(&terms)).Append(nil)
	})
	for bucket, p := range report.Parts.Parts {
		change(string(binary.BigEndian.AppendUint16([]byte(name), uint16(bucket))), func(old []byte) []byte { return p.Union(old) })
	}
}

// endDrops applies an EndDrops entry.
func (r *Replica) endDrops(name []byte) {
	var keys []string
	for rest := range r.CatalogRecords(filterPrefix+string(name), "") {
		keys = append(keys, catalogPrefix+filterPrefix+string(name)+rest)
	}
	for _, key := range keys {
		r.disk.Delete(r.batches, key)
	}
	r.filters.list = slices.DeleteFunc(r.filters.list, func(f *Filter) bool { return bytes.Equal(f.Name.Append(nil), name) })
}

// KeptKey is the key of the catalog's record for a kept filter.
func KeptKey(name dropfilter.Name) string { return string(name.Append([]byte(keptPrefix))) }

// Kept returns a committed Whole that this shard keeps, or a revision of 0. It is valid until any replica changes.
func (r *Replica) Kept(name dropfilter.Name) (f dropfilter.Whole, revision uint64) {
	in := codec.NewReader(r.disk.Get(r.batches, catalogPrefix+KeptKey(name)))
	revision = in.Uint()
	return in.Rest(), revision
}

// AllKept yields the name and size of each, under the terms of Monitors.
func (r *Replica) AllKept(yield func(name dropfilter.Name, bytes int) bool) {
	for key, value := range r.CatalogRecords(keptPrefix, "") {
		if in := codec.NewReader(codec.Unview(key)); !yield(dropfilter.ReadName(&in), len(value)) {
			return
		}
	}
}

func (r *Replica) keep(report *dropfilter.Report) {
	old, revision := r.Kept(report.Name)
	if union := report.Whole.Union(old); !bytes.Equal(union, old) {
		r.disk.Put(r.batches, catalogPrefix+KeptKey(report.Name), append(codec.Uint(nil, revision+1), union...))
	}
}
