package shard

// AwaitsSeats reports whether this node has no seat, and is due some once the load is evened out.
func (s *Set) AwaitsSeats() bool {
	view := s.env.View
	if self := view.Node(s.env.Self()); s.env.Stats.Seats > 0 || !self.Working() || !self.Stores() {
		return false
	}
	holders := 0
	for i := range view.Nodes {
		if n := &view.Nodes[i]; n.Stores() && n.Working() {
			holders++
		}
	}
	return holders <= len(view.Shards)
}
