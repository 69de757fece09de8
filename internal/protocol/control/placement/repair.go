package placement

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// repair gives a shard a working home, and replaces its dead members.
func (p *Planner) repair(s shard) {
	if s.Mode == cluster.Fresh {
		return
	}
	home := s.best(func(m cluster.Member) bool { return m.Trusted() && s.working(m) })
	if home < 0 {
		p.compare(s)
		return
	}
	s.Mode = cluster.Normal
	s.lead(home)
	p.fill(s, Copies, p.Avoids)
	p.fill(s, 2, func(_, _ cluster.NodeID) bool { return false })
	if s.count(s.working) < 2 {
		return
	}
	s.drop(func(m cluster.Member) bool { return !s.working(m) })
	if s.count(func(m cluster.Member) bool { return m.Wants == cluster.States }) < 2 {
		witness := s.best(func(m cluster.Member) bool { return m.Wants == cluster.Keys })
		s.Members[witness].Wants = cluster.States
	}
}

// fill adds the home's neighbours until the shard has this many working members.
func (p *Planner) fill(s shard, want int, avoids func(a, b cluster.NodeID) bool) {
	missing := want - s.count(s.working)
	if missing <= 0 {
		return
	}
	for id := range p.ring.from(s.Home()) {
		if missing > 0 && s.Member(id) == nil && !avoids(s.Home(), id) {
			s.add(id, cluster.Keys)
			missing--
		}
	}
}

// compare handles a shard with no trusted working member. Any of its disks may be the newest, so none is removed.
func (p *Planner) compare(s shard) {
	if s.Mode == cluster.Force {
		p.fill(s, 1, p.Avoids)
	}
	first := s.best(s.working)
	if s.Mode == cluster.Normal && (first >= 0 || !s.Members[0].Trusted()) {
		s.Mode = cluster.Compare
	}
	if first >= 0 && !s.working(s.Members[0]) {
		s.lead(first)
	}
}

// Restarted notes that the nodes that match have a new process, so that their disks may be old or empty.
func Restarted(v *cluster.View, match func(cluster.NodeID) bool) {
	for i := range v.Shards {
		if !slices.ContainsFunc(v.Shards[i].Members, func(m cluster.Member) bool { return match(m.Node) }) {
			continue
		}
		edit(v, i, func(s shard) {
			s.Epoch = v.Index
			for j, m := range s.Members {
				s.Members[j].Restarted = m.Restarted || match(m.Node) && s.Mode != cluster.Fresh
			}
		})
	}
}

// Distrust makes every shard compare its disks, since the view may have missed changes.
func Distrust(v *cluster.View) {
	for i := range v.Shards {
		if s := &v.Shards[i]; len(s.Members) > 0 {
			s.Mode = cluster.Compare
		}
	}
	Restarted(v, func(cluster.NodeID) bool { return true })
}

// Force accepts a loss in every shard that is comparing, or has no working member left to compare.
func Force(v *cluster.View) {
	for i := range v.Shards {
		edit(v, i, func(s shard) {
			if s.Mode == cluster.Compare || s.Mode == cluster.Normal && s.count(s.working) == 0 {
				s.Mode = cluster.Force
			}
		})
	}
}

// Current reports whether the report is about a shard's present epoch.
func Current(v *cluster.View, r cluster.Report) bool {
	return r.Shard >= 0 && r.Shard < len(v.Shards) && v.Shards[r.Shard].Epoch == r.Epoch && len(v.Shards[r.Shard].Members) > 0
}

// Apply acts on a report, at cluster time now. For Stalled, the caller has
// already decided that the member must go. Plan must follow.
func (p *Planner) Apply(v *cluster.View, r cluster.Report, now time.Duration) {
	if !Current(v, r) {
		return
	}
	edit(v, r.Shard, func(s shard) {
		comparing := s.Mode == cluster.Compare || s.Mode == cluster.Force
		switch m := s.Member(r.Node); {
		case r.Kind == cluster.Verified && m != nil && !comparing:
			m.Has, m.Restarted, s.Mode = min(r.Has, m.Wants), false, cluster.Normal
		case r.Kind == cluster.Stalled && m != nil && s.Mode == cluster.Normal && r.Node != s.Home():
			p.replace(s, r.Node)
		case r.Kind == cluster.Newest && comparing:
			s.crown(r.Node, r.Has, now)
		case r.Kind == cluster.Lost && comparing:
			s.Lost = true
		}
	})
}

// replace removes a member that works but holds up commits, if the shard can do without it.
func (p *Planner) replace(s shard, id cluster.NodeID) {
	p.fill(s, Copies, p.Avoids)
	if s.count(func(m cluster.Member) bool { return m.Node != id && s.working(m) }) >= 2 {
		s.drop(func(m cluster.Member) bool { return m.Node == id })
	}
}

// crown ends a comparison: the node with the newest disk becomes the trusted home.
func (s shard) crown(id cluster.NodeID, has cluster.Level, now time.Duration) {
	forced := s.Mode == cluster.Force
	if has == cluster.Nothing {
		if !forced {
			return
		}
		has = cluster.States // the shard starts again from an empty disk
	}
	if slices.Contains(s.Former, id) {
		s.add(id, cluster.States)
	}
	i := slices.IndexFunc(s.Members, func(m cluster.Member) bool { return m.Node == id })
	if i < 0 {
		return
	}
	s.lead(i)
	s.Mode, s.Members[0].Has, s.Members[0].Restarted = cluster.Normal, has, false
	if forced {
		Reset(s.Shard, now)
	}
}

// Reset makes a shard that has just been given its home go on as if commits may have been lost. The other members are copied afresh.
func Reset(s *cluster.Shard, now time.Duration) {
	s.Resets, s.ResetAt = s.Resets+1, now
	for i := range s.Members[1:] {
		s.Members[i+1].Has = cluster.Nothing
	}
}
