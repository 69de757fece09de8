package store

import (
	"strings"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
)

// Get implements disk.Disk.
func (s *Store) Get(space disk.Space, key string) []byte {
	c, hash := s.cache, hashKey(space, key)
	c.toRead(space)
	s.takeFetched()
	if id := c.find(space, key, hash); id != 0 {
		return c.get(id)
	}
	if !s.mayBeCold(space, key, hash) {
		return nil
	}
	value := s.cold.Get(nil, space, key)
	if value != nil && s.allLoad() < s.opts.CacheBytes && s.scans == 0 {
		c.addCold(space, key, hash, value)
	}
	return value
}

// mayBeCold reports whether the cold tables have to be asked for a key that is not cached.
func (s *Store) mayBeCold(space disk.Space, key string, hash uint64) bool {
	t := s.cache.table(space)
	if key >= t.limit {
		return false
	}
	last, now := &s.fetches.absent[hash%absences], hash+uint64(t.departures)*absences
	if *last != now && !s.cold.MayHave(space, key) {
		*last = now
	}
	return *last != now
}

// Put implements disk.Disk.
func (s *Store) Put(space disk.Space, key string, value []byte) { s.Splice(space, key, 0, value) }

// Splice implements disk.Disk. It works in place where the value has room.
func (s *Store) Splice(space disk.Space, key string, keep int, rest []byte) {
	s.write(space, key, keep, rest, active)
}

// Retire implements disk.Disk. The entry soon leaves the cache, even if there is room for it.
func (s *Store) Retire(space disk.Space, key string, keep int, rest []byte) {
	s.write(space, key, keep, rest, retired)
}

func (s *Store) write(space disk.Space, key string, keep int, rest []byte, hint usage) {
	c := s.cache
	if keep > 0 || !c.putUnfiled(c.table(space), key, rest) {
		s.writeEntry(space, key, keep, rest, hint)
	}
	s.changed = true
	c.writes++
	if c.writes%writesPerTidy == 0 {
		s.tidy()
	}
}

func (s *Store) writeEntry(space disk.Space, key string, keep int, rest []byte, hint usage) {
	c, hash := s.cache, hashKey(space, key)
	switch t := c.filed(space); {
	case c.change(space, key, hash, keep, rest, hint):
		t.rewrites++
	case keep == 0:
		c.addChanged(t, space, key, hash, rest, hint)
	default:
		if old := s.cold.Get(nil, space, key); old != nil { // nil if the disk has failed
			c.add(space, key, hash, append(old[:keep], rest...)).usage = revived
		}
	}
}

// prefetching is Prefetch's memory.
type prefetching struct {
	hashes []uint32
	ids    []entryID
}

// Prefetch implements disk.Disk. It goes from index to entries to values, one step for all keys at a time.
func (s *Store) Prefetch(keys []disk.Key) {
	c, w := s.cache, &s.prefetching
	w.hashes = w.hashes[:0]
	for i := range keys {
		if i == 0 || keys[i].Space != keys[i-1].Space {
			prefetch.Value(&c.table(keys[i].Space).use)
		}
	}
	for i := range keys {
		if key := &keys[i]; !c.table(key.Space).unfiled.passing {
			w.hashes = append(w.hashes, uint32(hashKey(key.Space, key.Name)))
		}
	}
	w.ids = c.index.Guess(w.ids[:0], w.hashes)
	c.prefetch(w.ids)
}

// Delete implements disk.Disk.
func (s *Store) Delete(space disk.Space, key string) { s.Put(space, key, nil) }

// Clear implements disk.Disk. Its time follows the table's cached entries only.
func (s *Store) Clear(space disk.Space) {
	s.changed = true
	if s.cache.table(space).limit != "" {
		s.clearing.Add(s.cold.SizeOf(space))
	}
	s.cache.clear(space)
}

// Scan implements disk.Disk. It does not reach the cold tables
// when the table has no cold keys from `from` on.
func (s *Store) Scan(space disk.Space, from string, visit func(key string, value []byte) bool) {
	s.scans++
	defer func() { s.scans-- }()
	c := s.cache
	t := c.filed(space)
	cached := c.ordered(t, from)
	visitCached := func() bool {
		id := cached[0]
		cached = cached[1:]
		value := c.get(id)
		return value == nil || visit(c.key(id), value)
	}

	more := true
	if from < t.limit {
		empty := true
		s.scanner.Scan(space, from, func(key string, value []byte) bool {
			empty = false
			for more && len(cached) > 0 && c.key(cached[0]) < key {
				more = visitCached()
			}
			if more && len(cached) > 0 && c.key(cached[0]) == key {
				more = visitCached()
			} else if more {
				more = visit(key, value)
			}
			return more
		})
		if empty {
			t.limit = strings.Clone(from)
		}
	}
	for more && len(cached) > 0 {
		more = visitCached()
	}
}
