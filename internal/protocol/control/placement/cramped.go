package placement

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/model/cluster"
)

const (
	// worthwhilePercent is how much more the cluster must be able to hold without some disks, for them to be given up.
	worthwhilePercent = 110
	// A disk that was given up counts for returnPercent of its capacity, so that it does not come and go.
	returnPercent = 80
)

// HeedRoom notes in a draft how full each node's disk is, and which disks are too small for an equal share.
// Those give their seats up once their room is low. usage returns the zero value for a node that has not told its own.
func HeedRoom(v *cluster.View, usage func(*cluster.Node) cluster.Usage) {
	type disk struct {
		node     *cluster.Node
		capacity uint64
	}
	var disks []disk
	unknown := false
	for i := range v.Nodes {
		n := &v.Nodes[i]
		if !n.Holds || !n.Working() {
			continue
		}
		u := usage(n)
		if u == (cluster.Usage{}) {
			unknown = true
			continue
		}
		if n.Room = u.Room(n.Room); n.Cramped {
			u.Capacity = u.Capacity / 100 * returnPercent
		}
		n.Outgrown = n.Room == cluster.Packed && (n.Outgrown || u.Outgrown)
		if n.State == cluster.Up && !n.Reserve {
			disks = append(disks, disk{n, u.Capacity})
		}
	}
	slices.SortStableFunc(disks, func(a, b disk) int { return cmp.Compare(b.capacity, a.capacity) })
	holds := func(largest int) uint64 { return uint64(largest) * disks[largest-1].capacity } // with equal shares
	kept := len(disks)
	for fewer := kept - 1; fewer >= Keepers; fewer-- {
		if 100*holds(fewer) > worthwhilePercent*holds(kept) {
			kept = fewer
		}
	}
	for i, d := range disks {
		d.node.Cramped = d.node.Cramped && (i >= kept || unknown) || i >= kept && d.node.Room >= cluster.Low
	}
	markIndispensable(v)
}

// markIndispensable finds the full disks that could be a shard's second failure.
func markIndispensable(v *cluster.View) {
	anyFull := false
	for i := range v.Nodes {
		v.Nodes[i].Indispensable, anyFull = false, anyFull || v.Nodes[i].Room >= cluster.Full
	}
	for i := 0; i < len(v.Shards) && anyFull; i++ {
		var full []*cluster.Node
		absent := 0
		for _, m := range v.Shards[i].Members {
			switch n := v.Node(m.Node); {
			case !isKeeper(m):
			case !n.Working():
				absent++
			case n.Room >= cluster.Full:
				full = append(full, n)
			}
		}
		for _, n := range full {
			n.Indispensable = n.Indispensable || len(full)+absent > 1
		}
	}
}

// waitsForRoom reports whether a member has a role for which it can get no copy.
func waitsForRoom(v *cluster.View, m cluster.Member) bool {
	return isFilling(m) && !v.Node(m.Node).TakesCopies()
}

// awaitsRepair reports whether a member has yet to get what its role calls for. Where that takes room that it lacks, only a move can help.
func (s shard) awaitsRepair() bool {
	stuck := s.count(func(m cluster.Member) bool { return waitsForRoom(s.view, m) }) > 0
	return s.count(func(m cluster.Member) bool {
		return !complete(m) && !waitsForRoom(s.view, m) && (!stuck || s.working(m))
	}) > 0
}

// borrowRoom gives the wanted seats whose nodes can take no copy to nodes that can. Otherwise full nodes would wait for each other beside empty ones.
func (p *Planner) borrowRoom(v *cluster.View, s *cluster.Shard, want []cluster.Member) {
	for i, w := range want {
		seat := s.Member(w.Node)
		if !isKeeper(w) || v.Node(w.Node).TakesCopies() || seat != nil && seat.Has >= w.Wants {
			continue
		}
		others := slices.Delete(slices.Clone(want), i, i+1)
		best, least := cluster.NodeID(0), []int(nil)
		for id := range p.ring.candidates(v, want[0].Node) {
			n, m := v.Node(id), s.Member(id)
			if n.State != cluster.Up || !n.TakesCopies() || slices.ContainsFunc(others, func(o cluster.Member) bool { return o.Node == id && isKeeper(o) }) {
				continue
			}
			cost := []int{p.zones.beside(others, id, cluster.Keys), 1, int(n.Room)}
			if m != nil && m.Wants >= w.Wants { // it has begun
				cost[1] = 0
			}
			if best == 0 || slices.Compare(cost, least) < 0 {
				best, least = id, cost
			}
		}
		if best == 0 && isHolder(w) && seat != nil && len(want) > Holders && mustHold(v, s, want[Holders].Node) {
			best = want[Holders].Node
		}
		if best == 0 {
			continue
		}
		if spare := slices.IndexFunc(want, func(o cluster.Member) bool { return o.Node == best }); spare >= 0 {
			want[spare].Node = w.Node
		}
		want[i].Node = best
	}
}

// mustHold reports whether a witness should take the role of a holder that waits for room, since the log is kept until there are two holders.
// If its own room is not ample, the shard takes no events, and the log does not grow.
func mustHold(v *cluster.View, s *cluster.Shard, witness cluster.NodeID) bool {
	others := shard{Shard: s}.count(func(m cluster.Member) bool { return m.Has == cluster.States && m.Node != witness })
	seat := s.Member(witness)
	return others < Holders && (v.Node(witness).Room == cluster.Ample || seat != nil && isHolder(*seat))
}
