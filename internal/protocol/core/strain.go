package core

import (
	"time"

	"rove.example/rove/internal/base/disk"
)

// idleAfter is how long a node has had no traffic when it counts as idle.
const idleAfter = time.Second

// repairLag is how long events may wait for a place before a repair gives way. Other work does so at the first late commits, which near
// the capacity never cease. But a missing copy makes every event dearer, so the sooner it is made the better. See journal/a-backlog-that-costs-nothing.md.
const repairLag = 100 * time.Millisecond

// strain is what the last tick has found.
type strain struct {
	disk.Strain
	traffic   uint64
	busyUntil time.Duration
}

// Strain says what the events leave for copies and merges.
func (c *Core) Strain() disk.Strain { return c.strain.Strain }

// tickStrain goes by the whole cluster's queues, since a node that is slow holds up the hosts of others.
func (c *Core) tickStrain() {
	s, traffic, crowded := &c.strain, uint64(0), c.env.Watermarks.Crowded(c.env.Now)
	var overloaded, lags, repairs bool
	for l := range c.visit() {
		traffic += l.env.Traffic()
		overloaded, lags, repairs = overloaded || l.host.Overloaded(), lags || l.host.Lags(repairLag), repairs || l.shards.Repairs()
	}
	c.control.SetCrowded(crowded || overloaded)
	if traffic != s.traffic {
		s.traffic, s.busyUntil = traffic, c.now+idleAfter
	}
	switch {
	case c.now >= s.busyUntil:
		s.Strain = disk.Idle
	case crowded || lags || overloaded && !repairs:
		s.Strain = disk.Behind
	default:
		s.Strain = disk.Busy
	}
}
