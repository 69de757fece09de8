package core

import (
	"errors"

	"rove.example/rove/internal/protocol/control"
)

// Handover is that of the control group, which does not know of the tables that a reset has given up.
// The node's disk may go only once it has handed those over too.
func (c *Core) Handover() control.Handover {
	h := c.control.Handover()
	if !h.Over || h.Err != nil || h.Restart || h.LastNodes {
		return h
	}
	shards, stalled := c.strays()
	switch h.Shards = shards; {
	case shards == 0:
	case stalled:
		h.Err = errors.New("it still has monitors and verdicts that the cluster went on without, so start it again")
	default:
		h.Over = false
	}
	return h
}

// strays is shard.Set.Strays, for all lanes.
func (c *Core) strays() (shards int, stalled bool) {
	for l := range c.visit() {
		own, ownStalled := l.shards.Strays()
		shards, stalled = shards+own, stalled || own > 0 && ownStalled
	}
	return shards, stalled
}

// logHandover says when no lane has any left. It needs a meeting.
func (c *Core) logHandover() {
	for _, l := range c.lanes {
		c.handingOver = l.shards.TakeHandedOver() || c.handingOver
	}
	if !c.handingOver {
		return
	}
	if left, _ := c.strays(); left == 0 {
		c.handingOver = false
		c.env.Log.Info("this node has handed over all monitors and verdicts that its shards had gone on without")
	}
}
