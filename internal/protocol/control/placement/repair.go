package placement

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// repair gives a shard a working home and enough working members.
func (p *Planner) repair(s shard, now time.Duration) {
	if s.Mode == cluster.Fresh {
		return
	}
	settled := len(s.Past) == 0
	for i := range s.Members {
		m := &s.Members[i]
		settled = settled && m.Away != s.working(*m)
		m.Away = !s.working(*m)
		m.Stale = m.Stale || m.Away && isKeeper(*m)
	}
	s.drop(func(m cluster.Member) bool { return m.Away && !isKeeper(m) })
	p.addSpares(s)
	s.chooseHome()
	if home := s.Members[0]; s.Mode != cluster.Normal || home.Away || !home.Trusted() || home.Has < cluster.States {
		return // any of the disks may be needed
	}
	if settled && s.count(isAcceptor) >= cluster.MinQuorum {
		s.drop(func(m cluster.Member) bool {
			return m.Away && (m.Has == cluster.Nothing || p.overdue(s.view.Node(m.Node), now))
		})
	}
	s.fillRoles()
	p.addSpares(s)
}

// chooseHome prefers a trusted keeper. One that is stale must be shown to have the log first, which a holder does by campaigning.
func (s shard) chooseHome() {
	home := s.best(func(m cluster.Member) bool { return !m.Away && m.Trusted() })
	if home < 0 {
		home = s.best(func(m cluster.Member) bool { return !m.Away && (m.Has >= cluster.Keys || s.Mode == cluster.Force) })
	}
	if home >= 0 {
		s.lead(home)
	}
}

// fillRoles promotes members until there are two holders and three keepers. Those that are away still count.
func (s shard) fillRoles() {
	promote := func(role cluster.Level) bool {
		i := s.best(func(m cluster.Member) bool { return !m.Away && m.Wants < role })
		if i >= 0 {
			s.Members[i].Wants = role
		}
		return i >= 0
	}
	for s.count(isHolder) < Holders && promote(cluster.States) {
	}
	for s.count(isKeeper) < Keepers && promote(cluster.Keys) {
	}
}

// addSpares adds the home's neighbours until the shard has enough acceptors. A former keeper
// would lose its tables as a spare, so it is taken only where no quorum could do without it.
func (p *Planner) addSpares(s shard) {
	for _, wanted := range [...]int{Acceptors, cluster.FullQuorum} {
		missing := wanted - s.count(isAcceptor)
		if missing <= 0 {
			return
		}
		for id := range p.ring.from(s.Home()) {
			if missing == 0 {
				break
			}
			if s.Member(id) == nil && (wanted == cluster.FullQuorum || !slices.Contains(s.Former, id)) {
				s.give(id, cluster.Nothing)
				missing--
			}
		}
	}
}

// Restarted notes that the nodes that match have a new process, which knows of no promise and whose disk may be old or empty.
func Restarted(v *cluster.View, match func(cluster.NodeID) bool) {
	for i := range v.Shards {
		s := &v.Shards[i]
		if !slices.ContainsFunc(s.Acceptors(), match) && !slices.ContainsFunc(s.Members, func(m cluster.Member) bool { return match(m.Node) }) {
			continue
		}
		was := *s
		beginEpoch(v, s, &was)
		s.Members, s.Past = slices.Clone(s.Members), slices.Clone(s.Past)
		for j, m := range s.Members {
			s.Members[j].Stale = m.Stale || match(m.Node) && isKeeper(m) && s.Mode != cluster.Fresh
		}
		for j := range s.Past {
			s.Past[j].Acceptors = slices.Clone(s.Past[j].Acceptors)
			for k, a := range s.Past[j].Acceptors {
				s.Past[j].Acceptors[k].Restarted = a.Restarted || match(a.Node)
			}
		}
	}
}

// Renew gives every shard a new epoch.
func Renew(v *cluster.View) {
	for i := range v.Shards {
		was := v.Shards[i]
		beginEpoch(v, &v.Shards[i], &was)
	}
}

// Distrust is for a view that may have missed changes. In those, any two of a shard's acceptors may have gone on alone.
func Distrust(v *cluster.View) {
	for i := range v.Shards {
		if s := &v.Shards[i]; len(s.Members) > 0 {
			s.Mode = cluster.Normal
		}
	}
	Restarted(v, func(cluster.NodeID) bool { return true })
	for i := range v.Shards {
		for j := range v.Shards[i].Past {
			past := &v.Shards[i].Past[j]
			past.Quorum = min(past.Quorum, cluster.MinQuorum)
		}
	}
}

// Force accepts a loss in every shard that can elect no leader.
func Force(v *cluster.View) {
	for i := range v.Shards {
		edit(v, i, func(s shard) {
			if s.Mode == cluster.Normal && (s.Lost || !v.CanElect(s.Shard)) {
				s.Mode = cluster.Force
			}
		})
	}
}
