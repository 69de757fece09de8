package placement

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// maxFormer is how many removed members a shard remembers. It is twice that while only they may have the states.
const maxFormer = Acceptors + 1

// shard is a private copy of one shard of a draft.
type shard struct {
	*cluster.Shard
	view *cluster.View
	// aside has the members that are left out of Members while successors are found for them.
	aside []cluster.NodeID
}

// edit lets change work on shard i, and starts an epoch if the result calls for one.
func edit(v *cluster.View, i int, change func(shard)) {
	s := &v.Shards[i]
	was := *s
	s.Members = slices.Clone(s.Members)
	change(shard{Shard: s, view: v})
	if len(s.Members) > 0 {
		slices.SortStableFunc(s.Members[1:], func(a, b cluster.Member) int { return cmp.Compare(b.Wants, a.Wants) })
	}
	if !sameSeats(was.Members, s.Members) || was.Mode != s.Mode && was.Mode != cluster.Fresh || was.Resets != s.Resets {
		beginEpoch(v, s, &was)
		noteFormer(s, &was)
	}
	if slices.Equal(was.Members, s.Members) {
		s.Members = was.Members
	}
}

// noteFormer remembers the members that have lost their seats. A holder may have failed too lately for the view to show it, and then
// any of them may have a commit's second copy. Only the new epoch's leader can tell that none has.
func noteFormer(s, was *cluster.Shard) {
	former := slices.DeleteFunc(slices.Clone(s.Former), func(id cluster.NodeID) bool { return s.Member(id) != nil })
	for _, m := range was.Members {
		if s.Member(m.Node) == nil && (isKeeper(m) || !m.Away) && was.Mode != cluster.Fresh && !slices.Contains(former, m.Node) {
			former = append(former, m.Node)
		}
	}
	keep := maxFormer
	if len(s.Members) == 0 || s.Members[0].Has < cluster.States {
		keep *= 2
	}
	s.Former = former[max(0, len(former)-keep):]
}

// beginEpoch ends the epoch that a shard was in. If anything can have been committed in that, it joins the past ones.
func beginEpoch(v *cluster.View, s, was *cluster.Shard) {
	s.Epoch, s.Lost = v.Index, false
	ended := was.Present()
	if was.Epoch == v.Index || was.Mode != cluster.Normal || was.Resets != s.Resets || len(ended.Acceptors) < ended.Quorum {
		return
	}
	slices.SortFunc(ended.Acceptors, func(a, b cluster.Acceptor) int { return cmp.Compare(a.Node, b.Node) })
	covers := func(e cluster.Epoch) bool {
		return e.Quorum != cluster.AskAll && e.Quorum <= ended.Quorum && slices.EqualFunc(e.Acceptors, ended.Acceptors, func(a, b cluster.Acceptor) bool { return a.Node == b.Node })
	}
	if i := slices.IndexFunc(s.Past, covers); i >= 0 {
		s.Seal.Epochs = min(s.Seal.Epochs, i) // it now stands for later commits too
	} else {
		s.Past = append(slices.Clip(s.Past), ended)
	}
}

func sameSeats(a, b []cluster.Member) bool {
	return slices.EqualFunc(a, b, func(a, b cluster.Member) bool { return a.Node == b.Node && a.Wants == b.Wants && a.Away == b.Away })
}

// complete reports whether the member has all that its role calls for.
func complete(m cluster.Member) bool { return !m.Stale && m.Has == m.Wants }

func isKeeper(m cluster.Member) bool   { return m.Wants != cluster.Nothing }
func isHolder(m cluster.Member) bool   { return m.Wants == cluster.States }
func isAcceptor(m cluster.Member) bool { return !m.Away }

func (s shard) working(m cluster.Member) bool { return s.view.Node(m.Node).Working() }

func (s shard) acceptors() []cluster.Member {
	return slices.DeleteFunc(slices.Clone(s.Members), func(m cluster.Member) bool { return m.Away })
}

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
	copy(s.Members[1:], s.Members[:i])
	s.Members[0] = m
}

// give gives a node a role, and a seat if it has none.
func (s shard) give(id cluster.NodeID, role cluster.Level) {
	if m := s.Member(id); m != nil {
		m.Wants = role
	} else {
		s.Members = append(s.Members, cluster.Member{Node: id, Wants: role})
	}
	s.Former = slices.DeleteFunc(slices.Clone(s.Former), func(f cluster.NodeID) bool { return f == id })
}

func (s shard) drop(match func(cluster.Member) bool) { s.Members = slices.DeleteFunc(s.Members, match) }
