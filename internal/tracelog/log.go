// Package tracelog keeps the raw events that a node took in.
package tracelog

import (
	"errors"
	"log/slog"
	"time"

	"rove.example/rove/internal/event"
)

// Options configures a Log.
type Options struct {
	MaxBytes int64
	Retain   time.Duration
	Log      *slog.Logger
}

// Entry is one event, and when this node took it in.
type Entry struct {
	Event event.Event
	At    time.Time
}

// Stats counts a Log's work.
type Stats struct {
	Appended, Dropped uint64
	Bytes             int64
}

// Log is a node's trace log.
type Log struct{}

// Open is not built yet.
func Open(string, Options) (*Log, error) { return nil, errors.ErrUnsupported }

// Append is not built yet.
func (l *Log) Append([]event.Event) {}

// Find is not built yet.
func (l *Log) Find(_, _ string) ([]Entry, error) { return nil, errors.ErrUnsupported }

// Stats is not built yet.
func (l *Log) Stats() Stats { return Stats{} }

// Close is not built yet.
func (l *Log) Close() error { return nil }
