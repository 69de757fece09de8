package placement

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// repair gives a shard a working home and enough working members.
func (p *Planner) repair(s shard) {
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
	p.shedCrowded(s)
	s.chooseHome()
	if home := s.Members[0]; s.Mode != cluster.Normal || home.Away || !home.Trusted() || home.Has < cluster.States {
		return // any of the disks may be needed
	}
	if settled && s.count(isAcceptor) >= cluster.MinQuorum {
		s.drop(func(m cluster.Member) bool {
			return m.Away && (m.Has == cluster.Nothing || !p.absences.awaited[m.Node])
		})
	}
	p.addSpares(s)
	keepers := s.count(isKeeper)
	p.fillRoles(s)
	if s.count(isKeeper) > keepers {
		p.shedSpares(s)
	}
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
	if s.Mode == cluster.Normal && yields(s.view.Node(s.Home())) {
		if other := s.best(func(m cluster.Member) bool { return isHolder(m) && complete(m) && !yields(s.view.Node(m.Node)) }); other >= 0 {
			s.lead(other)
		}
	}
}

// fillRoles adds keepers until there are three, and two holders among them. Those that are away still count.
func (p *Planner) fillRoles(s shard) {
	for range Holders - s.count(isHolder) {
		p.promote(s, cluster.States)
	}
	for range Keepers - s.count(isKeeper) {
		p.promote(s, cluster.Keys)
	}
}

// promote gives a role to a node of a zone that has no such member, if there is one. It prefers
// the home's team, where the shard belongs in the end, and then the member that has most.
func (p *Planner) promote(s shard, role cluster.Level) {
	team := s.view.Node(s.Home()).Team
	planned := []cluster.NodeID{team.Backup}
	if role == cluster.Keys {
		planned = append(planned, team.Witness)
	}
	for _, id := range planned {
		var has cluster.Level
		if m := s.Member(id); m != nil {
			has = m.Wants
		}
		room := has == cluster.Keys || s.count(isKeeper) < Keepers
		if has < role && room && s.view.Node(id).Working() && !slices.Contains(s.Former, id) && p.zones.beside(s.Members, id, cluster.Keys) == 0 {
			s.give(id, role)
			return
		}
	}
	for allowed := range Keepers {
		i := s.best(func(m cluster.Member) bool {
			return !m.Away && m.Wants < role && p.zones.beside(s.Members, m.Node, role) <= allowed
		})
		if i >= 0 {
			s.Members[i].Wants = role
			return
		}
	}
}

// addSpares adds nodes until the shard has enough acceptors. One that would crowd a zone is taken only where no
// quorum could do without it. So is a former keeper, which would lose its tables as a spare.
func (p *Planner) addSpares(s shard) {
	for _, wanted := range [...]int{Acceptors, cluster.FullQuorum} {
		missing := wanted - s.count(isAcceptor)
		if missing <= 0 {
			return
		}
		for id := range p.ring.candidates(s.view, s.Home()) {
			if missing == 0 {
				break
			}
			suits := !slices.Contains(s.Former, id) && p.zones.beside(s.Members, id, cluster.Nothing) < maxPerZone
			if s.Member(id) == nil && (suits || wanted == cluster.FullQuorum) {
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

// Lose accepts that one shard may have lost commits.
func Lose(v *cluster.View, i int) {
	edit(v, i, func(s shard) {
		if s.Mode == cluster.Normal {
			s.Mode = cluster.Force
		}
	})
}
