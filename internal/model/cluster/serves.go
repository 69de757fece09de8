package cluster

// Serves reports whether a shard can commit, as far as the view tells.
func (v *View) Serves(s *Shard) bool {
	working := 0
	for _, m := range s.Members {
		if v.Node(m.Node).Working() {
			working++
		}
	}
	return !s.Lost && s.Mode == Normal && working >= 2 && v.Node(s.Home()).Working()
}
