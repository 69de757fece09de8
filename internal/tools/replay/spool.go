package replay

import (
	"bufio"
	"cmp"
	"os"
	"slices"
	"strings"

	"rove.example/rove/internal/model/event"
)

const (
	// batchBytes is about how many bytes of events are written or delivered at once.
	batchBytes = 256 << 10
	// keepOrderUpTo is the most events that stay in the log's order. A cluster takes so many well within its pending timeout.
	keepOrderUpTo = 20_000
)

// Spool keeps a log's events as JSON lines in a temporary file, until the whole log is known to be good.
type Spool struct {
	file   *os.File
	buffer *bufio.Writer
	size   int64
	events int
	keys   map[string]int // numbered by their first events
	runs   []keyLines
}

// keyLines is adjacent lines of one key.
type keyLines struct {
	key        int
	start, end int64
}

// NewSpool returns an empty spool, which must be closed.
func NewSpool() (*Spool, error) {
	file, err := os.CreateTemp("", "rove-replay-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return &Spool{file: file, buffer: bufio.NewWriterSize(file, batchBytes), keys: map[string]int{}}, nil
}

// Close frees the file.
func (s *Spool) Close() error { return s.file.Close() }

// Events is how many have been added.
func (s *Spool) Events() int { return s.events }

// Add appends an event.
func (s *Spool) Add(e *event.Event) error {
	key, seen := s.keys[e.Key]
	if !seen {
		key = len(s.keys)
		s.keys[strings.Clone(e.Key)] = key
	}
	if last := len(s.runs) - 1; last < 0 || s.runs[last].key != key || s.size-s.runs[last].start >= batchBytes {
		s.runs = append(s.runs, keyLines{key: key, start: s.size})
	}
	n, err := s.buffer.Write(append(event.AppendJSON(s.buffer.AvailableBuffer(), e), '\n'))
	s.size, s.events = s.size+int64(n), s.events+1
	s.runs[len(s.runs)-1].end = s.size
	return err
}

// Deliver passes on all events, in batches of whole lines. A long log goes key by key, since
// a cluster waits only for its pending timeout for the answer to a replayed trigger.
func (s *Spool) Deliver(deliver func(lines []byte) error) error {
	if err := s.buffer.Flush(); err != nil {
		return err
	}
	if s.events > keepOrderUpTo {
		slices.SortStableFunc(s.runs, func(a, b keyLines) int { return cmp.Compare(a.key, b.key) })
	}
	var lines []byte
	for i, r := range s.runs {
		from, size := len(lines), int(r.end-r.start)
		lines = slices.Grow(lines, size)[:from+size]
		if _, err := s.file.ReadAt(lines[from:], r.start); err != nil {
			return err
		}
		if len(lines) < batchBytes && i < len(s.runs)-1 {
			continue
		}
		if err := deliver(lines); err != nil {
			return err
		}
		lines = lines[:0]
	}
	return nil
}
