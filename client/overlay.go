package client

import (
	"iter"
	"slices"
	"strings"

	"rove.example/rove/internal/model/causal"
)

// overlay holds the clocks that a flow has changed since its token was made. It is a trie on the keys' hashes,
// which grows by one entry for each key and never has to be rebuilt.
type overlay struct {
	root  *entry
	added int  // keys that nothing below it lists
	lossy bool // further keys were left out
}

type entry struct {
	causal.Clock
	room    [2]ID
	version uint32 // of the token that it replaces; any later one has to be joined with it
	next    [4]*entry
}

// find returns the link to a key's entry, or else the nil link where it belongs.
func (o *overlay) find(entity, key string) **entry {
	link := &o.root
	if *link == nil {
		return link
	}
	for path := hashKey(entity, key); *link != nil && ((*link).Key != key || (*link).Entity != entity); path >>= 2 {
		link = &(*link).next[path&3]
	}
	return link
}

func (o *overlay) has(entity, key string) bool { return *o.find(entity, key) != nil }

// set copies the clock.
func (o *overlay) set(entity, key string, ids []ID, hint, version uint32) {
	link := o.find(entity, key)
	if *link == nil {
		*link = spareEntries.get()
	}
	e := *link
	e.Clock, e.version = causal.Clock{Entity: entity, Key: key, Latest: append(e.room[:0], ids...), Hint: hint}, version
}

// entries yields each entry after those below it.
func (o *overlay) entries() iter.Seq[*entry] {
	return func(yield func(*entry) bool) { o.root.walk(yield) }
}

func (e *entry) walk(yield func(*entry) bool) bool {
	return e == nil || !slices.ContainsFunc(e.next[:], func(below *entry) bool { return !below.walk(yield) }) && yield(e)
}

// mergeInto returns the token with the overlay's clocks.
func (o *overlay) mergeInto(base Token, version uint32) Token {
	if o.root == nil && !o.lossy {
		return base
	}
	below, clocks := base.expand(), make([]causal.Clock, 0, o.added)
	for e := range o.entries() {
		clock := e.Clock
		if clock.Latest = slices.Clone(e.Latest); e.version != version {
			clock = clock.Join(below.Clock(e.Entity, e.Key))
		}
		clocks = append(clocks, clock)
	}
	merged := below.WithAll(clocks)
	merged.Lossy = merged.Lossy || o.lossy
	return tokenOf(merged)
}

// recycle ends the use of the overlay's entries.
func (o *overlay) recycle() {
	for e := range o.entries() {
		*e = entry{}
		spareEntries.give(e)
	}
}

// addIDs joins more into ids, in place. It is for Emit, which builds a clock on its stack. Both are sorted by source.
func addIDs(ids []ID, more ...ID) []ID {
	for _, id := range more {
		i, found := slices.BinarySearchFunc(ids, id.Source, func(x ID, source string) int { return strings.Compare(x.Source, source) })
		if found {
			ids[i].Seq = max(ids[i].Seq, id.Seq)
		} else {
			ids = slices.Insert(ids, i, id)
		}
	}
	return ids
}
