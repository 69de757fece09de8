package control

// Unreachable hints that a connection to addr was refused or reset. That shortens the wait of those who watch the node:
// the leader, its observers, and all nodes if it leads.
func (c *Control) Unreachable(addr string) {
	for i := range c.state.Nodes {
		n := &c.state.Nodes[i]
		if n.Addr != addr {
			continue
		}
		c.observer.noteRefused(n.ID)
		if l, f := c.leader, &c.follower; l != nil {
			p := l.peer(n)
			if p.refused = true; p.probeTimer.due(c.now, beat) {
				l.probe(n.ID, refusedTimeout)
			}
		} else if n.ID == f.leader && n.Working() && f.doubted == 0 && !f.lost {
			f.doubted, c.voter.refused = c.now, f.term
		}
	}
}
