package cluster

import "slices"

// UnderReplicated counts the shards that are not fully copied or would not outlive a zone, and the missing copies of the control group's log.
func (v *View) UnderReplicated() int {
	n, exposure := v.VotersBehind, v.Exposure()
	for i := range v.Shards {
		if s := &v.Shards[i]; !v.FullyCopied(s) || exposure.Has(s) {
			n++
		}
	}
	return n
}

// FullyCopied reports whether the shard has ended any comparison of disks, and has three working, trusted
// keepers, of which two have the states.
func (v *View) FullyCopied(s *Shard) bool {
	trusted, holders := 0, 0
	for _, m := range s.Members {
		if m.Trusted() && v.Node(m.Node).Working() {
			trusted++
			if m.Has == States {
				holders++
			}
		}
	}
	return s.Mode == Normal && !s.Comparing() && trusted >= 3 && holders >= 2
}

// WorkingHolders counts the members that work and have the shard's states.
func (v *View) WorkingHolders(s *Shard) (holders int) {
	for _, m := range s.Members {
		if m.Has == States && v.Node(m.Node).Working() {
			holders++
		}
	}
	return holders
}

// LacksKeepers reports whether every member that has a shard's tables is down. None is then left to report it lost.
func (v *View) LacksKeepers(s *Shard) bool {
	hasTables := func(m Member) bool { return m.Has != Nothing }
	return s.Mode == Normal && slices.ContainsFunc(s.Members, hasTables) &&
		!slices.ContainsFunc(s.Members, func(m Member) bool { return hasTables(m) && v.Node(m.Node).Working() })
}

// Serves reports whether a shard can commit, as far as the view tells.
func (v *View) Serves(s *Shard) bool {
	if s.Lost || s.OneCopy || s.Mode != Normal || s.Comparing() || !v.CanElect(s) {
		return false
	}
	home, present := s.Members[0], s.Present()
	return home.Has == States && !home.Stale && len(present.Acceptors)-v.silent(present) >= MinQuorum && !v.lacksSecondZone(s)
}

// CanElect reports whether the home is working and knows the shard's keys, and enough acceptors are working to show it every commit.
func (v *View) CanElect(s *Shard) bool {
	if len(s.Members) == 0 || s.Members[0].Has == Nothing || !v.Node(s.Home()).Working() {
		return false
	}
	for _, e := range s.Unsealed() { // an election that needs the others after all reports the shard lost
		restarted, replaced := 0, 0
		for _, a := range e.Acceptors {
			if a.Restarted && v.Node(a.Node).Working() {
				restarted++
			}
			if a.Replaced && v.Node(a.Node).Working() {
				replaced++
			}
		}
		if e.MayHideCommit(v.silent(e), restarted, replaced) {
			return false
		}
	}
	return true
}

func (v *View) silent(e Epoch) (n int) {
	for _, a := range e.Acceptors {
		if !v.Node(a.Node).Working() {
			n++
		}
	}
	return n
}
