package placement

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// without lets change fill the seats of the matching members, which keep theirs as well. So the log is
// kept for them until their successors are whole, and one that returns before then needs no copy.
func (s shard) without(match func(cluster.Member) bool, change func(shard)) {
	all, rest := s.Members, s
	for _, m := range all[1:] {
		if match(m) {
			rest.aside = append(rest.aside, m.Node)
		}
	}
	if len(rest.aside) == 0 {
		change(s)
		return
	}
	isAside := func(m cluster.Member) bool { return slices.Contains(rest.aside, m.Node) }
	before := slices.DeleteFunc(slices.Clone(all), isAside)
	s.Members = slices.Clone(before)
	change(rest)
	if slices.Equal(s.Members, before) { // another order would begin an epoch
		s.Members = all
		return
	}
	s.Members = append(s.Members, slices.DeleteFunc(all, func(m cluster.Member) bool { return !isAside(m) })...)
}

// outlives reports whether the shard is whole without the matching members.
func (s shard) outlives(match func(cluster.Member) bool) bool {
	return shard{Shard: &cluster.Shard{Mode: s.Mode, Members: slices.DeleteFunc(slices.Clone(s.Members), match)}, view: s.view}.isWhole()
}

// isWhole reports whether the shard is fully copied, or has the states on both of its only two acceptors.
func (s shard) isWhole() bool {
	holders := s.count(func(m cluster.Member) bool { return m.Has == cluster.States && !m.Stale })
	return s.view.FullyCopied(s.Shard) || s.Mode == cluster.Normal && s.count(isAcceptor) < cluster.FullQuorum && holders >= Holders
}

// replace finds successors for the matching keepers, once the log is on a quorum of this epoch.
func (s shard) replace(match func(cluster.Member) bool) {
	if len(s.Past) == 0 && s.hasWholeHome() {
		p := Planner{zones: zonesOf(s.view)}
		s.without(match, p.fillRoles)
	}
}

// replaceLagging drops a keeper if the shard is whole without it, and otherwise sets about making it so.
func (s shard) replaceLagging(id cluster.NodeID) {
	s.Interim = false
	lags := func(m cluster.Member) bool { return m.Node == id }
	if len(s.Past) == 0 && s.outlives(lags) {
		s.drop(lags)
		return
	}
	s.Member(id).Stale = true // or a move would keep it, and shed its successor
	s.replace(func(m cluster.Member) bool { return lags(m) || m.Away })
}

func isFilling(m cluster.Member) bool { return m.Has < m.Wants }

// reviewInterim takes the successors' roles back once the shard is whole without them. If it can't become so, they are copied to in full.
func (s shard) reviewInterim(outgoing func(cluster.Member) bool) {
	suffice := func(counts func(cluster.Member) bool) bool {
		have := func(level cluster.Level) int {
			return s.count(func(m cluster.Member) bool { return m.Has >= level && counts(m) })
		}
		return s.Mode == cluster.Normal && have(cluster.States) >= Holders && have(cluster.Keys) >= Keepers
	}
	switch {
	case !s.Interim:
	case len(s.Past) == 0 && suffice(func(m cluster.Member) bool { return !m.Stale && !m.Away }):
		for i := range s.Members {
			if m := &s.Members[i]; isFilling(*m) {
				m.Wants, m.Stale = m.Has, m.Stale && m.Has != cluster.Nothing
			}
		}
		s.Interim = false
	default:
		s.Interim = suffice(func(m cluster.Member) bool { return !outgoing(m) })
	}
}
