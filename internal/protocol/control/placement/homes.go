package placement

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// During a repair, homes are even enough while two holders' counts differ by leastUneven, or by one part in unevenShare of a node's share.
const leastUneven, unevenShare = 8, 16

// missesAKeeper reports whether some shard has one that has failed, and is not replaced yet.
func missesAKeeper(v *cluster.View) bool {
	failed := func(m cluster.Member) bool {
		n := v.Node(m.Node)
		return m.Away && isKeeper(m) && n != nil && !n.Working() && !n.Restarting
	}
	return slices.ContainsFunc(v.Shards, func(s cluster.Shard) bool { return slices.ContainsFunc(s.Members, failed) })
}

// holders is a shard's home, and then its other holder if that may lead in its place.
type holders [Holders]cluster.NodeID

// evenOut swaps some pairs, until no home has over slack more shards than its other holder. When a backup inherits all the
// homes of a node, it has twice the work. So it passes its own on to its backup, and that one some of its own, which needs no copy.
func evenOut(pairs []holders, slack int) {
	homes := map[cluster.NodeID]int{}
	for _, pair := range pairs {
		homes[pair[0]]++
	}
	for again := true; again; {
		again = false
		for i, pair := range pairs {
			if home, other := pair[0], pair[1]; other != 0 && homes[other]+slack < homes[home] {
				homes[home]--
				homes[other]++
				pairs[i], again = holders{other, home}, true
			}
		}
	}
}

// evenHomes is for the time in which a keeper is missed.
func (p *Planner) evenHomes(v *cluster.View) {
	pairs := make([]holders, len(v.Shards))
	for i := range v.Shards {
		s := shard{Shard: &v.Shards[i], view: v}
		pairs[i][0] = s.Home()
		other := s.best(func(m cluster.Member) bool {
			return m.Node != s.Home() && isHolder(m) && complete(m) && !m.Away && !p.shuns(v.Node(m.Node))
		})
		if other > 0 && s.hasWholeHome() {
			pairs[i][1] = s.Members[other].Node
		}
	}
	evenOut(pairs, max(leastUneven, len(v.Shards)/p.takers/unevenShare))
	for i, pair := range pairs {
		if pair[0] != v.Shards[i].Home() {
			edit(v, i, func(s shard) { s.lead(s.best(func(m cluster.Member) bool { return m.Node == pair[0] })) })
		}
	}
}

// wantedHomes returns which holder of its team should lead each shard. A slow node stays so for minutes, so its share is spread.
func (p *Planner) wantedHomes(v *cluster.View) []holders {
	pairs, slow := make([]holders, len(p.homes)), false
	for i, id := range p.homes {
		switch home, backup := v.Node(id), v.Node(v.Node(id).Team.Backup); {
		case yields(backup):
			pairs[i] = holders{id}
		case yields(home):
			pairs[i], slow = holders{backup.ID}, slow || home.Working() && home.Slow != cluster.NotSlow
		default:
			pairs[i] = holders{id, backup.ID}
		}
	}
	if slow {
		evenOut(pairs, max(1, len(pairs)/p.takers/unevenShare))
	}
	return pairs
}
