package control

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/control/state"
)

// maxLineage is how many processes a disk lists.
const maxLineage = 32

// lineage lists the incarnations that have run on a disk, the oldest first. Each is synced before the process asks to be
// admitted. So a disk that lacks the one that the state names is old or empty. See journal/knowing-a-bad-disk.md.
type lineage []uint64

// extend adds a process to the lineage of a disk whose state names a node, or does not know it yet.
func (l lineage) extend(incarnation uint64, known *cluster.Node) lineage {
	if len(l) == 0 && known != nil { // an earlier release kept no list
		l = lineage{known.Incarnation}
	}
	if len(l) >= maxLineage {
		oldest := 0
		if known != nil && l[0] == known.Incarnation { // none of the others may have been admitted
			oldest = 1
		}
		l = slices.Delete(l, oldest, oldest+1)
	}
	return append(l, incarnation)
}

// offeredLineage is what this process shows in order to be admitted, or nil if it must not be yet.
func (c *Control) offeredLineage() lineage {
	if c.admitted || c.DoubtsTime() || len(c.lineage) > 1 && c.disk.synced == 0 {
		return nil
	}
	return c.lineage
}

// noteDisk tells the shards of a draft if a process that was just admitted has another disk than the last one.
func (c *Control) noteDisk(next *state.State, id cluster.NodeID, l lineage) {
	last := c.state.Node(id)
	if last == nil || slices.Contains(l, last.Incarnation) {
		return
	}
	c.log.Warn("a node has come back with another disk than it had, so an old or empty one", "member", last.Name)
	next.Node(id).Displaced = last.Incarnation
	placement.Replaced(&next.View, id, slices.Contains(l, last.Displaced))
}
