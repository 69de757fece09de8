package placement

import (
	"cmp"
	"iter"
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// ring is the nodes that may be given seats, in the order in which a home looks for peers.
type ring []site

type site struct {
	id      cluster.NodeID
	zone    int
	avoided bool
}

// byPosition scatters the ids, so that machines that joined together are rarely neighbours.
func byPosition(a, b cluster.NodeID) int {
	const golden = 0x9e3779b9
	return cmp.Compare(uint32(a)*golden, uint32(b)*golden)
}

// ringOf keeps a node that is down in its place while it is awaited, so that nothing moves for a short absence.
func (p *Planner) ringOf(v *cluster.View) (r ring) {
	founding := slices.ContainsFunc(v.Shards, func(s cluster.Shard) bool { return s.Mode == cluster.Fresh })
	for i := range v.Nodes {
		n := &v.Nodes[i]
		if n.Holds && (n.State == cluster.Up || p.absences.awaited[n.ID] && n.Team != cluster.Team{} && !founding) {
			r = append(r, site{n.ID, p.zones.of(n.ID), n.Avoided || n.Cramped || n.Reserve})
		}
	}
	slices.SortFunc(r, func(a, b site) int { return byPosition(a.id, b.id) })
	return r
}

func (r ring) find(id cluster.NodeID) (position int, found bool) {
	return slices.BinarySearchFunc(r, id, func(s site, id cluster.NodeID) int { return byPosition(s.id, id) })
}

// candidates yields the nodes that could join a home's shards, the best first: its team, and then the ring from
// its position on. Some come twice. The home need not be in the ring.
func (r ring) candidates(v *cluster.View, home cluster.NodeID) iter.Seq[cluster.NodeID] {
	return func(yield func(cluster.NodeID) bool) {
		offer := func(id cluster.NodeID) bool { return !v.Node(id).Working() || yield(id) }
		if n := v.Node(home); n != nil {
			for _, id := range n.Team.Peers() {
				if !offer(id) {
					return
				}
			}
		}
		start, _ := r.find(home)
		for _, avoided := range [...]bool{false, true} {
			for i := range r {
				if s := r[(start+i)%len(r)]; s.avoided == avoided && !offer(s.id) {
					return
				}
			}
		}
	}
}

// spread gives each shard a home, evenly, and moves as few as it can.
func (r ring) spread(v *cluster.View) []cluster.NodeID {
	shards := v.Shards
	var ids []cluster.NodeID
	for _, s := range r {
		if !s.avoided {
			ids = append(ids, s.id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	homes, settled := make([]cluster.NodeID, len(shards)), make([]cluster.NodeID, len(shards))
	now := make(map[cluster.NodeID]int, len(ids))
	for i := range shards {
		settled[i] = teamOwner(v, &shards[i], 0)
		now[cmp.Or(settled[i], shards[i].Home())]++
	}
	for i, owner := range settled { // two homes with the same keepers share their shards, whichever leads them just now
		if twin := teamOwner(v, &shards[i], owner); twin != 0 && now[owner] > now[twin]+1 {
			settled[i] = twin
			now[owner]--
			now[twin]++
		}
	}
	fullest := slices.Clone(ids)
	slices.SortStableFunc(fullest, func(a, b cluster.NodeID) int { return now[b] - now[a] })
	room := make(map[cluster.NodeID]int, len(ids))
	for i, id := range fullest {
		room[id] = (len(shards) + len(ids) - 1 - i) / len(ids)
	}
	give := func(shard int, id cluster.NodeID) {
		if homes[shard] == 0 && room[id] > 0 {
			homes[shard] = id
			room[id]--
		}
	}
	for i, id := range settled {
		give(i, id)
	}
	for seat := range 2 * Keepers {
		for i := range shards {
			if seat < len(shards[i].Members) {
				give(i, shards[i].Members[seat].Node)
			}
		}
	}
	for i, next := 0, 0; i < len(shards); i++ {
		for ; homes[i] == 0; next++ {
			give(i, ids[next%len(ids)])
		}
	}
	return homes
}

// lopsided reports whether a node is the home of far more shards than failures could have left it, as the seeds of a large new cluster are.
func (r ring) lopsided(v *cluster.View) bool {
	const shares = 8
	wanted := len(slices.DeleteFunc(slices.Clone(r), func(s site) bool { return v.Node(s.id).Reserve }))
	most, homes := shares*(len(v.Shards)/max(wanted, 1)+1), map[cluster.NodeID]int{}
	for i := range v.Shards {
		home := v.Shards[i].Home()
		homes[home]++
		if home != 0 && homes[home] > most {
			return true
		}
	}
	return false
}

// teamOwner returns a holder, other than except, whose team the shard's keepers are, or 0. That need not be its home while a node is slow or away.
func teamOwner(v *cluster.View, s *cluster.Shard, except cluster.NodeID) cluster.NodeID {
	has := func(id cluster.NodeID, role cluster.Level) bool {
		return s.Member(id) != nil && s.Member(id).Wants == role
	}
	for _, m := range s.Members {
		if n := v.Node(m.Node); n != nil && m.Node != except && isHolder(m) && has(n.Team.Backup, cluster.States) && (n.Team.Witness == 0 || has(n.Team.Witness, cluster.Keys)) {
			return m.Node
		}
	}
	return 0
}
