package control

import (
	"maps"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// suspicions limits how often the leader hears of each node whose connection has broken.
type suspicions map[cluster.NodeID]time.Duration

// Unreachable hints that a connection to addr was refused or reset.
func (c *Control) Unreachable(addr string) {
	for i := range c.state.Nodes {
		n := &c.state.Nodes[i]
		if n.Addr != addr {
			continue
		}
		if c.leader != nil {
			c.leader.peer(n).refused = true
		}
		if c.observer.noteRefused(n.ID); n.Working() {
			c.suspect(n.ID)
		}
	}
}

func (c *Control) tickSuspicions() {
	maps.DeleteFunc(c.suspected, func(_ cluster.NodeID, at time.Duration) bool { return c.now-at >= beat })
}

// suspect has the leader probe a node whose connection has broken.
func (c *Control) suspect(id cluster.NodeID) {
	f := &c.follower
	if _, lately := c.suspected[id]; lately || id == c.self || c.fatal != nil {
		return
	}
	c.suspected[id] = c.now
	switch {
	case c.leader != nil:
		c.leader.probe(id, refusedTimeout)
	case id == f.leader:
		if f.doubted == 0 && !f.lost {
			f.doubted, c.voter.refused = c.now, f.term
		}
	case c.led():
		c.send(kindSuspect, suspicion{id}, f.leaderAddr)
	}
}

func (c *Control) onSuspect(_ *message, s suspicion) error {
	if c.leader != nil {
		c.leader.probe(s.Accused, probeTimeout)
	}
	return nil
}
