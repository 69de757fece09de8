// Package store keeps a node's write-ahead log (WAL) and tables in a directory. It implements disk.Disk.
//
// Records go to a WAL of recycled, prewritten segments. Table entries live
// in a cache while they are being rewritten. A checkpoint dumps those hot
// entries to a flat file and moves only the others into package cold's tables, so a key
// that is written a dozen times in a row reaches those about once.
//
//	FORMAT        the format's version
//	ERASED        empty; its time is that of the last erasure
//	LOCK          held while the store is open
//	journal/      segments, named by number
//	hot.0, hot.1  the hot entries at the last two checkpoints
//	tables/       the cold entries, and the marker of the last checkpoint
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/base/memory"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/storage/cold"
	"rove.example/rove/internal/storage/pace"
)

// MaxRecordBytes is the size of the largest WAL record. A larger one fails the store.
const MaxRecordBytes = limits.RecordBytes

// Options configures a Store. Every field is optional.
type Options struct {
	// Synced reports that all records up to a position are durable. It is called
	// from another goroutine, and the next sync waits until it returns.
	Synced func(disk.Position)
	// Failed is called once, on a goroutine of its own, when the disk has failed.
	// The tables can't be trusted from then on, so no later record or checkpoint is written.
	Failed func(error)
	// Fetched is called, from other goroutines, when Store.Fetched has something to report.
	Fetched func()
	// MakeRoom is called, from any goroutine, when the disk is full. If it reports that it has freed nothing, the write waits.
	MakeRoom func() bool
	Log      *slog.Logger
	// FamilyOf gives each table its family: disk.Named unless set.
	FamilyOf func(disk.Space) disk.Family
	// TableBytes is the memory for the indexes and filters of the entries on disk: that of the default budget unless set.
	TableBytes int
	// Lanes is how many caches there are: one unless set. LaneOf then says which of them a row belongs to.
	Lanes  int
	LaneOf func(space disk.Space, key string) int
	// CacheBytes is the memory for the table entries of all lanes: 15 MiB unless set. Up to 75%
	// of it stays filled after a checkpoint. An entry costs about 60 bytes, its key and its value.
	CacheBytes int
	// WALBytes of WAL make a checkpoint due: 128 MiB unless set.
	WALBytes int64
	// CheckpointAge makes a checkpoint due if anything has changed: a minute unless set.
	CheckpointAge time.Duration

	fs           vfs.FS
	segmentBytes int64
	failsIfFull  bool
}

func (o Options) withDefaults() Options {
	if o.Synced == nil {
		o.Synced = func(disk.Position) {}
	}
	if o.Failed == nil {
		o.Failed = func(error) {}
	}
	if o.Fetched == nil {
		o.Fetched = func() {}
	}
	if o.MakeRoom == nil {
		o.MakeRoom = func() bool { return false }
	}
	if o.FamilyOf == nil {
		o.FamilyOf = func(disk.Space) disk.Family { return disk.Named }
	}
	if o.Lanes <= 1 {
		o.Lanes, o.LaneOf = 1, func(disk.Space, string) int { return 0 }
	}
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	o.CacheBytes = cmp.Or(o.CacheBytes, 15<<20)
	o.TableBytes = cmp.Or(o.TableBytes, memory.Default.Tables())
	o.WALBytes = cmp.Or(o.WALBytes, 128<<20)
	o.CheckpointAge = cmp.Or(o.CheckpointAge, time.Minute)
	o.fs = cmp.Or(o.fs, vfs.Default)
	o.segmentBytes = cmp.Or(o.segmentBytes, 4<<20)
	return o
}

// Stats counts a Store's work since it was opened.
type Stats struct {
	Syncs       uint64
	SyncTime    time.Duration
	WALBytes    uint64 // with padding
	Checkpoints uint64
	ColdReads   uint64 // calls of Get, Fetch and Scan that reached the cold tables
	ColdWrites  uint64 // entries moved into the cold tables
	DiskBytes   uint64 // in its files, as of the last checkpoint
}

// Store is the disk.Disk of one lane: see Lanes. Stats may be called from any goroutine, and the other
// methods from one at a time.
type Store struct {
	*shared
	opts        Options
	cache       *cache
	scanner     *cold.Scanner
	prefetching prefetching
	fetches     fetches
	tidying
}

// shared is what the lanes of a directory have in common.
type shared struct {
	lanes     []*Store
	dir       directory
	format    int
	lock      io.Closer
	health    *health
	wal       *wal
	cold      *cold.Tables
	transfers transfers
	budget    *pace.Budget
	checkpoints
	erasures
	sizes
}

var _ disk.Disk = (*Store)(nil)

// Open opens the store in dir, or makes one there. Call Replay next.
func Open(dir string, o Options) (*Store, error) {
	o = o.withDefaults()
	s := newLanes(o)
	if s.dir = (directory{o.fs, dir}); !o.failsIfFull {
		s.dir.fs = &retryingFS{o.fs, o.Log, o.MakeRoom, &s.starved}
	}
	s.budget = pace.NewBudget(o.Lanes)
	s.LimitWAL(o.WALBytes)
	s.closed, s.stopErase = context.WithCancel(context.Background())
	if err := s.open(); err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", dir, errors.Join(err, s.Close()))
	}
	return s, nil
}

// OpenOn is Open for work with no node. A full disk fails the store, and does not make it wait.
func OpenOn(fs vfs.FS, dir string, o Options) (*Store, error) {
	o.fs, o.failsIfFull = fs, true
	return Open(dir, o)
}

// OpenSmall is Open for the simulator, on a file system of its own and with WAL segments that soon fill.
func OpenSmall(fs vfs.FS, o Options) (*Store, error) {
	o.fs, o.segmentBytes = fs, 32<<10
	return Open("store", o)
}

func (s *Store) open() (err error) {
	if s.lock, err = s.dir.lock(); err != nil {
		return err
	}
	format, err := s.dir.checkFormat()
	if err != nil {
		return err
	}
	fresh := format == 0
	s.format = cmp.Or(format, cluster.OldestFormat)
	s.cold, err = cold.Open(cold.Options{
		FS: s.dir.fs, Dir: s.dir.file(tablesName), Fresh: fresh, Failed: s.health.fail,
		FamilyOf: s.opts.FamilyOf, Memory: s.opts.TableBytes, Budget: s.budget,
	})
	if err != nil {
		return err
	}
	for _, lane := range s.lanes {
		lane.scanner = s.cold.NewScanner()
	}
	if fresh {
		if err := s.create(); err != nil {
			return err
		}
	}
	if s.last, err = decodeMarker(s.cold.Marker("")); err != nil {
		return fmt.Errorf("%s is damaged: can't read the last checkpoint: %w", s.dir.file(tablesName), err)
	}
	if err := s.cold.Limits(s.restoreLimit); err != nil {
		return err
	}
	if err := readHot(s.dir, s.last, s.restore); err != nil {
		return err
	}
	s.wal, err = openWAL(s.dir.sub(walName), s.last, s.opts, s.health)
	if err != nil {
		return err
	}
	s.resetAge()
	return errors.Join(s.openErasures(), s.measure())
}

// Pace says what the events leave for merges and copies. It is due in each tick.
func (s *Store) Pace(strain disk.Strain) { s.budget.Adjust(strain) }

// create fills a new directory with an empty WAL and a first checkpoint.
func (s *Store) create() error {
	if err := createSegments(s.dir.sub(walName), s.opts.segmentBytes); err != nil {
		return err
	}
	if err := s.commit(nil, firstMarker()); err != nil {
		return err
	}
	return s.dir.commitFormat()
}

// Replay passes apply each record that was appended to the WAL since the last finished
// checkpoint began. It is called once, before AppendWAL. apply may use the tables
// and keep the record.
func (s *Store) Replay(apply func(record []byte) error) error {
	if err := s.wal.replay(s.cold.LastBatch(), func(record []byte) error {
		if s.Failed() { // rows that the record builds on may seem absent
			return s.health.err()
		}
		return apply(record)
	}); err != nil {
		return cmp.Or(s.health.err(), fmt.Errorf("replay the WAL: %w", err))
	}
	return s.health.err()
}

// AppendWAL implements disk.Disk.
func (s *Store) AppendWAL(record []byte) disk.Position {
	s.logged = true
	return s.wal.append(record)
}

// Flush starts syncing what was appended to the WAL. It never blocks.
func (s *Store) Flush() { s.wal.flush() }

// Gather is Flush for a caller that will call Sync itself, if there is anything new. It reports whether there is.
func (s *Store) Gather() bool { return s.wal.gather() }

// Sync waits for the disk to have what was gathered. It tells synced in place of Options.Synced, unless a
// Flush has got there first. Any goroutine may call it, at any time after Replay.
func (s *Store) Sync(synced func(disk.Position)) { s.wal.syncer.sync(synced) }

// Backlog is the number of bytes held in memory that wait for the disk: records
// not yet synced, and entries past the caches' size at the last WantsCheckpoint.
func (s *Store) Backlog() int {
	return len(s.wal.staged) + int(s.wal.unsynced.Load()) + max(0, s.load-s.opts.CacheBytes)
}

// Failed reports whether the disk has failed. From then on, Get and Scan may miss entries.
// Any goroutine may call it.
func (s *Store) Failed() bool { return s.health.err() != nil }

// Stats returns the counters.
func (s *Store) Stats() Stats {
	coldReads, coldWrites := s.cold.Counts()
	return Stats{
		Syncs:       s.wal.syncs.Load(),
		SyncTime:    time.Duration(s.wal.syncTime.Load()),
		WALBytes:    s.wal.written.Load(),
		Checkpoints: s.finished.Load(),
		ColdReads:   coldReads,
		ColdWrites:  coldWrites,
		DiskBytes:   s.walBytes.Load() + s.TableBytes(),
	}
}

// Close waits for a running checkpoint, syncs the WAL and releases the
// directory. Synced may be called until it returns.
func (s *Store) Close() error {
	if s.age != nil {
		s.age.Stop()
	}
	s.stopErase()
	s.AwaitCheckpoint()
	s.eraser.Wait()
	if s.wal != nil {
		s.wal.close()
	}
	var err error
	if s.cold != nil {
		for _, lane := range s.lanes {
			lane.fetches.stop()
			lane.scanner.Refresh()
		}
		s.transfers.Wait()
		err = s.cold.Close()
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
		s.lock = nil
	}
	return cmp.Or(s.health.err(), err)
}
