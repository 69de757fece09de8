package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/storage/cold"
)

const (
	// erasedName is an empty file, whose time is that of the last erasure. So restarts don't put the next one off.
	erasedName = "ERASED"
	// eraseRest is how many times as long as an erasure has worked the store rests, during it and before the next.
	eraseRest = 10
	// An erasure may spread its work over one part in erasingShare of its period.
	erasingShare = 8
	// The WAL is zeroed in steps this large, since a sync may have to wait for one.
	zeroBytes, zeroPause = 64 << 10, 100 * time.Microsecond
)

// erasures is the part of a Store that rids its files of deleted entries and old records. An erasure follows
// a checkpoint, in the background. It clears the WAL's unneeded blocks, and has the cold tables merge their files.
type erasures struct {
	eraseEvery atomic.Int64
	eraseTurn  atomic.Uint64
	// When the last one began, and when the rest after it ends, in Unix nanoseconds.
	lastErase, restUntil atomic.Int64
	erasing              atomic.Bool
	eraser               sync.WaitGroup
	closed               context.Context
	stopErase            context.CancelFunc
}

// EraseEvery sets about how long a deleted entry may stay in the files. Until it is called, that has no bound.
// Any goroutine may call it.
func (s *Store) EraseEvery(period time.Duration) { s.eraseEvery.Store(int64(period)) }

// EraseInTurn gives the store a number. Stores with numbers in a row erase at times that are spread evenly over each period.
// Any goroutine may call it.
func (s *Store) EraseInTurn(turn uint64) { s.eraseTurn.Store(turn) }

// nextTurn returns the first time after another that is a turn's. Each turn is the golden part of a period after the one before.
func nextTurn(after, period int64, turn uint64) int64 {
	offset, _ := bits.Mul64(turn*0x9e3779b97f4a7c15, uint64(period))
	return after + period - (after+period-int64(offset))%period
}

func (s *Store) openErasures() error {
	info, err := s.dir.fs.Stat(s.dir.file(erasedName))
	if errors.Is(err, fs.ErrNotExist) {
		return s.noteErased(time.Now())
	} else if err != nil {
		return err
	}
	s.lastErase.Store(min(info.ModTime().UnixNano(), time.Now().UnixNano()))
	return nil
}

func (s *Store) noteErased(began time.Time) error {
	s.lastErase.Store(began.UnixNano())
	f, err := s.dir.fs.Create(s.dir.file(erasedName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return f.Close()
}

func (s *Store) eraseDue() bool {
	period := s.eraseEvery.Load()
	if period == 0 || s.erasing.Load() {
		return false
	}
	return time.Now().UnixNano() >= max(nextTurn(s.lastErase.Load(), period, s.eraseTurn.Load()), s.restUntil.Load())
}

// erase runs after a checkpoint, whose replay begins at the given point.
func (s *Store) erase(replayFrom point) {
	defer s.erasing.Store(false)
	began, rested := time.Now(), time.Duration(0)
	err := s.wal.erase(s.closed, replayFrom.address)
	if err == nil {
		s.cold.SpreadErasures(time.Duration(s.eraseEvery.Load()) / erasingShare)
		rested, err = s.cold.Erase(s.closed)
	}
	if err == nil {
		err = errors.Join(s.noteErased(began), s.measure())
	}
	if err != nil && s.closed.Err() == nil && !errors.Is(err, cold.ErrMergePutOff) {
		s.health.fail(fmt.Errorf("erase deleted entries: %w", err))
	}
	s.restUntil.Store(time.Now().Add(eraseRest*(time.Since(began)-rested) - rested).UnixNano())
}

// erase clears the WAL of all records before an address. Reused segments have them ahead of the head too.
func (w *wal) erase(ctx context.Context, before int64) error {
	size, zeros := w.segments.size, make([]byte, zeroBytes)
	last, err := w.segments.erase(before, zeros)
	for address := w.head.Load(); address < (last+1)*size && err == nil; time.Sleep(zeroPause) {
		address, err = w.syncer.zeroAhead(address, (last+1)*size, zeros)
		err = errors.Join(err, ctx.Err())
	}
	return err
}

// erase removes the unneeded files, and zeroes an address's segment up to it. It returns the last segment's number.
func (s *segments) erase(before int64, zeros []byte) (last int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for number := before / s.size; len(s.old) > 0 && s.old[0] < number; s.old = s.old[1:] {
		if err := s.dir.fs.Remove(s.path(s.old[0])); err != nil {
			return 0, err
		}
	}
	if _, err := s.dir.fs.Stat(s.path(before / s.size)); errors.Is(err, fs.ErrNotExist) { // it has been reused since
		return s.last, nil
	}
	for address := before - before%s.size; address < before && err == nil; address += int64(len(zeros)) {
		err = s.overwrite(address, zeros[:min(int64(len(zeros)), before-address)])
	}
	return s.last, err
}

// zeroAhead zeroes some blocks between two addresses that the head has not passed. It returns the address to go on from.
func (s *syncer) zeroAhead(address, end int64, zeros []byte) (next int64, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	address = max(address, s.head.Load())
	if address >= end {
		return address, nil
	}
	zeros = zeros[:min(int64(len(zeros)), s.segments.size-address%s.segments.size)]
	return address + int64(len(zeros)), s.segments.overwrite(address, zeros)
}

func (s *segments) overwrite(address int64, blocks []byte) error {
	f, err := openBlockFile(s.dir, segmentName(address/s.size))
	if err != nil {
		return err
	}
	return errors.Join(f.WriteBlocks(blocks, address%s.size), f.Close())
}
