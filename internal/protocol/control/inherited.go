package control

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// StoredDrops returns a filter that an earlier release stored, and that this node is to take to the shards.
// The leader does so for those of the view, and any node for those that it alone has brought back from a gap.
func (c *Control) StoredDrops() (d cluster.StoredDrops, found bool) {
	all := c.missed.Drops
	if c.leader != nil && len(all) == 0 {
		all = c.state.Drops
	}
	if len(all) == 0 {
		return d, false
	}
	return all[0], true
}

// ForgetDrops says that the shards have one of those. If that fails, StoredDrops returns it again.
func (c *Control) ForgetDrops(id uint64, done func()) {
	if len(c.missed.Drops) > 0 && c.missed.Drops[0].ID == id {
		c.missed.Drops = c.missed.Drops[1:]
		c.persist(true)
		done()
		return
	}
	c.call(request{Op: opMovedDrops, Unused: []uint64{id}}, func(uint64, error) { done() })
}

func withoutDrops(all []cluster.StoredDrops, ids []uint64) []cluster.StoredDrops {
	return slices.DeleteFunc(all, func(d cluster.StoredDrops) bool { return slices.Contains(ids, d.ID) })
}

// StoredSeen returns the event types that an earlier release has left in the view, if this node leads.
func (c *Control) StoredSeen() []string {
	if c.leader == nil {
		return nil
	}
	return c.state.Seen
}

// ForgetSeen says that the shards have those.
func (c *Control) ForgetSeen(done func()) {
	c.call(request{Op: opMovedSeen}, func(uint64, error) { done() })
}
