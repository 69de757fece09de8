package core

// moveInherited takes what earlier releases kept in the control group to the shards, one thing at a time: the seen event types, and the drop filters.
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
	} else if d, found := c.control.StoredDrops(); found {
		c.calls.ReportDrops(d.Report(), onceStored(func(done func()) { c.control.ForgetDrops(d.ID, done) }))
	}
}
