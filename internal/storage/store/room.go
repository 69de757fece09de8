package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// sizes is the part of a Store that knows how much of the disk it takes.
type sizes struct {
	walBytes, hotBytes, tableBytes atomic.Uint64
	walLimit                       atomic.Int64
	starved                        atomic.Int32
}

// TableBytes is Stats.DiskBytes without the write-ahead log.
func (s *Store) TableBytes() uint64 { return s.tableBytes.Load() }

// Size returns the bytes that the tables take now, and those that merges have yet to give back. Any goroutine may call it, until Close.
func (s *Store) Size() (tables, merging uint64) {
	metrics, err := s.metrics()
	if err != nil {
		return s.TableBytes(), 0
	}
	live := uint64(metrics.Total().TablesSize)
	return s.hotBytes.Load() + live, max(metrics.DiskSpaceUsage(), live) - live
}

// LimitWAL has a checkpoint follow so many bytes of WAL, if that is under Options.WALBytes. Any goroutine may call it.
func (s *Store) LimitWAL(bytes int64) { s.walLimit.Store(min(bytes, s.opts.WALBytes)) }

// WaitsForRoom reports whether a write is waiting, since the disk is full. Any goroutine may call it.
func (s *Store) WaitsForRoom() bool { return s.starved.Load() > 0 }

func (s *Store) metrics() (*pebble.Metrics, error) {
	var metrics *pebble.Metrics
	if err := s.health.guard(func() error {
		metrics = s.cold.db.Metrics()
		return nil
	}); err != nil {
		return nil, err
	}
	return metrics, nil
}

// measure brings Stats.DiskBytes up to date, and tells the pacer whether the merges keep up.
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
	metrics, err := s.metrics()
	if err != nil {
		return err
	}
	s.hotBytes.Store(hot)
	s.tableBytes.Store(hot + metrics.DiskSpaceUsage())
	s.pacer.lagging.Store(metrics.Levels[0].Sublevels >= laggingSublevels)
	return nil
}
