package store

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/base/disk"
)

const (
	// maxFetches bounds the reads that wait. Past it, Get does its own.
	maxFetches = 4096
	// maxFetchers is how many reads the disk is given at once.
	maxFetchers = 32
	absences    = 512
)

// fetch is a read of one cold entry, on another goroutine.
type fetch struct {
	disk.Key
	hash       uint64
	departures uint32 // of its table, when it began
	value      []byte
}

// fetches is the part of a Store that brings cold entries into the cache while its caller goes on.
type fetches struct {
	begun    map[uint64]struct{} // the hashes of those that are not taken yet
	ended    []disk.Read         // taken, and not reported yet
	fetchers sync.WaitGroup
	anyDone  atomic.Bool
	scratch  [4 << 10]byte
	keys     keysReads
	misses   misses
	// absent has the hashes of the last keys that no filter had, since a birth asks several times. Each holds until entries leave its table.
	absent [absences]uint64

	mu            sync.Mutex
	waiting, done []fetch
	running       int
}

// Fetch implements disk.Disk. It goes by the key's hash, which also names the read, so a collision costs Get a wait.
func (s *Store) Fetch(space disk.Space, key string) disk.Read {
	s.cache.toRead(space)
	s.takeFetched()
	f, hash := &s.fetches, hashKey(space, key)
	for range s.cache.index.Matches(uint32(hash)) {
		return 0
	}
	if _, begun := f.begun[hash]; begun {
		return disk.Read(hash)
	}
	if !s.mayBeCold(space, key, hash) || s.fetchAtOnce(space, key, hash) || len(f.begun) >= maxFetches {
		return 0
	}
	f.begun[hash] = struct{}{}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting = append(f.waiting, fetch{Key: disk.Key{Space: space, Name: strings.Clone(key)}, hash: hash, departures: s.cache.table(space).departures})
	if f.running < maxFetchers {
		f.running++
		f.fetchers.Go(s.fetchAll)
	}
	return disk.Read(hash)
}

// fetchAtOnce caches a key's value or its absence, unless that would wait for the disk.
func (s *Store) fetchAtOnce(space disk.Space, key string, hash uint64) bool {
	f := &s.fetches
	if s.scans > 0 || f.misses.skips() {
		return false
	}
	value, done := s.cold.TryGet(s.fetches.scratch[:], space, key)
	if f.misses.note(!done); done {
		s.cache.addCold(space, key, hash, value)
	}
	return done
}

// misses follows how many reads find nothing in the kernel's cache. Each such read starts the disk's, which holds its caller
// several times as long as handing it over would. So while they are many, only a few reads are tried at once.
type misses struct {
	share   float32
	skipped uint8
}

const manyMisses, triedAmongMany = 0.25, 16

func (m *misses) note(missed bool) {
	const weight = 1.0 / 64
	if m.share *= 1 - weight; missed {
		m.share += weight
	}
}

func (m *misses) skips() bool {
	m.skipped++
	return m.share > manyMisses && m.skipped%triedAmongMany != 0
}

// Fetched implements disk.Disk.
func (s *Store) Fetched() (ended []disk.Read) {
	s.tidy()
	s.scanner.Tidy()
	s.takeFetched()
	s.fetches.keys.deliver()
	ended, s.fetches.ended = s.fetches.ended, nil
	return ended
}

// fetchAll reads until nothing waits.
func (s *Store) fetchAll() {
	f := &s.fetches
	for next, ok := f.take(); ok; next, ok = f.take() {
		next.value = s.cold.Get(nil, next.Space, next.Name)
		f.mu.Lock()
		f.done = append(f.done, next)
		f.anyDone.Store(true)
		f.mu.Unlock()
		s.opts.Fetched()
		runtime.Gosched() // the WAL may be waiting for a processor
	}
}

// take returns the oldest read that waits, or else ends one fetcher.
func (f *fetches) take() (next fetch, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.waiting) == 0 {
		f.running--
		return next, false
	}
	next, f.waiting = f.waiting[0], f.waiting[1:]
	return next, true
}

// takeFetched caches what has been read, and that absent keys are absent. A value is
// out of date if its key is cached by now, and may be if entries have left its table meanwhile.
func (s *Store) takeFetched() {
	f, c := &s.fetches, s.cache
	if !f.anyDone.Load() || s.scans > 0 {
		return
	}
	f.mu.Lock()
	done := f.done
	f.done = nil
	f.anyDone.Store(false)
	f.mu.Unlock()
	for _, d := range done {
		delete(f.begun, d.hash)
		f.ended = append(f.ended, disk.Read(d.hash))
		if c.filed(d.Space).departures == d.departures && c.find(d.Space, d.Name, d.hash) == 0 {
			c.addCold(d.Space, d.Name, d.hash, d.value)
		}
	}
}

// stop drops the reads that have not begun, and waits for the others.
func (f *fetches) stop() {
	f.mu.Lock()
	f.waiting = nil
	f.mu.Unlock()
	f.fetchers.Wait()
}
