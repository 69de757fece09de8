package replication

import "rove.example/rove/internal/base/prefetch"

// usualEntry is about the size of most.
const usualEntry = 160

// PrefetchGroups is a hint that these groups are about to be given proposals.
func PrefetchGroups(groups []*Group) {
	for _, g := range groups {
		prefetch.Value(&g.hot)
	}
	for _, g := range groups {
		g.log.entries.prefetchEnd(usualEntry)
	}
}

// prefetchCommitted fetches the first entries that are about to be applied.
func prefetchCommitted(groups []*Group) {
	for _, g := range groups {
		e := &g.log.entries
		prefetch.Slice(e.ends[max(e.dropped+int(g.log.applied-g.log.paged)-1, 0):])
	}
	for _, g := range groups {
		prefetch.Slice(g.log.framed(g.log.applied, g.log.end()))
	}
}

// prefetchTick fetches groups for a look at their timers.
func prefetchTick(groups []*Group) {
	for _, g := range groups {
		prefetch.Value(&g.hot)
	}
	for _, g := range groups {
		if g.leader != nil {
			prefetch.Value(g.leader)
		}
	}
}
