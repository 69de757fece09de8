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
	settled, pair := len(s.Past) == 0, p.commitsAsPair(s)
	for i := range s.Members {
		m := &s.Members[i]
		away := !s.working(*m) || m.Away && pair
		settled, m.Away = settled && m.Away == away, away
		m.Stale = m.Stale || m.Away && isKeeper(*m)
	}
	if s.isWhole() { // until then, a spare's log may be a commit's second copy
		s.drop(func(m cluster.Member) bool { return !s.working(m) && !isKeeper(m) })
	}
	outgoing := func(m cluster.Member) bool {
		return !s.working(m) && (m.Has == cluster.Nothing || !p.absences.awaited[m.Node])
	}
	s.reviewInterim(outgoing)
	s.without(outgoing, func(s shard) {
		p.addSpares(s)
		p.shedCrowded(s)
	})
	s.chooseHome(p.shuns)
	s.excuseFromReset()
	s.noticeLostTables()
	if !s.hasWholeHome() {
		return // any of the disks may be needed
	}
	if !settled || s.count(isAcceptor) < cluster.MinQuorum {
		p.fillRoles(s)
		return
	}
	if p.copying[s.Home()] < maxCopying {
		s.without(outgoing, p.fillRoles)
	}
	if slices.ContainsFunc(s.Members, outgoing) && s.outlives(outgoing) {
		s.drop(outgoing)
	}
}

func (s shard) hasWholeHome() bool {
	home := s.Members[0]
	return s.Mode == cluster.Normal && !home.Away && home.Trusted() && home.Has == cluster.States
}

// commitsAsPair reports whether the shard works with two acceptors. Every commit would
// wait for a third, so that stays away until the leader has verified that it has caught up.
// Two in one zone do wait, since their commits would be lost with it.
func (p *Planner) commitsAsPair(s shard) bool {
	working := s.count(func(m cluster.Member) bool { return isAcceptor(m) && s.working(m) })
	return s.hasWholeHome() && !s.Lost && working == cluster.MinQuorum && working == s.count(isAcceptor) &&
		p.zones.spanned(s.acceptors(), cluster.Nothing) == working
}

// noticeLostTables is for a shard whose keepers are all there, and all behind the best log. Nobody campaigns in
// it any more. It needs an operator's word, which a declared restore has given already.
func (s shard) noticeLostTables() {
	switch {
	case s.Mode != cluster.Normal || len(s.Past) == 0 || s.count(func(m cluster.Member) bool { return m.Away && isKeeper(m) || m.Has != cluster.Nothing }) > 0:
	case s.view.RestoredSince(s.History):
		s.Mode = cluster.Force
	default:
		s.Lost = true
	}
}

// chooseHome prefers a trusted keeper. One that is stale must be shown to have the log first, which a holder does by campaigning.
func (s shard) chooseHome(shuns func(*cluster.Node) bool) {
	home := s.best(func(m cluster.Member) bool { return !m.Away && m.Trusted() })
	if home < 0 {
		home = s.best(func(m cluster.Member) bool { return !m.Away && (m.Has >= cluster.Keys || s.Mode == cluster.Force) })
	}
	if home >= 0 {
		s.lead(home)
	}
	if s.Mode == cluster.Normal && shuns(s.view.Node(s.Home())) {
		if other := s.best(func(m cluster.Member) bool { return isHolder(m) && complete(m) && !shuns(s.view.Node(m.Node)) }); other >= 0 {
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
		if has < role && room && s.view.Node(id).Working() && !slices.Contains(s.aside, id) && !slices.Contains(s.Former, id) && p.zones.beside(s.Members, id, cluster.Keys) == 0 &&
			p.zones.beside(s.Members, id, cluster.Nothing) < maxPerZone {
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

// addSpares adds nodes until the shard has enough acceptors. A former keeper, which would lose its tables as a spare, and a stranger
// from a shaken zone are taken only where no quorum could do without them. One that would crowd a zone is the last resort.
func (p *Planner) addSpares(s shard) {
	if slices.ContainsFunc(s.Members, func(m cluster.Member) bool { return m.Away && s.working(m) }) {
		return // one is catching up
	}
	suits := func(id cluster.NodeID) bool {
		return !slices.Contains(s.Former, id) && p.zones.beside(s.Members, id, cluster.Nothing) < maxPerZone &&
			(!p.absences.shaken[p.zones.of(id)] || s.inTeam(id))
	}
	spreads := func(id cluster.NodeID) bool { return p.zones.beside(s.acceptors(), id, cluster.Nothing) < maxPerZone }
	add := func(missing int, takes func(cluster.NodeID) bool) (learns bool) {
		if missing <= 0 {
			return false
		}
		for id := range p.ring.candidates(s.view, s.Home()) {
			if s.Member(id) != nil || !takes(id) {
				continue
			}
			learns = p.commitsAsPair(s) && (len(s.aside) > 0 || slices.ContainsFunc(s.Members, func(m cluster.Member) bool { return !complete(m) }))
			s.give(id, cluster.Nothing)
			s.Member(id).Away = learns // the log that is kept may be long
			if missing--; learns || missing == 0 {
				break
			}
		}
		return learns
	}
	if !add(Acceptors-s.count(isAcceptor), suits) && !add(cluster.FullQuorum-p.zones.apart(s.acceptors()), spreads) {
		add(cluster.FullQuorum-s.count(isAcceptor), func(cluster.NodeID) bool { return true })
	}
}

func (s shard) inTeam(id cluster.NodeID) bool {
	home := s.view.Node(s.Home())
	if home == nil {
		return false
	}
	peers := home.Team.Peers()
	return slices.Contains(peers[:], id)
}

// Restarted notes that the nodes that match have a new process, which knows of no promise and whose disk may be old or empty.
func Restarted(v *cluster.View, match func(cluster.NodeID) bool) { Resumed(v, match, nil) }

// Resumed is Restarted where some disks are known to be whole.
func Resumed(v *cluster.View, match func(cluster.NodeID) bool, whole map[cluster.NodeID]bool) {
	for i := range v.Shards {
		s := &v.Shards[i]
		if !slices.ContainsFunc(s.Acceptors(), match) && !slices.ContainsFunc(s.Members, func(m cluster.Member) bool { return match(m.Node) }) {
			continue
		}
		was := *s
		beginEpoch(v, s, &was)
		s.Members = slices.Clone(s.Members)
		for j, m := range s.Members {
			s.Members[j].Stale = m.Stale || match(m.Node) && isKeeper(m) && s.Mode != cluster.Fresh
		}
		editPast(s, func(a *cluster.Acceptor) { a.Restarted = a.Restarted || match(a.Node) && !whole[a.Node] })
	}
}

// Replaced follows Restarted for a node whose disk is not the one that its last process left. If it is the
// one that the node had before that, it is right again for the epochs that have been missing it.
// A shard that is yet to be reset after a declared restore goes on from any disks.
func Replaced(v *cluster.View, id cluster.NodeID, isBack bool) {
	for i := range v.Shards {
		if s := &v.Shards[i]; s.Involves(id) && !v.RestoredSince(s.History) {
			editPast(s, func(a *cluster.Acceptor) {
				if a.Node == id {
					a.Replaced = !a.Replaced || !isBack
				}
			})
		}
	}
}

// Restored has every shard compare its disks again, and take them as they are.
func Restored(v *cluster.View) {
	Restarted(v, func(cluster.NodeID) bool { return true })
	for i := range v.Shards {
		v.Shards[i].Seal = cluster.Seal{}
		editPast(&v.Shards[i], func(a *cluster.Acceptor) { a.Replaced = false })
	}
}

// editPast changes a private copy of each acceptor of the shard's past epochs.
func editPast(s *cluster.Shard, change func(*cluster.Acceptor)) {
	s.Past = slices.Clone(s.Past)
	for i := range s.Past {
		s.Past[i].Acceptors = slices.Clone(s.Past[i].Acceptors)
		for j := range s.Past[i].Acceptors {
			change(&s.Past[i].Acceptors[j])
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
		v.Shards[i].Seal = cluster.Seal{}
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
				s.Mode, s.LossAccepted = cluster.Force, true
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
