package core

import (
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/beat"
)

// pacesBetweenChecks makes their gap about the time of a slow commit, and 0 while commits are quick.
const pacesBetweenChecks = 12

// timeCheck spaces the lanes' questions for the time. Each costs two packets for every voter, and a busy node wants one at all times.
type timeCheck struct {
	wanted atomic.Bool
	nextAt time.Duration // by the process's clock
	told   time.Duration // to the lanes
}

// checkTime is due in each iteration, once the lanes have worked.
func (c *Core) checkTime() {
	if k := &c.timeCheck; c.now >= k.nextAt && k.wanted.CompareAndSwap(true, false) {
		k.nextAt = c.now + min(pacesBetweenChecks*c.lanesPace(), limits.Tick/2)
		c.control.CheckTime(c.now)
	}
}

// checkDue is the cluster time of the next question.
func (c *Core) checkDue() time.Duration {
	if !c.timeCheck.wanted.Load() {
		return beat.Never
	}
	return c.timeCheck.nextAt - c.now + c.env.Now
}

// tellTimeChecked lets the answers go on that have waited for a check.
func (c *Core) tellTimeChecked() {
	if asOf := c.control.TimeChecked(); asOf != c.timeCheck.told {
		c.timeCheck.told = asOf
		c.giveAll(func(l *lane) { l.host.TimeChecked(asOf) })
	}
}
