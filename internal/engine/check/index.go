package check

import "rove.example/rove/internal/base/prefetch"

// index maps the hash of a key to the address of an attic's newest record with that hash.
// It is an open hash table, which unlike a map can be read ahead. The zero value is ready to use.
type index struct {
	entries []indexEntry
	count   int
}

// indexEntry is free if its address is 0.
type indexEntry struct{ hash, address uint32 }

// home returns the first entry that a search for hash looks at. There must be entries.
func (x *index) home(hash uint32) int { return int(uint64(hash) * uint64(len(x.entries)) >> 32) }

// prefetch fetches what a search for hash will read.
func (x *index) prefetch(hash uint32) {
	if x.count > 0 {
		prefetch.Value(&x.entries[x.home(hash)])
	}
}

// find returns the entry for hash, or the free one that it would take. There must be entries.
func (x *index) find(hash uint32) *indexEntry {
	for i := x.home(hash); ; i++ {
		if i == len(x.entries) {
			i = 0
		}
		if e := &x.entries[i]; e.hash == hash || e.address == 0 {
			return e
		}
	}
}

// get returns 0 if there is no such record.
func (x *index) get(hash uint32) uint32 {
	if x.count == 0 {
		return 0
	}
	return x.find(hash).address
}

// swap sets the address for hash, and returns the one before.
func (x *index) swap(hash, address uint32) (previous uint32) {
	if 4*x.count >= 3*len(x.entries) {
		old := x.entries
		x.entries = makeWritten[indexEntry](max(len(old)*3/2, 64))
		for _, e := range old {
			if e.address != 0 {
				*x.find(e.hash) = e
			}
		}
	}
	e := x.find(hash)
	previous, *e = e.address, (indexEntry{hash, address})
	if previous == 0 {
		x.count++
	}
	return previous
}
