package placement

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Current reports whether the report is about a shard's present epoch.
func Current(v *cluster.View, r cluster.Report) bool {
	return r.Shard >= 0 && r.Shard < len(v.Shards) && v.Shards[r.Shard].Epoch == r.Epoch && len(v.Shards[r.Shard].Members) > 0
}

// Apply acts on a report, at cluster time now. Plan must follow.
func Apply(v *cluster.View, r cluster.Report, now time.Duration) {
	if !Current(v, r) {
		return
	}
	edit(v, r.Shard, func(s shard) {
		m := s.Member(r.Node)
		switch {
		case s.Mode == cluster.Force:
			if r.Kind == cluster.Newest {
				s.promote(r.Node, r.Has, now)
			}
		case r.Kind == cluster.Verified && m != nil && !m.Away:
			s.verify(m, r.Has)
		case r.Kind == cluster.Started, r.Kind == cluster.Resumed:
			s.Mode, s.Past, s.Lost = cluster.Normal, nil, false
			if r.Kind == cluster.Resumed {
				s.Resumed = cluster.Resumption{Epoch: r.Epoch, Index: r.End}
			}
		case r.Kind == cluster.Needed && m != nil && m.Away && s.canDrop(*m), r.Kind == cluster.Lagging && m != nil && m.Node != s.Home() && s.canDrop(*m):
			s.drop(func(other cluster.Member) bool { return other.Node == r.Node })
		case r.Kind == cluster.Diverged:
			s.Mode = cluster.Force
		case r.Kind == cluster.Lost:
			s.Lost = true
		}
	})
}

// canDrop reports whether the log is on a quorum of this epoch, and there are enough acceptors without a member.
func (s shard) canDrop(m cluster.Member) bool {
	return len(s.Past) == 0 && s.count(func(other cluster.Member) bool { return isAcceptor(other) && other.Node != m.Node }) >= cluster.MinQuorum
}

func (s shard) verify(m *cluster.Member, has cluster.Level) {
	if has > m.Wants && m.Node == s.Home() { // a witness has recovered the states, or given them up
		for i := range s.Members {
			s.Members[i].Has = min(s.Members[i].Has, cluster.Keys)
		}
		m.Wants = has
	}
	m.Has, m.Stale = min(has, m.Wants), false
}

// promote ends Force: the node with the newest disk becomes the home.
func (s shard) promote(id cluster.NodeID, has cluster.Level, now time.Duration) {
	if s.Member(id) == nil && !slices.Contains(s.Former, id) {
		return
	}
	s.give(id, has)
	s.Mode, s.Member(id).Has = cluster.Normal, has
	s.reset(id, now)
}

// Reset makes a shard go on from one member's disk, as if commits may have been lost.
func Reset(v *cluster.View, i int, home cluster.NodeID, now time.Duration) {
	edit(v, i, func(s shard) { s.reset(home, now) })
}

// reset has the home first take any later entries that the other members have. They are then copied afresh.
func (s shard) reset(home cluster.NodeID, now time.Duration) {
	s.lead(slices.IndexFunc(s.Members, func(m cluster.Member) bool { return m.Node == home }))
	s.Resets, s.ResetAt, s.Resumed, s.Members[0].Stale = s.Resets+1, now, cluster.Resumption{}, false
	for i := range s.Members[1:] {
		s.Members[i+1].Has = cluster.Nothing
	}
	s.Past = []cluster.Epoch{{Acceptors: s.Present().Acceptors, Quorum: askAll}}
}

// askAll is the quorum of the past epoch that a reset makes up. Nothing was committed in it, and it has the home hear from every acceptor.
const askAll = 1

// excuseFromReset takes a member that has failed since a reset as if it had failed just before, so that the operator need not
// speak twice. The home is awaited with its disk, since the others may have dropped their tables.
func (s shard) excuseFromReset() {
	if len(s.Past) == 0 || s.Past[0].Quorum != askAll {
		return
	}
	var asked []cluster.Acceptor
	for _, a := range s.Past[0].Acceptors {
		switch {
		case a.Node == s.Home() && a.Replaced:
			asked = append(asked, a)
		case a.Node == s.Home() || s.view.Node(a.Node).Working():
			asked = append(asked, cluster.Acceptor{Node: a.Node})
		}
	}
	s.Past = slices.Concat([]cluster.Epoch{{Acceptors: asked, Quorum: askAll}}, s.Past[1:])
}
