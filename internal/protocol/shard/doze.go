package shard

import (
	"time"

	"rove.example/rove/internal/base/disk"
)

const (
	// After dozeAfter with no work, a set takes only one tick in dozeTicks, until a deadline is wakeAhead away.
	dozeAfter, dozeTicks = time.Second, 10
	wakeAhead            = 2 * time.Second
)

// doze spares an idle node most of its visits to every seat, which would take half of its time.
type doze struct {
	awakeUntil time.Duration
	skipped    int
	written    disk.Position // by the logs, as of the last tick
}

// wake notes work that ticks may have to go on with.
func (s *Set) wake() { s.doze.awakeUntil = s.env.Now + dozeAfter }

// skipsTick reports whether this one is left out.
func (s *Set) skipsTick() bool {
	d, now := &s.doze, s.env.Now
	if written := s.logs.Written(); written != d.written || !s.env.Clock.Led || len(s.unindexed) > 0 {
		d.written = written
		s.wake()
	}
	if now >= d.awakeUntil && d.skipped == 0 && s.NextDeadline() < now+wakeAhead {
		s.wake()
	}
	if d.skipped = (d.skipped + 1) % dozeTicks; now < d.awakeUntil {
		d.skipped = 0
	}
	if d.skipped > 0 {
		s.renewedAt = now // so the next tick does not count as late
	}
	return d.skipped > 0
}
