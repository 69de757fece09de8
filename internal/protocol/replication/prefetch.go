package replication

import "rove.example/rove/internal/base/prefetch"

// A node has hundreds of groups, and seldom uses one twice while it is in the processor's cache.
// So each loop here follows one pointer for many groups, which lets the misses overlap.

// usualEntry is about the size of most.
const usualEntry = 160

// PrefetchGroups is a hint that these groups are about to be given messages or entries.
func PrefetchGroups(groups []*Group) {
	for _, g := range groups {
		prefetch.Value(g)
	}
	for _, g := range groups {
		g.log.entries.prefetchEnd(usualEntry)
		if g.leader != nil {
			prefetch.Value(g.leader)
		}
	}
}

// prefetchCommitted fetches the first entries that are about to be applied.
func prefetchCommitted(groups []*Group) {
	for _, g := range groups {
		prefetch.Slice(g.log.entries.ends)
		prefetch.Slice(g.log.entries.bytes)
	}
}

// prefetchOwn fetches the groups that are about to hear of this node's own sync.
func (n *Node) prefetchOwn(acks []unsyncedAck) {
	var room [applyTogether]*Group
	groups := room[:0]
	for i := range acks {
		if acks[i].to == n.self {
			groups = append(groups, acks[i].group)
		}
	}
	PrefetchGroups(groups)
}

// prefetchTick fetches groups for a look at their timers.
func prefetchTick(groups []*Group) {
	for _, g := range groups {
		prefetch.Value(g)
	}
	for _, g := range groups {
		if g.leader != nil {
			prefetch.Value(g.leader)
		}
	}
}
