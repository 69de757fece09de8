package placement

import "rove.example/rove/internal/model/cluster"

// maxPerZone is how many of a shard's acceptors may fail together.
const maxPerZone = cluster.FullQuorum - 1

// zones numbers the zones of the nodes that have one. Any other node is a zone to itself.
type zones map[cluster.NodeID]int

func zonesOf(v *cluster.View) zones {
	return v.Zones(func(n *cluster.Node) bool { return n.State != cluster.Left })
}

func (z zones) of(id cluster.NodeID) int {
	if zone, named := z[id]; named {
		return zone
	}
	return -int(id)
}

// beside counts the other members in a node's zone that want at least a level.
func (z zones) beside(members []cluster.Member, id cluster.NodeID, least cluster.Level) (n int) {
	if zone, named := z[id]; named {
		for _, m := range members {
			if m.Node != id && m.Wants >= least && z[m.Node] == zone {
				n++
			}
		}
	}
	return n
}

// spanned counts the zones of the members that want at least a level.
func (z zones) spanned(members []cluster.Member, least cluster.Level) (n int) {
	for i, m := range members {
		if m.Wants >= least && z.beside(members[:i], m.Node, least) == 0 {
			n++
		}
	}
	return n
}

// apart counts the acceptors, but no more of one zone than may fail together.
func (z zones) apart(acceptors []cluster.Member) (n int) {
	for i, m := range acceptors {
		if z.beside(acceptors[:i], m.Node, cluster.Nothing) < maxPerZone {
			n++
		}
	}
	return n
}

// asSpread reports whether the holders and keepers after a change are as far apart as they should be, or as they were.
func (z zones) asSpread(before, after []cluster.Member) bool {
	return z.spanned(after, cluster.States) >= min(Holders, z.spanned(before, cluster.States)) &&
		z.spanned(after, cluster.Keys) >= min(Keepers, z.spanned(before, cluster.Keys))
}

// headcount is how many nodes of a zone work, and how many do not.
type headcount struct{ working, down int }

func (z zones) count(v *cluster.View) map[int]headcount {
	counts := map[int]headcount{}
	for id, zone := range z {
		h := counts[zone]
		if v.Node(id).Working() {
			h.working++
		} else {
			h.down++
		}
		counts[zone] = h
	}
	return counts
}

// lost reports whether the zone has several nodes, all of them down.
func (h headcount) lost() bool { return h.down > 1 && h.working == 0 }
