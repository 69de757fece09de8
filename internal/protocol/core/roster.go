package core

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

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
