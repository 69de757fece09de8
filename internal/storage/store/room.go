package store

import (
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/disk"
)

// sizes is the part of a Store that knows how much of the disk it takes.
type sizes struct {
	walBytes, hotBytes, tableBytes atomic.Uint64
	clearing                       atomic.Uint64 // the size of the tables that the next checkpoint will clear
	walLimit                       atomic.Int64
	starved                        atomic.Int32
}

// TableBytes is Stats.DiskBytes without the write-ahead log.
func (s *Store) TableBytes() uint64 { return s.tableBytes.Load() }

// Size returns the bytes that the tables take now, and those that merges have yet to give back. Any goroutine may call it, until Close.
func (s *Store) Size() (tables, merging uint64) {
	live, merging := s.cold.Size()
	return s.hotBytes.Load() + live, merging
}

// Cleared returns how many of the tables' bytes the next erasure will give back, since they are cleared. Any goroutine may call it.
func (s *Store) Cleared() uint64 { return s.clearing.Load() + s.cold.Cleared() }

// SizeOf implements disk.Disk.
func (s *Store) SizeOf(spaces ...disk.Space) uint64 { return s.cold.SizeOf(spaces...) }

// LimitWAL has a checkpoint follow so many bytes of WAL, if that is under Options.WALBytes. Any goroutine may call it.
func (s *Store) LimitWAL(bytes int64) { s.walLimit.Store(min(bytes, s.opts.WALBytes)) }

// WaitsForRoom reports whether a write is waiting, since the disk is full. Any goroutine may call it.
func (s *Store) WaitsForRoom() bool { return s.starved.Load() > 0 }

// CloseForExit is Close for a process that ends next. It does not wait for room on the disk, and then leaves the store as a crash would.
func (s *Store) CloseForExit() error {
	closed := make(chan error, 1)
	go func() { closed <- s.Close() }()
	for {
		select {
		case err := <-closed:
			return err
		case <-time.After(time.Second):
			if s.WaitsForRoom() {
				s.opts.Log.Warn("leaving the store open, since the disk is full: the next start recovers it")
				return nil
			}
		}
	}
}

// measure brings Stats.DiskBytes up to date.
func (s *Store) measure() error {
	segments, err := s.dir.fs.List(s.dir.file(walName))
	if err != nil {
		return err
	}
	s.walBytes.Store(uint64(int64(len(segments)) * s.opts.segmentBytes))
	var hot uint64
	for number := range uint64(2) {
		if info, err := s.dir.fs.Stat(s.dir.file(hotName(number))); err == nil {
			hot += uint64(info.Size())
		}
	}
	live, merging := s.cold.Size()
	s.hotBytes.Store(hot)
	s.tableBytes.Store(hot + live + merging)
	return nil
}
