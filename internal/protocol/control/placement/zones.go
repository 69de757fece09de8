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

// asSpread reports whether the holders and keepers after a change are as far apart as they should be, or as they were.
func (z zones) asSpread(before, after []cluster.Member) bool {
	return z.spanned(after, cluster.States) >= min(Holders, z.spanned(before, cluster.States)) &&
		z.spanned(after, cluster.Keys) >= min(Keepers, z.spanned(before, cluster.Keys))
}

// lost returns the zones that have several nodes, all of them down.
func (z zones) lost(v *cluster.View) map[int]bool {
	down, working := map[int]int{}, map[int]bool{}
	for id, zone := range z {
		if v.Node(id).Working() {
			working[zone] = true
		} else {
			down[zone]++
		}
	}
	lost := map[int]bool{}
	for zone, nodes := range down {
		lost[zone] = nodes > 1 && !working[zone]
	}
	return lost
}
