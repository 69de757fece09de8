package store

import "rove.example/rove/internal/base/disk"

// newLanes returns the first.
func newLanes(o Options) *Store {
	all := &shared{health: newHealth(o.Failed)}
	for range o.Lanes {
		all.lanes = append(all.lanes, &Store{shared: all, opts: o, cache: &cache{}, fetches: fetches{begun: map[uint64]struct{}{}}})
	}
	return all.lanes[0]
}

// Lanes returns a Store for each lane, the first of which is the one that Open returned. Each has its own cache, and is
// for the rows that Options.LaneOf gives it. So a scan of a table that lanes share may show stale rows of the others.
//
// The lanes may use their tables at the same time, while one more goroutine uses the WAL. A checkpoint covers them all,
// so no file shows how many there were. No lane may be in use during WantsCheckpoint, Checkpoint or Close.
func (s *Store) Lanes() []*Store { return s.lanes }

// OnFetched replaces Options.Fetched for this lane. It is due before Replay.
func (s *Store) OnFetched(fetched func()) { s.opts.Fetched = fetched }

// restore puts back an entry that was hot at the last checkpoint.
func (s *Store) restore(space disk.Space, key string, value []byte) {
	s.lanes[s.opts.LaneOf(space, key)].cache.add(space, key, hashKey(space, key), value)
}

func (s *Store) restoreLimit(space disk.Space, limit string) {
	for _, lane := range s.lanes {
		lane.cache.table(space).limit = limit
	}
}

// weigh adds up the caches and their work, and tells each lane what the others take.
func (s *Store) weigh() {
	var bytes, large int
	reads, _ := s.cold.Counts()
	s.work = reads * workOfRead
	for _, lane := range s.lanes {
		s.work += lane.cache.writes
		bytes, large = bytes+lane.cache.bytes, large+lane.cache.large
	}
	s.load = bytes - min(large, largeRoom)
	for _, lane := range s.lanes {
		lane.othersLoad = s.load - lane.cache.load()
	}
}

// allLoad is about the load of all lanes' caches.
func (s *Store) allLoad() int { return s.cache.load() + s.othersLoad }
