package core

import (
	"time"

	"rove.example/rove/internal/base/disk"
)

// idleAfter is how long a node has had no traffic when it counts as idle.
const idleAfter = time.Second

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
	s, traffic, behind := &c.strain, uint64(0), c.env.Watermarks.Crowded(c.env.Now)
	for l := range c.visit() {
		traffic, behind = traffic+l.env.Traffic(), behind || l.host.Overloaded()
	}
	c.control.SetCrowded(behind)
	if traffic != s.traffic {
		s.traffic, s.busyUntil = traffic, c.now+idleAfter
	}
	switch {
	case c.now >= s.busyUntil:
		s.Strain = disk.Idle
	case behind:
		s.Strain = disk.Behind
	default:
		s.Strain = disk.Busy
	}
}
