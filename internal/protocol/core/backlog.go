package core

import "time"

// catchUpFor is how long a backlog may hold up copies and merges. One that outlasts that is not their doing,
// and only they can end it, by bringing new nodes into use. See journal/a-repair-near-capacity.md.
const catchUpFor = 30 * time.Second

// CatchesUp reports whether events have lately begun to queue at any node. Work that can wait should then stand aside.
func (c *Core) CatchesUp() bool {
	crowded := c.env.Watermarks.CrowdedFor(c.env.Now)
	return crowded > 0 && crowded < catchUpFor
}
