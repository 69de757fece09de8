package check

import (
	"iter"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
)

// name identifies a monitor.
type name struct {
	rules *rules.Entity
	key   string
	hash  uint64 // of the key. Its high bits pick a folder, and its low bits a bucket
}

func newName(entity *rules.Entity, key string) name {
	return name{entity, key, xxhash.Sum64String(key)}
}

// slot is one key.
type slot struct {
	next    *slot // in the same bucket
	hash    uint64
	rules   *rules.Entity
	own     *monitor.Monitor // if set, it has the state
	data    []byte           // the key, then the state
	keySize int32
	waits   bool // a timeout could still give a verdict
	queued  bool // it is in the ring of ended keys
	revived bool // it came back from the attic
}

func (s *slot) key() string   { return codec.View(s.data[:s.keySize]) }
func (s *slot) state() []byte { return s.data[s.keySize:] }

// table is a chained hash table of slots. It stands in for a map because of
// folder.prefetch: with many live keys, waiting for memory is most of a lookup's cost.
type table struct {
	buckets []*slot
	count   int
}

func newTable() table { return table{buckets: make([]*slot, 16)} }

func (t *table) bucket(hash uint64) **slot { return &t.buckets[hash&uint64(len(t.buckets)-1)] }

func (t *table) get(n name) *slot {
	s := *t.bucket(n.hash)
	for s != nil && (s.hash != n.hash || s.rules != n.rules || s.key() != n.key) {
		s = s.next
	}
	return s
}

func (t *table) add(s *slot) {
	t.count++
	if t.count > len(t.buckets)/4 {
		old := *t
		t.buckets = makeWritten[*slot](2 * len(t.buckets))
		for moved := range old.all() {
			t.link(moved)
		}
	}
	t.link(s)
}

func (t *table) link(s *slot) {
	bucket := t.bucket(s.hash)
	s.next, *bucket = *bucket, s
}

func (t *table) remove(s *slot) {
	link := t.bucket(s.hash)
	for *link != s {
		link = &(*link).next
	}
	*link = s.next
	t.count--
}

func (t *table) all() iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for _, s := range t.buckets {
			for s != nil {
				next := s.next // the caller may link s elsewhere
				if !yield(s) {
					return
				}
				s = next
			}
		}
	}
}

// makeWritten is make for a hash table, whose entries are read before they are written. A fresh page that
// is read first costs a second fault at its first write, which interrupts every core of the process.
func makeWritten[T any](n int) []T {
	s := make([]T, n)
	clear(s)
	return s
}
