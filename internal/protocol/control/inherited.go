package control

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// MissedDrops returns a filter of an earlier release that this node alone has brought back from a gap.
func (c *Control) MissedDrops() (d cluster.StoredDrops, found bool) {
	if len(c.missed.Drops) == 0 {
		return d, false
	}
	return c.missed.Drops[0], true
}

// ForgetMissedDrops says that the shards have that.
func (c *Control) ForgetMissedDrops(done func()) {
	c.missed.Drops = c.missed.Drops[1:]
	c.persist(true)
	done()
}

// EndStoredDrops takes filters out of the view.
func (c *Control) EndStoredDrops(ids []uint64, done func(error)) {
	c.ask(request{Op: opMovedDrops, Unused: ids}, done)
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
