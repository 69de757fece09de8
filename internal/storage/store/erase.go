package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

const (
	// erasedName is an empty file, whose time is that of the last erasure. So restarts don't put the next one off.
	erasedName = "ERASED"
	// eraseRest is how many times as long as an erasure has worked the store rests, during it and before the next.
	eraseRest = 10
	// spacesPerMerge is how many tables are merged in one step.
	spacesPerMerge, wideSpacesPerMerge = 128, 2048
	// The WAL is zeroed in steps this large, since a sync may have to wait for one.
	zeroBytes, zeroPause = 64 << 10, 100 * time.Microsecond
)

// erasures is the part of a Store that rids its files of deleted entries and old records. An erasure follows
// a checkpoint, in the background. It clears the WAL's unneeded blocks, and has Pebble merge its files.
type erasures struct {
	eraseEvery atomic.Int64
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
	return time.Now().UnixNano() >= max(s.lastErase.Load()+period, s.restUntil.Load())
}

// erase runs after a checkpoint, whose replay begins at the given point.
func (s *Store) erase(replayFrom point) {
	defer s.erasing.Store(false)
	began, restedBefore := time.Now(), s.pacer.mergesRested.Load()
	err := s.wal.erase(s.closed, replayFrom.address)
	if err == nil {
		err = s.health.guard(func() error { return s.cold.compact(s.closed, s.opts.Erasable) })
	}
	if err == nil {
		err = errors.Join(s.noteErased(began), s.measure())
	}
	if err != nil && s.closed.Err() == nil && !errors.Is(err, errMergePutOff) {
		s.health.fail(fmt.Errorf("erase deleted entries: %w", err))
	}
	rested := time.Duration(s.pacer.mergesRested.Load() - restedBefore)
	s.restUntil.Store(time.Now().Add(eraseRest*(time.Since(began)-rested) - rested).UnixNano())
}

// compact merges the files of the erasable tables, which drops deleted and overwritten
// entries. It goes in steps, so that it needs little room and holds up no other merge for long.
func (c *coldTables) compact(ctx context.Context, erasable func(disk.Space) bool) error {
	for from, to := 0, 0; from < markerSpace; from = max(to, from+1) {
		to = from
		for to < min(from+spacesPerMerge, markerSpace) && erasable(disk.Space(to)) {
			to++
		}
		if to == from {
			continue
		}
		if err := errors.Join(ctx.Err(), c.db.Compact(ctx, appendColdKey(nil, from, ""), appendColdKey(nil, to, ""), false)); err != nil {
			return err
		}
	}
	if err := c.compactWide(ctx); err != nil {
		return err
	}
	return c.renewManifests(ctx)
}

// compactWide goes on through the wide spaces, as far as any file reaches. Tables of all kinds alternate there.
func (c *coldTables) compactWide(ctx context.Context) error {
	levels, err := c.db.SSTables()
	var last disk.Space
	for _, file := range slices.Concat(levels...) {
		space, _ := splitColdKey(file.Largest.UserKey)
		last = max(last, space)
	}
	for from := disk.FirstWideSpace; from <= int(last) && err == nil; from += wideSpacesPerMerge {
		err = errors.Join(ctx.Err(), c.db.Compact(ctx, appendColdKey(nil, from, ""), appendColdKey(nil, from+wideSpacesPerMerge, ""), false))
	}
	return err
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
