package placement

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// maxFormer is how many removed members a shard remembers. It is twice that while only they may have the states.
const maxFormer = 4

// shard is a private copy of one shard of a draft.
type shard struct {
	*cluster.Shard
	view *cluster.View
}

// edit lets change work on shard i, and starts an epoch if the result calls for one.
func edit(v *cluster.View, i int, change func(shard)) {
	s := &v.Shards[i]
	was := *s
	s.Members = slices.Clone(s.Members)
	change(shard{s, v})
	if !sameSeats(was.Members, s.Members) || was.Mode != s.Mode && was.Mode != cluster.Fresh {
		s.Epoch = v.Index
	}
	if s.Mode == cluster.Normal {
		s.Lost = false
	}
	if len(s.Former) > 0 && v.FullyCopied(s) {
		s.Former = nil
	}
	if slices.Equal(was.Members, s.Members) {
		s.Members = was.Members
	}
}

func sameSeats(a, b []cluster.Member) bool {
	return slices.EqualFunc(a, b, func(a, b cluster.Member) bool { return a.Node == b.Node && a.Wants == b.Wants })
}

// complete reports whether the member has all that its role calls for.
func complete(m cluster.Member) bool { return m.Trusted() && m.Has == m.Wants }

func (s shard) working(m cluster.Member) bool { return s.view.Node(m.Node).Working() }

func (s shard) count(match func(cluster.Member) bool) (n int) {
	for _, m := range s.Members {
		if match(m) {
			n++
		}
	}
	return n
}

// best returns the position of the matching member that has most, the earliest of equals, or -1.
func (s shard) best(match func(cluster.Member) bool) int {
	best := -1
	for i, m := range s.Members {
		if match(m) && (best < 0 || m.Has > s.Members[best].Has) {
			best = i
		}
	}
	return best
}

// lead makes member i the first.
func (s shard) lead(i int) {
	m := s.Members[i]
	m.Wants = cluster.States
	copy(s.Members[1:], s.Members[:i])
	s.Members[0] = m
}

func (s shard) add(id cluster.NodeID, wants cluster.Level) {
	s.Members = append(s.Members, cluster.Member{Node: id, Wants: wants})
	s.Former = slices.DeleteFunc(slices.Clone(s.Former), func(f cluster.NodeID) bool { return f == id })
}

// drop removes the matching members, and remembers them as former ones.
func (s shard) drop(match func(cluster.Member) bool) {
	s.Members = slices.DeleteFunc(s.Members, func(m cluster.Member) bool {
		if !match(m) {
			return false
		}
		s.Former = append(slices.Clip(s.Former), m.Node)
		return true
	})
	keep := maxFormer
	if s.Members[0].Has < cluster.States {
		keep *= 2
	}
	s.Former = s.Former[max(0, len(s.Former)-keep):]
}
