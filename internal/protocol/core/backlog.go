package core

import "time"

// catchUpFor is how long a backlog may hold up copies and merges. One that outlasts that is not their doing,
// and only they can end it, by bringing new nodes into use. See journal/a-repair-near-capacity.md.
const catchUpFor = 30 * time.Second

// CatchesUp reports whether events have lately begun to wait at their senders, at any node. Work that can wait should then stand aside.
func (c *Core) CatchesUp() bool {
	since := c.env.Watermarks.Backlog()
	return since != 0 && c.env.Now-since < catchUpFor
}
