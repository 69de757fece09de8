package core

import (
	"cmp"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/control"
)

// Handover is that of the control group. It waits a little for the heirs to have all senders' names.
func (c *Core) Handover() control.Handover {
	c.control.SetStrays(c.strays())
	h := c.control.Handover()
	if h.Over && !h.LastNodes && h.Err == nil {
		c.overAt = cmp.Or(c.overAt, c.now)
		h.Over = c.now-c.overAt >= limits.DeadlineGrace || c.env.View == nil || c.depositsAll()
	}
	return h
}

func (c *Core) depositsAll() bool {
	c.meet()
	return c.env.Watermarks.Bequeathed(c.moment())
}

// strays is shard.Set.Strays, for all lanes.
func (c *Core) strays() control.Strays {
	all := control.Strays{Sure: c.env.View != nil}
	for l := range c.visit() {
		shards, stalled := l.shards.Strays()
		all.Shards, all.Stalled = all.Shards+shards, all.Stalled || shards > 0 && stalled
	}
	return all
}

// logHandover tells the control group of the strays, and says when no lane has any left. It needs a meeting.
func (c *Core) logHandover() {
	for _, l := range c.lanes {
		c.handingOver = l.shards.TakeHandedOver() || c.handingOver
	}
	left := c.strays()
	if c.control.SetStrays(left); c.handingOver && left.Shards == 0 {
		c.handingOver = false
		c.env.Log.Info("this node has handed over all monitors and verdicts that its shards had gone on without")
	}
}
