package cold

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/disk"
)

// Snapshot is the tables at one moment.
type Snapshot struct {
	tables  *Tables
	version *version
}

// Snapshot does not wait for the disk. It keeps the room of replaced rows until it is closed.
func (c *Tables) Snapshot() *Snapshot { return &Snapshot{c, c.hold()} }

// Scan is like Scanner.Scan. It returns an error if the disk has failed, and so rows may be missing.
func (s *Snapshot) Scan(space disk.Space, from string, visit func(key string, value []byte) bool) error {
	rows := s.version.scan(space, from)
	rows.visit(visit)
	return s.tables.check(rows.close())
}

// Close follows the snapshot's scans.
func (s *Snapshot) Close() { s.tables.release(s.version) }

// scan returns a cursor over one space. It reads no run whose rows are known to end before the start.
func (v *version) scan(space disk.Space, from string) *cursor {
	start := appendKey(nil, space, from)
	return v.newCursor(start, space+1, func(r *run) bool {
		return !v.hides(r, space) && slices.ContainsFunc(r.tablesOf(space), func(t *table) bool {
			s := t.section(space)
			return s != nil && s.lastHead >= headOf(start)
		})
	})
}

// visit stays at the row for which the function returns false.
func (c *cursor) visit(visit func(key string, value []byte) bool) {
	for at := c.row(); at != nil && (len(at.value) == 0 || visit(nameOf(at.key), at.value)); at = c.row() {
		c.next()
	}
}

// Opening a scan reads a block in each run, which costs as much as several hundred steps. So the
// cursors of the last maxPaused scans that stopped early stay open. They keep deleted files, hence pausedFor.
const maxPaused, pausedFor = 6, time.Second

// Scanner scans for one goroutine. It may miss what was committed since its last Refresh, or since it was made.
type Scanner struct {
	tables *Tables
	paused []*cursor // each holds its version
	since  time.Time
}

// NewScanner returns a scanner, whose last call must be Refresh.
func (c *Tables) NewScanner() *Scanner { return &Scanner{tables: c} }

// Scan visits a space's rows from a key on, until visit returns false. Key and value are valid only during the call.
func (s *Scanner) Scan(space disk.Space, from string, visit func(key string, value []byte) bool) {
	if s.tables.check(nil) != nil {
		return
	}
	s.tables.reads.Add(1)
	rows := s.resume(space, from)
	rows.visit(visit)
	if rows.row() == nil || slices.ContainsFunc(rows.heap, func(at *runCursor) bool { return len(at.value) > mostAhead }) {
		s.end(rows)
		return
	}
	switch len(s.paused) {
	case 0:
		s.since = time.Now()
	case maxPaused:
		s.end(s.paused[0])
		s.paused = slices.Delete(s.paused, 0, 1)
	}
	s.paused = append(s.paused, rows)
}

// resume returns the cursor that has paused at a key, or else a new one.
func (s *Scanner) resume(space disk.Space, from string) *cursor {
	for i, rows := range s.paused {
		if at := rows.row(); at.space == space && nameOf(at.key) == from {
			s.paused = slices.Delete(s.paused, i, i+1)
			return rows
		}
	}
	return s.tables.hold().scan(space, from)
}

func (s *Scanner) end(rows *cursor) {
	_ = s.tables.check(rows.close())
	s.tables.release(rows.version)
}

// Tidy lets go of old files. It is cheap, and should be called often.
func (s *Scanner) Tidy() {
	if len(s.paused) > 0 && time.Since(s.since) >= pausedFor {
		s.Refresh()
	}
}

// Refresh makes later scans see all that is committed.
func (s *Scanner) Refresh() {
	for _, rows := range s.paused {
		s.end(rows)
	}
	s.paused = nil
}
