package core

import (
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/limits"
)

// A node with nothing under way dozes: its ticks fall on the multiples of limits.Doze in cluster time, and it listens in between.
// Heartbeats, reminders and the watermarks' rounds fall on such multiples too, so all nodes do them in one wake-up, and none is late.
//
// Invariant: a node dozes only while no deadline is near, and no answer that shows a failure is overdue. See journal/an-idle-node.md.

// dozeMargin puts a tick safely behind its multiple, since a heartbeat may move cluster time a little.
const dozeMargin = 200 * time.Microsecond

// Doze follows a Flush. If the node dozes, it returns when the next tick is due, by the process's clock. Otherwise that is env.TickEvery after the last.
func (c *Core) Doze() (until time.Duration, dozes bool) {
	if !c.rests() {
		return 0, false
	}
	until = c.tickedAt.Truncate(limits.Doze) + limits.Doze + dozeMargin - c.env.Now + c.now
	c.control.ExpectTick(until)
	return until, true
}

func (c *Core) rests() bool {
	if c.strain.Strain != disk.Idle || c.spread || c.env.View == nil || c.halted() || len(c.held.batches) > 0 || c.awaitsSeats() {
		return false
	}
	for _, l := range c.lanes {
		if !l.shards.Rests() || !l.host.Rests() {
			return false
		}
	}
	return c.control.Rests() && c.router.Rests() && c.calls.Rests() && c.env.Watermarks.Deposited()
}
