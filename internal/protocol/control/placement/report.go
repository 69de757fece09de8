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

// CanWait reports whether a current report is only of a finished copy, for which no commit waits.
func CanWait(v *cluster.View, r cluster.Report) bool {
	s := &v.Shards[r.Shard]
	m := s.Member(r.Node)
	if slices.ContainsFunc(s.Members, func(m cluster.Member) bool { return v.Node(m.Node) != nil && v.Node(m.Node).Room > cluster.Ample }) {
		return false // older copies go only once the view shows the new ones
	}
	return r.Kind == cluster.Whole ||
		r.Kind == cluster.Verified && m != nil && isFilling(*m) && r.Has > m.Has && !m.Away && m.Node != s.Home() && !s.OneCopy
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
		case r.Kind == cluster.Verified && m != nil && (!m.Away || s.working(*m)):
			m.Away = false
			s.verify(m, r.Has)
		case r.Kind == cluster.Outpaced && m != nil && s.working(*m):
			m.Away = false
		case r.Kind == cluster.Started, r.Kind == cluster.Resumed:
			s.Mode, s.Past, s.Seal, s.Lost, s.LossAccepted = cluster.Normal, nil, cluster.Seal{}, false, false
			if r.Kind == cluster.Resumed {
				s.Resumed = cluster.Resumption{Epoch: r.Epoch, Index: r.End}
			}
		case r.Kind == cluster.Sealed && len(s.Past) > 0:
			s.Seal = cluster.Seal{Epochs: len(s.Past), End: r.Log}
		case r.Kind == cluster.Needed && m != nil && m.Away:
			s.Interim = s.Interim || s.count(isFilling) == 0
			s.replace(func(m cluster.Member) bool { return m.Away && isHolder(m) })
		case r.Kind == cluster.Lagging && m != nil && m.Node != s.Home() && isKeeper(*m):
			s.replaceLagging(r.Node)
		case r.Kind == cluster.Whole && v.FullyCopied(s.Shard):
			s.Former = nil
		case r.Kind == cluster.Diverged:
			s.Mode = cluster.Force
		case r.Kind == cluster.Lost:
			s.Lost = true
		}
	})
}

func (s shard) verify(m *cluster.Member, has cluster.Level) {
	if has > m.Wants && m.Node == s.Home() { // a witness has recovered the states, or given them up
		for i := range s.Members {
			s.Members[i].Has = min(s.Members[i].Has, cluster.Keys)
		}
		m.Wants = has
	}
	m.Has, m.Stale = min(has, m.Wants), false
	s.OneCopy = s.OneCopy && s.count(func(m cluster.Member) bool { return m.Has == cluster.States }) < Holders
}
