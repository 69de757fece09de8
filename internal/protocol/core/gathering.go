package core

import (
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/replication"
)

const (
	// busyInputs in a tick make a node busy. A quieter one would wait for company that does not come.
	busyInputs = 60
	// gatherFor is how long a busy node's frames and records wait for company, unless a verdict waits for them.
	gatherFor = 500 * time.Microsecond
)

// gathering keeps a busy node's links, disk and loop free for the few messages that lead to a verdict.
// The rest leaves with those, or else after a short wait. See journal/verdicts-go-first.md.
type gathering struct {
	inputs int
	busy   bool

	syncing          disk.Position // a sync through here was begun
	syncAt, framesAt time.Duration // 0 if nothing waits
}

func (g *gathering) tick() { g.busy, g.inputs = g.inputs >= busyInputs, 0 }

func (g *gathering) frameWait() time.Duration {
	if g.busy {
		return gatherFor
	}
	return 0
}

// syncIsDue reports whether the records through written should be synced now, and if so takes them for that.
func (g *gathering) syncIsDue(now time.Duration, written, urgent disk.Position) bool {
	if g.syncAt == 0 {
		g.syncAt = now + gatherFor
	}
	if g.busy && written > g.syncing && urgent <= g.syncing && now < g.syncAt {
		return false
	}
	g.syncing, g.syncAt = written, 0
	return true
}

func (g *gathering) due() time.Duration {
	due := replication.Never
	for _, at := range [...]time.Duration{g.syncAt, g.framesAt} {
		if at != 0 {
			due = min(due, at)
		}
	}
	return due
}

// entrySpacing is the least time between a home's batches of entries. In a large cluster each verdict has one of its own, for four
// frames and three syncs. Where commits are slow anyway, they share those. See journal/hubs-under-a-sudden-load.md.
func (c *Core) entrySpacing() time.Duration {
	const shortest, longest, paces = 3 * time.Millisecond, 12 * time.Millisecond, 6
	for spacing := longest; spacing >= shortest && c.env.View != nil && c.env.HasFerry(); spacing /= 2 { // so all homes' times coincide
		if paces*c.lanesPace() >= spacing {
			return spacing
		}
	}
	return 0
}
