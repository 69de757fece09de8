package core

import (
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

// sendersPerTick bounds the writes of a roster that keeps changing. A longer one is saved less often.
const sendersPerTick = 64

// Roster takes what senders say of themselves: see watermark.Node.SenderOpened and those that follow it. No lane reads that.
type Roster struct{ c *Core }

// Roster needs a view.
func (c *Core) Roster() Roster { return Roster{c} }

// Opened says that a stream has given a name.
func (r Roster) Opened(name string, stream request.RollStream) {
	r.c.env.Watermarks.SenderOpened(name, stream, r.c.env.Now)
}

// Heard takes the answer to a roll.
func (r Roster) Heard(stream request.RollStream, number uint64) {
	r.c.env.Watermarks.SenderHeard(stream, number, r.c.env.Now)
}

// Closed says that a stream has ended.
func (r Roster) Closed(stream request.RollStream, meant bool) {
	r.c.env.Watermarks.SenderClosed(stream, meant, r.c.env.Now)
}

// Finished says that a store gets no more events.
func (r Roster) Finished(name string) { r.c.env.Watermarks.SenderFinished(name, r.c.env.Now) }

// Hearing says whether every node and sender has been heard past a cluster time, as far as a key goes. It has the roll called if not.
func (c *Core) Hearing(entity, key string, at time.Duration) cluster.Hearing {
	c.env.Watermarks.WantHeard(at)
	return c.env.Watermarks.Heard(string(cluster.AppendKey(nil, entity, key))).Of(at)
}

// saveSenders is due in each tick, after the watermarks'.
func (c *Core) saveSenders() {
	marks := c.env.Watermarks
	if c.env.View.Format < cluster.SixthFormat || c.now-c.sendersSavedAt < limits.Tick*time.Duration(marks.Senders()/sendersPerTick) {
		return
	}
	if saved := marks.SavedSenders(c.env.View); saved != nil {
		c.sendersSavedAt = c.now
		c.disk.save(recordSenders, saved)
	}
}

// senderVanished reports one whose stream has ended, and that no node has heard since.
func (c *Core) senderVanished(name string, seen time.Duration) {
	at := c.env.Wall().Add(seen - c.env.Now)
	c.env.Log.Warn("a sender has vanished, and may have lost its last events", "sender", name, "last_heard", at)
	if c.vanished != nil && name != "" {
		c.vanished(name, at)
	}
}
