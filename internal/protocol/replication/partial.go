package replication

import "rove.example/rove/internal/model/cluster"

// StaysPartial tells a leader whether a keeper that lacks older data can get no copy for now. No log is then kept for that copy.
// The keeper's partial tables have the verdicts of all entries that it was sent, so the log adds no copy of those.
func (g *Group) StaysPartial(node cluster.NodeID, stays bool) {
	for i := range g.leader.members {
		if m := &g.leader.members[i]; m.node == node && m.partial != stays {
			m.partial = stays
			g.advance()
		}
	}
}
