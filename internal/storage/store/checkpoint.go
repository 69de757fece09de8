package store

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// keepPercent of the cache stays filled after a checkpoint.
	keepPercent = 75
	// The caller's share of a checkpoint is done in steps of about tidyEntries,
	// one at each call of WantsCheckpoint and one every writesPerTidy writes.
	// That is just enough to outrun the writes. More would slow a busy caller for a while.
	tidyEntries   = 32
	writesPerTidy = 16
	// Once the cache is hurryPercent full, the steps are hurryFactor times as long.
	hurryPercent, hurryFactor = 125, 8
)

// checkpoints is the part of a Store that schedules checkpoints. One goes through
// three stages: saving, on another goroutine; evicting what it moved into Pebble;
// and thawing the cache.
type checkpoints struct {
	last    marker
	changed bool // since the last one began
	age     *time.Timer
	aged    atomic.Bool
	scans   int // calls of Scan under way

	busy   bool
	saving chan saved // set during the first stage
	spills []spill    // still to be evicted

	finished atomic.Uint64
}

// saved is the outcome of a checkpoint's first stage.
type saved struct {
	marker marker
	spills []spill
}

func (s *Store) resetAge() {
	if s.age == nil {
		s.age = time.AfterFunc(s.opts.CheckpointAge, func() { s.aged.Store(true) })
	}
	s.age.Reset(s.opts.CheckpointAge)
	s.aged.Store(false)
}

// WantsCheckpoint reports whether a checkpoint is due: the cache is full, the
// WAL is long, changes are old, or an erasure is due. It is cheap, and should be called often,
// since it also does a small step of tidying up after the last one.
func (s *Store) WantsCheckpoint() bool {
	s.tidy()
	s.adoptFetched()
	s.scanner.Tidy()
	if s.busy || s.health.err() != nil {
		return false
	}
	return s.cache.load() >= s.opts.CacheBytes || s.eraseDue() ||
		s.changed && (s.aged.Load() || s.wal.head.Load()-s.last.replayFrom.address >= s.walLimit.Load())
}

// Checkpoint begins saving the tables as they are now, in the background. They
// must reflect every record in the WAL so far. It does nothing while an earlier
// checkpoint is being saved.
func (s *Store) Checkpoint() {
	for s.tidy(); s.busy && s.saving == nil; {
		s.tidy()
	}
	if s.busy || !s.wal.running || s.health.err() != nil {
		return
	}
	s.busy, s.changed = true, false
	s.resetAge()
	erase := s.eraseDue()
	if erase {
		s.erasing.Store(true)
	}
	snap, mark, previous := s.cache.freeze(), s.wal.mark(), s.last
	done := make(chan saved, 1)
	s.saving = done
	go func() {
		result, err := s.save(snap, mark, previous, erase)
		if err != nil {
			s.health.fail(fmt.Errorf("write a checkpoint: %w", err))
		}
		done <- result
	}()
}

// save writes a snapshot. It takes effect all at once, when Pebble ingests the
// file that holds both the cold entries and the new marker.
func (s *Store) save(snap *snapshot, mark <-chan point, m marker, erase bool) (saved, error) {
	m.number++
	if erase { // overwriting would leave the end of a longer file
		if err := s.dir.fs.RemoveAll(s.dir.file(hotName(m.number))); err != nil {
			return saved{}, err
		}
	}
	hot, spills := snap.split(s.opts.CacheBytes / 100 * keepPercent)
	if err := writeHot(s.dir, &m, &snap.slab, hot); err != nil {
		return saved{}, err
	}
	select {
	case m.replayFrom = <-mark:
	case <-s.health.failed:
		return saved{}, s.health.cause
	}
	if err := s.commit(snap, spills, m); err != nil {
		return saved{}, err
	}
	s.wal.release(m.replayFrom)
	if erase {
		if err := s.dir.fs.RemoveAll(s.dir.file(hotName(m.number - 1))); err != nil {
			return saved{}, err
		}
		s.eraser.Go(func() { s.erase(m.replayFrom) })
	}
	s.finished.Add(1)
	return saved{m, spills}, s.measure()
}

// commit applies a snapshot's clears and spills, and the marker, all at once.
func (s *Store) commit(snap *snapshot, spills []spill, m marker) error {
	batch := s.cold.Begin()
	batch.Mark("", m.encode())
	for _, space := range snap.cleared {
		batch.Clear(space)
	}
	for _, spill := range spills {
		for id := range snap.slab.prefetched(slices.Values(spill.ids)) {
			if e := snap.slab.at(id); !e.clean {
				batch.Put(spill.space, snap.slab.key(id), snap.slab.value(e.cell))
			}
		}
	}
	s.transfers.awaitCommits()
	return batch.Commit()
}

// Checkpoints implements disk.Disk.
func (s *Store) Checkpoints() uint64 { return s.finished.Load() }

func (s *Store) awaitCheckpoint() {
	if s.saving != nil {
		s.adopt(<-s.saving)
	}
}

func (s *Store) adopt(result saved) {
	s.saving = nil
	s.scanner.Refresh()
	if s.health.err() == nil {
		s.last, s.spills, s.cache.shared = result.marker, result.spills, false
	}
}

// tidy does one step of whatever a checkpoint has left for this goroutine.
func (s *Store) tidy() {
	step := tidyEntries
	if s.cache.load() > s.opts.CacheBytes/100*hurryPercent {
		step *= hurryFactor
	}
	switch {
	case !s.busy:
	case s.saving != nil:
		select {
		case result := <-s.saving:
			s.adopt(result)
		default:
		}
	case len(s.spills) > 0:
		for n := 0; n < step && len(s.spills) > 0; s.spills = s.spills[1:] {
			n += len(s.spills[0].ids)
			s.cache.evict(s.spills[0])
		}
	case s.health.err() != nil:
		s.busy = false // an abandoned save may still be reading, so the cache stays frozen
	default:
		s.spills = nil
		s.busy = !s.cache.thaw(step)
	}
}
