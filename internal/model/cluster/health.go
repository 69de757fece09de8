package cluster

// UnderReplicated counts the shards that are not fully copied, and the missing copies of the control group's log.
func (v *View) UnderReplicated() int {
	n := v.VotersBehind
	for i := range v.Shards {
		if !v.FullyCopied(&v.Shards[i]) {
			n++
		}
	}
	return n
}

// FullyCopied reports whether the shard is Normal and has three working,
// trusted members, of which two have the states.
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
	return s.Mode == Normal && trusted >= 3 && holders >= 2
}
