package control

import (
	"iter"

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
			owes := p != nil && n.State != cluster.Left && p.deadline != 0 && c.leader.now >= p.deadline-silence+retry
			if owes && !yield(n.ID) {
				return
			}
		}
	}
}
