package placement

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// Homes are even enough while two holders' counts differ by leastUneven, or by one part in unevenShare of a node's share.
const leastUneven, unevenShare = 8, 16

// missesAKeeper reports whether some shard has one that has failed, and is not replaced yet.
func missesAKeeper(v *cluster.View) bool {
	failed := func(m cluster.Member) bool {
		n := v.Node(m.Node)
		return m.Away && isKeeper(m) && n != nil && !n.Working() && !n.Restarting
	}
	return slices.ContainsFunc(v.Shards, func(s cluster.Shard) bool { return slices.ContainsFunc(s.Members, failed) })
}

// evenHomes is for that time. One backup has inherited all the homes of a failed node, and has twice the work.
// So it passes its own on to its backup, and that one some of its own, which needs no copy.
func (p *Planner) evenHomes(v *cluster.View) {
	homes := map[cluster.NodeID]int{}
	for i := range v.Shards {
		homes[v.Shards[i].Home()]++
	}
	slack := max(leastUneven, len(v.Shards)/p.takers/unevenShare)
	for again := true; again; {
		again = false
		for i := range v.Shards {
			s := shard{Shard: &v.Shards[i], view: v}
			if len(s.Members) == 0 || !s.hasWholeHome() {
				continue
			}
			other := s.best(func(m cluster.Member) bool {
				return homes[m.Node]+slack < homes[s.Home()] && isHolder(m) && complete(m) && !m.Away && !p.shuns(v.Node(m.Node))
			})
			if other > 0 {
				homes[s.Home()]--
				homes[s.Members[other].Node]++
				edit(v, i, func(s shard) { s.lead(other) })
				again = true
			}
		}
	}
}
