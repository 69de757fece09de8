package core

import (
	"rove.example/rove/internal/model/cluster"
)

// moveStoredDrops takes the drop filters that an earlier release kept in the control group to the shards, one at a time.
func (c *Core) moveStoredDrops() {
	if c.movesDrops {
		return
	}
	if d, found := c.control.StoredDrops(); found {
		c.movesDrops = true
		c.calls.ReportDrops(d.Report(), func(err error) { c.movedDrops(d, err) })
	}
}

func (c *Core) movedDrops(d cluster.StoredDrops, err error) {
	if err != nil {
		c.movesDrops = false
		return
	}
	c.control.ForgetDrops(d.ID, func() { c.movesDrops = false })
}
