package placement

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// ring is the nodes that may be given seats. A shard belongs on its home and
// the next four nodes, so each home replicates to fixed peers, and an even
// spread of homes is an even spread of holders and witnesses too.
type ring []cluster.NodeID

// byPosition scatters the ids, so that machines that joined together are rarely neighbours.
func byPosition(a, b cluster.NodeID) int {
	const golden = 0x9e3779b9
	return cmp.Compare(uint32(a)*golden, uint32(b)*golden)
}

func ringOf(v *cluster.View) ring {
	var r ring
	for _, n := range v.Nodes {
		if n.Holds && n.State == cluster.Up {
			r = append(r, n.ID)
		}
	}
	slices.SortFunc(r, byPosition)
	return r
}

// from yields every node once, starting at the position of id, which need not be in the ring.
func (r ring) from(id cluster.NodeID) func(yield func(cluster.NodeID) bool) {
	start, _ := slices.BinarySearchFunc(r, id, byPosition)
	return func(yield func(cluster.NodeID) bool) {
		for i := range r {
			if !yield(r[(start+i)%len(r)]) {
				return
			}
		}
	}
}

// spread gives each shard a home, evenly, and moves as few as it can.
func (r ring) spread(shards []cluster.Shard) []cluster.NodeID {
	homes := make([]cluster.NodeID, len(shards))
	if len(r) == 0 {
		return homes
	}
	now := make(map[cluster.NodeID]int, len(r))
	for i := range shards {
		now[shards[i].Home()]++
	}
	fullest := slices.Clone(r)
	slices.SortStableFunc(fullest, func(a, b cluster.NodeID) int { return now[b] - now[a] })
	room := make(map[cluster.NodeID]int, len(r))
	for i, id := range fullest {
		room[id] = (len(shards) + len(r) - 1 - i) / len(r)
	}
	give := func(shard int, id cluster.NodeID) {
		if homes[shard] == 0 && room[id] > 0 {
			homes[shard] = id
			room[id]--
		}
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
			give(i, r[next%len(r)])
		}
	}
	return homes
}
