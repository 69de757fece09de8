package replica

import (
	"iter"
	"strings"

	"rove.example/rove/internal/base/codec"
)

// catalogPrefix begins the keys of the catalog: the records in which a home describes the shard's verdicts.
// They lie in the table of batches, behind the key of index 0, so they are copied and dropped with it.
const catalogPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00"

// Edits is the Data of a Catalog entry.
type Edits []byte

// Set adds the writing of a record. An empty value deletes it.
func (e Edits) Set(key string, value []byte) Edits { return codec.Bytes(codec.Bytes(e, key), value) }

func (e Edits) all(yield func(key string, value []byte) bool) {
	for in := codec.NewReader(e); in.Len() > 0; {
		if key, value := in.View(), in.Bytes(); in.Err() != nil || !yield(key, value) {
			return
		}
	}
}

func (r *Replica) editCatalog(edits Edits) {
	for key, value := range edits.all {
		if len(value) == 0 {
			r.disk.Delete(r.batches, catalogPrefix+key)
		} else {
			r.disk.Put(r.batches, catalogPrefix+key, value)
		}
	}
}

// CatalogRecord returns a record as of the log's end, or nothing. It is valid until any replica changes.
func (r *Replica) CatalogRecord(key string) []byte {
	for i := r.TailLen() - 1; i >= 0; i-- {
		if e := r.Entry(i); e.Op == Catalog {
			for edited, value := range Edits(e.Data).all {
				if edited == key {
					return value
				}
			}
		}
	}
	return r.disk.Get(r.batches, catalogPrefix+key)
}

// CatalogRecords yields the committed records whose keys have a prefix, from prefix+from on, under the terms of Monitors.
// The keys come without the prefix.
func (r *Replica) CatalogRecords(prefix, from string) iter.Seq2[string, []byte] {
	prefix = catalogPrefix + prefix
	return func(yield func(string, []byte) bool) {
		r.disk.Scan(r.batches, prefix+from, func(key string, value []byte) bool {
			rest, ok := strings.CutPrefix(key, prefix)
			return ok && yield(rest, value)
		})
	}
}
