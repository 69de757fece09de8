package replication

import (
	"maps"
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// zoneSet has a bit for each zone of a shard's members. Where commits need not span zones, each member is one.
type zoneSet uint32

func (z zoneSet) several() bool { return z&(z-1) != 0 }

// SetZones says which nodes fail together, and so commit nothing by themselves. A node with no entry is a zone of its own.
// That only narrows the quorums, so it may change within a ballot, and elections need not know of it.
func (n *Node) SetZones(zones map[cluster.NodeID]string) {
	if maps.Equal(zones, n.zones) {
		return
	}
	n.zones = zones
	for _, g := range n.groups {
		if g != nil && g.leader != nil && g.leader.noteZones(zones) {
			g.advance()
			g.enqueue() // its ballot may count as started now
			g.markProposing()
		}
	}
}

// noteZones reports whether any member's zone has changed.
func (l *leader) noteZones(zones map[cluster.NodeID]string) (changed bool) {
	for i := range l.members {
		m := &l.members[i]
		zone := zoneSet(1) << i
		if name, named := zones[m.node]; named {
			zone = 1 << slices.IndexFunc(l.members, func(other progress) bool { return zones[other.node] == name })
		}
		m.zone, changed = zone, changed || m.zone != zone
	}
	return changed
}
