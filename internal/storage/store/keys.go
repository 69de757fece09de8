package store

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/base/disk"
)

// keysRead merges a table's cached keys with its cold ones, on another goroutine.
type keysRead struct {
	disk.Keys
	asked  *disk.Keys // gets the result
	most   int
	cached []cachedKey // all before Next
	ended  atomic.Bool
}

type cachedKey struct {
	key     string
	deleted bool
}

// keysReads are those under way. They take turns, so they leave the disk to the reads of single keys.
type keysReads struct {
	begun []*keysRead
	turn  sync.Mutex
}

// FetchKeys implements disk.Disk.
func (s *Store) FetchKeys(space disk.Space, from string, most int) *disk.Keys {
	c, t := s.cache, s.cache.filed(space)
	r := &keysRead{asked: &disk.Keys{}, most: most}
	for _, id := range c.ordered(t, from) {
		key := strings.Clone(c.key(id))
		if len(r.cached) == most {
			r.Next = key
			break
		}
		r.cached = append(r.cached, cachedKey{key, c.get(id) == nil})
	}
	if from >= t.limit {
		r.finish()
		return r.asked
	}
	snapshot, reads := s.cold.Snapshot(), &s.fetches.keys
	reads.begun = append(reads.begun, r)
	s.fetches.fetchers.Go(func() {
		reads.turn.Lock()
		defer reads.turn.Unlock()
		_ = snapshot.Scan(space, from, r.visit) // a failure stops the node
		snapshot.Close()
		r.ended.Store(true)
		s.opts.Fetched()
	})
	return r.asked
}

// visit takes the next cold key.
func (r *keysRead) visit(key string, _ []byte) (more bool) {
	for len(r.cached) > 0 && r.cached[0].key < key {
		if !r.takeCached() {
			return false
		}
	}
	if len(r.cached) > 0 && r.cached[0].key == key {
		return r.takeCached()
	}
	return r.add(strings.Clone(key))
}

func (r *keysRead) takeCached() (more bool) {
	next := r.cached[0]
	r.cached = r.cached[1:]
	return next.deleted || r.add(next.key)
}

func (r *keysRead) add(key string) (more bool) {
	switch {
	case r.Next != "" && key >= r.Next:
	case len(r.Found) == r.most:
		r.Next = key
	default:
		r.Found, more = append(r.Found, key), true
	}
	return more
}

func (r *keysRead) finish() {
	for more := true; more && len(r.cached) > 0; {
		more = r.takeCached()
	}
	*r.asked = disk.Keys{Done: true, Found: r.Found, Next: r.Next}
}

// deliver gives the results of those that have ended.
func (k *keysReads) deliver() {
	k.begun = slices.DeleteFunc(k.begun, func(r *keysRead) bool {
		if r.ended.Load() {
			r.finish()
		}
		return r.asked.Done
	})
}
