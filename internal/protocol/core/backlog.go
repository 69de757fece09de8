package core

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
)

// catchUpFor is how long a backlog may hold up copies and merges. One that outlasts that is not their doing,
// and only they can end it, by bringing new nodes into use. See journal/a-repair-near-capacity.md.
const catchUpFor = 30 * time.Second

// CatchesUp reports whether events have lately begun to queue at any node. Work that can wait should then stand aside.
func (c *Core) CatchesUp() bool {
	crowded := c.env.Watermarks.CrowdedFor(c.env.Now)
	return crowded > 0 && crowded < catchUpFor && c.repair.heldUp < catchUpFor
}

// repair is a stretch in which shards that are short of copies are getting them. All backlogs together may hold it up for catchUpFor.
type repair struct {
	underWay bool
	heldUp   time.Duration
}

func (r *repair) viewChanged(view *cluster.View) {
	awaitsCopy := func(m cluster.Member) bool { return !m.Away && m.Has < m.Wants }
	r.underWay = slices.ContainsFunc(view.Shards, func(s cluster.Shard) bool {
		return slices.ContainsFunc(s.Members, awaitsCopy) && !view.FullyCopied(&s)
	})
	if !r.underWay {
		r.heldUp = 0
	}
}

func (c *Core) tickRepair() {
	if c.repair.underWay && c.CatchesUp() {
		c.repair.heldUp += env.TickEvery
	}
}
