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
	shards, stalled := 0, false
	for l := range c.visit() {
		own, ownStalled := l.shards.Strays()
		shards, stalled = shards+own, stalled || own > 0 && ownStalled
	}
	switch h.Shards = shards; {
	case shards == 0:
	case stalled:
		h.Err = errors.New("it still has monitors and verdicts that the cluster went on without, so start it again")
	default:
		h.Over = false
	}
	return h
}
