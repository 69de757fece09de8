package core

import (
	"fmt"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
)

// moveInherited takes what earlier releases kept in the control group to the shards, one thing at a time, and ends the drop filters that stay there.
func (c *Core) moveInherited() {
	if c.moving {
		return
	}
	onceStored := func(forget func(done func())) func(error) {
		c.moving = true
		return func(err error) {
			if c.moving = err == nil; c.moving {
				forget(func() { c.moving = false })
			}
		}
	}
	if names := c.control.StoredSeen(); len(names) > 0 {
		c.calls.AddSeen(names, onceStored(c.control.ForgetSeen))
	} else if d, found := c.control.MissedDrops(); found {
		all := dropfilter.ReportOfAll(d.Entity)
		all.Latest, all.Wait = d.Latest, d.Wait
		c.calls.ReportDrops(all, onceStored(c.control.ForgetMissedDrops))
	} else if ids := c.env.View.OutlivedDrops(c.env.DropWait, c.env.Now); len(ids) > 0 {
		c.moving = true
		c.control.EndStoredDrops(ids, func(error) { c.moving = false })
	}
}

// CheckFilters refuses a disk with a filter that would claim every key, while the release that can read it may still have the disk back.
func (c *Core) CheckFilters() error {
	for _, l := range c.lanes {
		if id := l.shards.UnsplitFilter(); id != "" && c.control.Format() < cluster.SixthFormat {
			return fmt.Errorf("the drop filter %s is from a client library of bb9736ec or earlier, and this release can't read it: "+
				"start the node with the release that it had, and wait until `rove status` no longer lists the filter, or run `rove end-filter %[1]s`", id)
		}
	}
	return nil
}
