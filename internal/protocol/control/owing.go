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
			owes := p != nil && n.State != cluster.Left && p.deadline != 0 && c.leader.now >= p.deadline-silence+retry
			if owes && !yield(n.ID) {
				return
			}
		}
	}
}

// longestDetourWait bounds AwaitDetour, counted from the first ping that was not answered.
const longestDetourWait = 3 * time.Second

// AwaitDetour says that a node that is [Control.Owing] has answered through a third node, some time ago.
// Its silence counts from then, since a detour takes several round trips to set up.
func (c *Control) AwaitDetour(node cluster.NodeID, ago time.Duration) {
	l := c.leader
	if p, at := l.peers[node], l.now-ago; at > p.askedAt && !p.silent {
		p.deadline = max(p.deadline, min(at+silence, p.askedAt+longestDetourWait))
	}
}
