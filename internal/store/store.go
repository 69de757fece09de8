// Package store keeps a node's journal and tables in a directory.
package store

import (
	"errors"
	"log/slog"
	"time"

	"rove.example/rove/internal/disk"
)

// Options configures a Store.
type Options struct {
	// Synced reports that all records up to a position are durable.
	Synced func(disk.Position)
	// Failed is called once, when the disk has failed.
	Failed func(error)
	Log    *slog.Logger
}

// Stats counts a Store's work since it was opened.
type Stats struct {
	Syncs        uint64
	SyncTime     time.Duration
	JournalBytes uint64
	Checkpoints  uint64
	CacheBytes   int64
}

// Store is a disk.Disk.
type Store struct{ disk.Disk }

// Open is not built yet.
func Open(string, Options) (*Store, error) { return nil, errors.ErrUnsupported }

// Replay is not built yet.
func (s *Store) Replay(func(record []byte) error) error { return errors.ErrUnsupported }

// Flush is not built yet.
func (s *Store) Flush() {}

// WantsCheckpoint is not built yet.
func (s *Store) WantsCheckpoint() bool { return false }

// Checkpoint is not built yet.
func (s *Store) Checkpoint() {}

// Backlog is not built yet.
func (s *Store) Backlog() int { return 0 }

// Stats is not built yet.
func (s *Store) Stats() Stats { return Stats{} }

// Close is not built yet.
func (s *Store) Close() error { return nil }
