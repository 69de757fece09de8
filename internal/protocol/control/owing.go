package control

import (
	"iter"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Owing yields the nodes that have left a ping unanswered for long enough to be sent another. Only a leader has any.
func (c *Control) Owing() iter.Seq[cluster.NodeID] {
	return func(yield func(cluster.NodeID) bool) {
		if c.leader == nil {
			return
		}
		for i := range c.state.Nodes {
			n := &c.state.Nodes[i]
			p := c.leader.peers[n.ID]
			if p != nil && n.State != cluster.Left && p.owes(c.now) && !yield(n.ID) {
				return
			}
		}
	}
}

func (p *peer) owes(now time.Duration) bool {
	return p.deadline != 0 && now >= p.deadline-silence+retry
}
