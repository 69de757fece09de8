// Package placement decides which nodes store which shards. It edits a draft of
// the next view, and gives every shard that needs a new epoch the draft's index.
package placement

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

const (
	// Copies is the number of members that a shard should have: two holders and a witness.
	Copies = 3
	// maxCopying limits the seats that a node fills, as source or receiver, before moves wait.
	maxCopying = 64
	// avoidFor is how long two nodes that cannot work together are kept apart.
	avoidFor = 15 * time.Second
)

type pair struct{ a, b cluster.NodeID }

func pairOf(a, b cluster.NodeID) pair { return pair{min(a, b), max(a, b)} }

// Planner holds the leader's intentions. None is needed for safety, so a new leader starts from the zero value.
type Planner struct {
	ring    ring
	homes   []cluster.NodeID // where each shard's home should be
	avoided map[pair]time.Duration
}

// CanDrain reports whether, at the last Plan, there were enough nodes to take over a leaving node's seats.
func (p *Planner) CanDrain() bool { return len(p.ring) >= 2 }

// Avoid keeps two nodes out of each other's shards for a while.
func (p *Planner) Avoid(a, b cluster.NodeID, now time.Duration) {
	if p.avoided == nil {
		p.avoided = map[pair]time.Duration{}
	}
	p.avoided[pairOf(a, b)] = now + avoidFor
}

// Avoids reports whether the two nodes are being kept apart.
func (p *Planner) Avoids(a, b cluster.NodeID) bool {
	_, found := p.avoided[pairOf(a, b)]
	return found
}

// Plan takes one step for every shard: it fails over, fills empty seats and
// drains leaving nodes. With rebalance, it also starts moves that only even out the load.
func (p *Planner) Plan(v *cluster.View, now time.Duration, rebalance bool) {
	maps.DeleteFunc(p.avoided, func(_ pair, until time.Duration) bool { return until <= now })
	r := ringOf(v)
	changed := p.homes == nil || !slices.Equal(r, p.ring)
	p.ring = r
	copying := map[cluster.NodeID]int{}
	for i := range v.Shards {
		edit(v, i, p.repair)
		countCopying(copying, &v.Shards[i])
	}
	if changed {
		p.homes = r.spread(v.Shards)
	}
	if !p.CanDrain() {
		return
	}
	var seats []cluster.Member
	for i := range v.Shards {
		seats = p.seatsFrom(seats[:0], p.homes[i])
		if s := &v.Shards[i]; !sameSeats(s.Members, seats) {
			edit(v, i, func(s shard) { p.move(s, seats, copying, rebalance) })
		}
	}
}

// seatsFrom appends the seats that a shard with this home should have.
func (p *Planner) seatsFrom(seats []cluster.Member, home cluster.NodeID) []cluster.Member {
	roles := [Copies]cluster.Level{cluster.States, cluster.States, cluster.Keys}
	for id := range p.ring.from(home) {
		if !p.Avoids(home, id) {
			if seats = append(seats, cluster.Member{Node: id, Wants: roles[len(seats)]}); len(seats) == Copies {
				break
			}
		}
	}
	return seats
}

func countCopying(copying map[cluster.NodeID]int, s *cluster.Shard) {
	for _, m := range s.Members {
		if !complete(m) {
			copying[s.Home()]++
			copying[m.Node]++
		}
	}
}

// move takes a shard towards the wanted seats. Newcomers join first, and the
// others go only once every wanted seat is verified.
func (p *Planner) move(s shard, want []cluster.Member, copying map[cluster.NodeID]int, rebalance bool) {
	if len(want) < min(Copies, len(p.ring)) {
		return
	}
	if s.Mode == cluster.Fresh {
		s.Members = slices.Clone(want)
		s.Members[0].Has = cluster.States
		return
	}
	unsettled := func(m cluster.Member) bool { return !complete(m) || !s.working(m) }
	if s.Mode != cluster.Normal || slices.ContainsFunc(s.Members, unsettled) {
		return
	}
	missing := slices.DeleteFunc(slices.Clone(want), func(w cluster.Member) bool {
		m := s.Member(w.Node)
		return m != nil && m.Has >= w.Wants
	})
	draining := slices.ContainsFunc(s.Members, func(m cluster.Member) bool {
		n := s.view.Node(m.Node)
		return n.State == cluster.Leaving || !n.Holds
	})
	if !rebalance && !draining && (len(missing) > 0 || len(s.Members) <= Copies) {
		return
	}
	if len(missing) == 0 {
		s.Members = slices.Clone(want)
		for i := range s.Members {
			s.Members[i].Has = s.Members[i].Wants
		}
		return
	}
	busy := func(m cluster.Member) bool { return copying[m.Node] >= maxCopying }
	if busy(s.Members[0]) || slices.ContainsFunc(missing, busy) {
		return
	}
	s.trim(want)
	for _, w := range missing {
		if m := s.Member(w.Node); m != nil {
			m.Wants = w.Wants
		} else {
			s.add(w.Node, w.Wants)
		}
	}
	countCopying(copying, s.Shard)
}

// trim removes members that joined for a move whose goal has changed since.
func (s shard) trim(want []cluster.Member) {
	for i := len(s.Members) - 1; i >= Copies; i-- {
		rest := cluster.Shard{Members: slices.Delete(slices.Clone(s.Members), i, i+1)}
		wanted := slices.ContainsFunc(want, func(w cluster.Member) bool { return w.Node == s.Members[i].Node })
		if !wanted && s.view.FullyCopied(&rest) {
			s.Members = rest.Members
		}
	}
}
