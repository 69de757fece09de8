package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/dropfilter"
)

// The drop filters are records of the catalog. Each has one for its terms, under its name, and one for each part, with the bucket behind the name.
// A report of a few keys would rewrite many large parts. So it is stored loose, in one record with its digest behind the name, until a later one gathers it.
// An entry changes each record by itself, so a member that is being copied to can apply it.
const (
	filterPrefix = "D"
	// keptPrefix begins the record of a Whole that this shard keeps for all: its revision, and then the filter.
	keptPrefix = "W"

	digestBytes = 16
	// Loose reports are gathered once they are mostLoose, or one of looseShare parts of the bytes to rewrite, of which a record adds recordCost.
	mostLoose, looseShare, recordCost = 256, 4, 512
)

// From format 7 on, one of these may follow the report in a Drops entry.
const (
	staysLoose  = 1
	gathersThem = 2 // the digests of loose reports follow, all of whose keys it has
)

// Filter is the shard's share of a drop filter.
type Filter struct {
	dropfilter.Name
	dropfilter.Terms
	// Changed is the index at which it last got keys, or a later one.
	Changed uint64

	parts   dropfilter.Set
	loose   dropfilter.Set // the keys of the loose reports
	digests []string       // of those
}

// Has reports whether the filter's own parts claim a key.
func (f *Filter) Has(m dropfilter.Mark) bool { return f.parts.Has(m) || f.loose.Has(m) }

// Load sums those of the parts. Its Strangers counts in buckets.
func (f *Filter) Load() (sum dropfilter.Load) {
	for _, p := range f.parts.Filter().Union(f.loose.Filter()).Parts {
		load := p.Load()
		sum.Keys, sum.Strangers = sum.Keys+load.Keys, sum.Strangers+load.Strangers
	}
	return sum
}

// IsDue reports whether a report with so many bytes of keys should gather the loose ones.
func (f *Filter) IsDue(bytes int) bool {
	return len(f.digests) >= mostLoose || (f.loose.Bytes()+bytes)*looseShare >= f.parts.Bytes()+len(f.parts)*recordCost
}

// Gathering returns the Data of a Drops entry that adds a report and the loose ones to the parts.
func (f *Filter) Gathering(r dropfilter.Report) []byte {
	r.Parts = r.Parts.Union(f.loose.Filter())
	return append(append(r.Append(nil), gathersThem), strings.Join(f.digests, "")...)
}

// Loose returns the Data of a Drops entry that stores a report by itself. Its filter must be in force, with terms that are as high.
func Loose(r dropfilter.Report) []byte { return append(r.Append(nil), staysLoose) }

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
	switch rest := in.Rest(); len(rest) {
	case 0:
		terms := codec.NewReader(value)
		old := f.Terms
		if f.Terms = dropfilter.ReadTerms(&terms); f.Revision == old.Revision && f.All == old.All {
			return
		}
	case digestBytes:
		if slices.Contains(f.digests, string(rest)) {
			return
		}
		f.digests = append(f.digests, string(rest))
		f.loose.Add(value)
	default:
		f.parts.Put(int(binary.BigEndian.Uint16(rest)), value)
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
	store := func(key string, value []byte) {
		r.disk.Retire(r.batches, catalogPrefix+filterPrefix+key, 0, value)
		if r.filters.loaded {
			r.filters.note(key, value, index)
		}
	}
	how := in.Rest()
	if len(how) > 0 && how[0] == staysLoose { // it reads nothing
		digest := sha256.Sum256(report.Parts)
		store(name+string(digest[:digestBytes]), report.Parts)
		return
	}
	change := func(key string, merge func(old []byte) []byte) {
		old := r.disk.Get(r.batches, catalogPrefix+filterPrefix+key)
		if value := merge(old); !bytes.Equal(old, value) {
			store(key, value)
		}
	}
	change(name, func(old []byte) []byte {
		terms := codec.NewReader(old)
		return report.Max(dropfilter.ReadTerms(&terms)).Append(nil)
	})
	for bucket, p := range report.Parts.Parts {
		change(string(binary.BigEndian.AppendUint16([]byte(name), uint16(bucket))), func(old []byte) []byte { return p.Union(old) })
	}
	if len(how) > 1 {
		r.deleteLoose(report.Name, how[1:])
	}
}

func (r *Replica) deleteLoose(name dropfilter.Name, digests []byte) {
	prefix, gone := string(name.Append([]byte(catalogPrefix+filterPrefix))), map[string]bool{}
	for digest := range slices.Chunk(digests, digestBytes) {
		r.disk.Delete(r.batches, prefix+string(digest))
		gone[string(digest)] = true
	}
	for _, f := range r.filters.list {
		if f.Name == name {
			f.loose, f.digests = nil, slices.DeleteFunc(f.digests, func(digest string) bool { return gone[digest] })
			for _, digest := range f.digests {
				f.loose.Add(r.disk.Get(r.batches, prefix+digest))
			}
		}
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
