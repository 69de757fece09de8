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
	// A shard should have two Holders, which are Keepers with the witness, and spares to make up the Acceptors.
	Holders, Keepers, Acceptors = 2, 3, 5
	// maxCopying limits the seats that a node fills, as source or receiver, before moves wait.
	maxCopying = 64
	// Grace is how long a keeper may be down before it is replaced. If it returns by then, it gets only what it missed.
	Grace = 3 * time.Second
)

// Planner holds the leader's intentions. None is needed for safety, so a new leader starts from the zero value.
type Planner struct {
	ring      ring
	homes     []cluster.NodeID // where each shard's home should be
	downSince map[cluster.NodeID]time.Duration
}

// CanDrain reports whether, at the last Plan, there were enough nodes to take over a leaving node's seats.
func (p *Planner) CanDrain() bool { return len(p.ring) >= 2 }

// overdue reports whether a node that is not working should lose its seats.
func (p *Planner) overdue(n *cluster.Node, now time.Duration) bool {
	return n == nil || n.State == cluster.Left || now-p.downSince[n.ID] >= Grace
}

func (p *Planner) noteDown(v *cluster.View, now time.Duration) {
	if p.downSince == nil {
		p.downSince = map[cluster.NodeID]time.Duration{}
	}
	maps.DeleteFunc(p.downSince, func(id cluster.NodeID, _ time.Duration) bool { return v.Node(id) == nil || v.Node(id).Working() })
	for i := range v.Nodes {
		n := &v.Nodes[i]
		if _, known := p.downSince[n.ID]; !known && !n.Working() {
			p.downSince[n.ID] = now
		}
	}
}

// Plan takes one step for every shard: it fails over, fills empty seats and
// drains leaving nodes. With rebalance, it also starts moves that only even out the load.
func (p *Planner) Plan(v *cluster.View, now time.Duration, rebalance bool) {
	p.noteDown(v, now)
	r := ringOf(v)
	changed := p.homes == nil || !slices.Equal(r, p.ring)
	p.ring = r
	copying := map[cluster.NodeID]int{}
	for i := range v.Shards {
		edit(v, i, func(s shard) { p.repair(s, now) })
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
		if !sameSeats(v.Shards[i].Members, seats) {
			edit(v, i, func(s shard) { p.move(s, seats, copying, rebalance) })
		}
	}
}

// seatsFrom appends the seats that a shard with this home should have, as they are once they are filled.
func (p *Planner) seatsFrom(seats []cluster.Member, home cluster.NodeID) []cluster.Member {
	roles := [Acceptors]cluster.Level{cluster.States, cluster.States, cluster.Keys}
	for id := range p.ring.from(home) {
		role := roles[len(seats)]
		seats = append(seats, cluster.Member{Node: id, Wants: role, Has: role})
		if len(seats) == Acceptors {
			break
		}
	}
	return seats
}

func countCopying(copying map[cluster.NodeID]int, s *cluster.Shard) {
	for _, m := range s.Members {
		if m.Has < m.Wants && !m.Away {
			copying[s.Home()]++
			copying[m.Node]++
		}
	}
}

// move takes a shard towards the wanted seats. New keepers join first, and the others go only once every wanted one is verified.
func (p *Planner) move(s shard, want []cluster.Member, copying map[cluster.NodeID]int, rebalance bool) {
	if s.Mode == cluster.Fresh {
		s.Members = slices.Clone(want)
		return
	}
	if s.Mode != cluster.Normal || len(s.Past) > 0 || slices.ContainsFunc(s.Members, func(m cluster.Member) bool { return !complete(m) }) {
		return
	}
	missing := slices.DeleteFunc(slices.Clone(want), func(w cluster.Member) bool {
		m := s.Member(w.Node)
		return !isKeeper(w) || m != nil && m.Has >= w.Wants
	})
	draining := slices.ContainsFunc(s.Members, func(m cluster.Member) bool {
		n := s.view.Node(m.Node)
		return n.State == cluster.Leaving || !n.Holds
	})
	if !rebalance && !draining && (len(missing) > 0 || s.count(isKeeper) <= Keepers) {
		s.shedSpares()
		return
	}
	if len(missing) == 0 {
		s.Members = slices.Clone(want)
		return
	}
	busy := func(m cluster.Member) bool { return copying[m.Node] >= maxCopying }
	if busy(s.Members[0]) || slices.ContainsFunc(missing, busy) {
		return
	}
	s.shedKeepers(want)
	for _, w := range missing {
		s.give(w.Node, w.Wants)
	}
	s.shedSpares()
	countCopying(copying, s.Shard)
}

// shedKeepers removes those that joined for a move whose goal has changed since.
func (s shard) shedKeepers(want []cluster.Member) {
	for i := len(s.Members) - 1; i > 0; i-- {
		rest := cluster.Shard{Members: slices.Delete(slices.Clone(s.Members), i, i+1)}
		wanted := slices.ContainsFunc(want, func(w cluster.Member) bool { return w.Node == s.Members[i].Node && isKeeper(w) })
		if isKeeper(s.Members[i]) && !wanted && s.view.FullyCopied(&rest) {
			s.Members = rest.Members
		}
	}
}

// shedSpares removes those that the shard has no need of. Each is one more machine that can help to make three failures.
func (s shard) shedSpares() {
	for i := len(s.Members) - 1; i > 0 && len(s.Members) > Acceptors; i-- {
		if !isKeeper(s.Members[i]) {
			s.Members = slices.Delete(s.Members, i, i+1)
		}
	}
}
