package store

import (
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// Each checkpoint writes the entries that stay in the cache again. So it keeps only what has proved worth that, within these parts of the cache.
	leastKeptPercent, mostKeptPercent = 12, 75
	// A large cache needs no more than this, to find out whether more would pay.
	enoughKept = 2 << 20
	// A start replays the work since the last checkpoint. mostWork is about a second's, in writes, of which a cold read costs workOfRead.
	mostWork, workOfRead = 400_000, 5
	// The caller's share of a checkpoint is done in steps of about tidyEntries,
	// one at each call of WantsCheckpoint or Fetched, and one every writesPerTidy writes.
	// That is just enough to outrun the writes. More would slow a busy caller for a while.
	tidyEntries   = 32
	writesPerTidy = 16
	// Once the cache is hurryPercent full, the steps are hurryFactor times as long.
	hurryPercent, hurryFactor = 125, 8
)

// checkpoints is the part of a Store that schedules checkpoints. One goes through
// three stages: saving, on another goroutine; evicting what it moved into the cold tables;
// and thawing the cache. Each lane does the last two by itself.
type checkpoints struct {
	logged           bool   // since the last one began
	load             int    // of all caches, when they were last weighed
	work, workBefore uint64 // likewise, and when the last one began
	age              *time.Timer
	aged             atomic.Bool
	finished         atomic.Uint64
}

// tidying is one lane's part in them.
type tidying struct {
	last       marker
	changed    bool // since the last one began
	scans      int  // calls of Scan under way
	othersLoad int

	busy   bool
	saving chan saved // set during the first stage
	spills []spill    // still to be evicted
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
// WAL is long or slow to replay, changes are old, or an erasure is due. It is cheap, and should be called often,
// since it also does a small step of tidying up after the last one.
func (s *Store) WantsCheckpoint() bool {
	busy, changed := false, s.logged
	for _, lane := range s.lanes {
		if lane.busy && (!busy || s.load >= s.opts.CacheBytes) {
			lane.tidy()
		}
		busy, changed = busy || lane.busy, changed || lane.changed
	}
	s.weigh()
	if busy || s.health.err() != nil {
		return false
	}
	return s.load >= s.opts.CacheBytes || s.eraseDue() ||
		changed && (s.aged.Load() || s.work-s.workBefore >= mostWork || s.wal.head.Load()-s.last.replayFrom.address >= s.walLimit.Load())
}

// Checkpoint begins saving the tables as they are now, in the background. They
// must reflect every record in the WAL so far. It does nothing while an earlier
// checkpoint is being saved.
func (s *Store) Checkpoint() {
	for _, lane := range s.lanes {
		for lane.tidy(); lane.busy && lane.saving == nil; {
			lane.tidy()
		}
		if lane.busy {
			return
		}
	}
	if !s.wal.running || s.health.err() != nil {
		return
	}
	s.logged = false
	s.resetAge()
	erase := s.eraseDue()
	if erase {
		s.erasing.Store(true)
	}
	s.weigh()
	s.workBefore = s.work
	var snaps []*snapshot
	var done []chan saved
	for _, lane := range s.lanes {
		lane.busy, lane.changed, lane.saving = true, false, make(chan saved, 1)
		snaps, done = append(snaps, lane.cache.freeze()), append(done, lane.saving)
	}
	mark, previous, clears := s.wal.mark(), s.last, s.clearing.Load()
	go func() {
		m, err := s.save(snaps, mark, previous, erase)
		if err != nil {
			s.health.fail(fmt.Errorf("write a checkpoint: %w", err))
		}
		s.clearing.Add(-clears)
		for i, snap := range snaps {
			done[i] <- saved{m, snap.spills}
		}
	}()
}

// save writes the lanes' snapshots. They take effect all at once, with the
// batch that holds both the cold entries and the new marker.
func (s *Store) save(snaps []*snapshot, mark <-chan point, m marker, erase bool) (marker, error) {
	m.number++
	if erase { // overwriting would leave the end of a longer file
		if err := s.dir.fs.RemoveAll(s.dir.file(hotName(m.number))); err != nil {
			return m, err
		}
		for _, snap := range snaps {
			snap.mayBeCold = s.cold.MayHave
		}
	}
	splitAll(snaps, s.opts.CacheBytes)
	if err := writeHot(s.dir, &m, snaps); err != nil {
		return m, err
	}
	select {
	case m.replayFrom = <-mark:
	case <-s.health.failed:
		return m, s.health.cause
	}
	if err := s.commit(snaps, m); err != nil {
		return m, err
	}
	s.wal.release(m.replayFrom)
	if erase {
		if err := s.dir.fs.RemoveAll(s.dir.file(hotName(m.number - 1))); err != nil {
			return m, err
		}
		s.eraser.Go(func() { s.erase(m.replayFrom) })
	}
	s.finished.Add(1)
	return m, s.measure()
}

// commit applies the snapshots' clears and spills, and the marker, all at once.
func (s *Store) commit(snaps []*snapshot, m marker) error {
	batch := s.cold.Begin()
	batch.Mark("", m.encode())
	for _, space := range clearedIn(snaps) {
		batch.Clear(space)
	}
	eachSpilled(snaps, batch.Put)
	s.transfers.awaitCommits()
	return batch.Commit()
}

// Checkpoints implements disk.Disk.
func (s *Store) Checkpoints() uint64 { return s.finished.Load() }

// AwaitCheckpoint waits until one that has begun is saved. No lane may be in use.
func (s *Store) AwaitCheckpoint() {
	for _, lane := range s.lanes {
		if lane.saving != nil {
			lane.takeSaved(<-lane.saving)
		}
	}
}

func (s *Store) takeSaved(result saved) {
	s.saving = nil
	s.scanner.Refresh()
	if s.health.err() == nil {
		s.last, s.spills, s.cache.shared = result.marker, result.spills, false
	}
}

// tidy does one step of whatever a checkpoint has left for this goroutine.
func (s *Store) tidy() {
	step := tidyEntries
	if s.allLoad() > s.opts.CacheBytes/100*hurryPercent {
		step *= hurryFactor
	}
	switch {
	case !s.busy:
	case s.saving != nil:
		select {
		case result := <-s.saving:
			s.takeSaved(result)
		default:
		}
	case len(s.spills) > 0:
		for n := 0; n < step && len(s.spills) > 0; s.spills = s.spills[1:] {
			n += len(s.spills[0].ids) + len(s.spills[0].blocks)
			s.cache.evict(s.spills[0])
		}
	case s.health.err() != nil:
		s.busy = false // an abandoned save may still be reading, so the cache stays frozen
	default:
		s.spills = nil
		s.busy = !s.cache.thaw(step)
	}
}
