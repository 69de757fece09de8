package control

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// ring is how a large cluster notices a failure without loading its leader:
// each node sends beats to the next, which tells the leader when they stop.
type ring struct {
	index      uint64 // of the state that the neighbours come from
	prev, next *cluster.Node
	heard      time.Duration
	beatTimer  timer
	// suspected limits how often the leader hears about each node.
	suspected map[cluster.NodeID]time.Duration
}

func (c *Control) tickRing() {
	r := &c.ring
	for id, at := range r.suspected {
		if c.now-at >= beat {
			delete(r.suspected, id)
		}
	}
	if len(c.state.Nodes) <= smallCluster || !c.admitted {
		return
	}
	if r.index != c.state.Index {
		c.findNeighbours()
	}
	if r.next == nil {
		return
	}
	if r.beatTimer.due(c.now, ringBeat) {
		c.send(kindBeat, nil, r.next.Addr)
	}
	if c.now-r.heard > ringSilence {
		c.suspect(r.prev.ID, false)
	}
}

// InRing reports whether this node works in a large cluster, and has just heard from its neighbour there.
func (c *Control) InRing() bool {
	r := &c.ring
	return c.admitted && len(c.state.Nodes) > smallCluster && r.prev != nil && c.now-r.heard <= ringSilence
}

func (c *Control) findNeighbours() {
	r, nodes := &c.ring, c.state.Nodes
	was := r.prev
	r.index, r.prev, r.next = c.state.Index, nil, nil
	for at := range nodes {
		if nodes[at].ID != c.self || !nodes[at].Working() {
			continue
		}
		for i := 1; i < len(nodes) && (r.prev == nil || r.next == nil); i++ {
			if n := &nodes[(at+i)%len(nodes)]; r.next == nil && n.Working() {
				r.next = n
			}
			if n := &nodes[(at+len(nodes)-i)%len(nodes)]; r.prev == nil && n.Working() {
				r.prev = n
			}
		}
	}
	if was == nil || r.prev == nil || was.Incarnation != r.prev.Incarnation {
		r.heard = c.now
	}
}

func (c *Control) onBeat(m *message) error {
	if c.ring.prev != nil && c.ring.prev.Addr == m.From {
		c.ring.heard = c.now
	}
	return nil
}

// suspect has the leader probe a node. refused means that a connection to it broke.
func (c *Control) suspect(id cluster.NodeID, refused bool) {
	f := &c.follower
	if _, lately := c.ring.suspected[id]; lately || id == c.self || c.fatal != nil {
		return
	}
	if c.ring.suspected == nil {
		c.ring.suspected = map[cluster.NodeID]time.Duration{}
	}
	c.ring.suspected[id] = c.now
	switch {
	case c.leader != nil && refused:
		c.leader.probe(id, refusedTimeout)
	case c.leader != nil:
		c.leader.probe(id, probeTimeout)
	case id == f.leader:
		if refused && f.doubted == 0 && !f.lost {
			f.doubted, c.voter.refused = c.now, f.term
		}
	case c.led():
		c.send(kindSuspect, suspicion{c.self, id, refused}, f.leaderAddr)
	}
}

// onSuspect probes both nodes, since a node that hears nothing suspects the innocent.
func (c *Control) onSuspect(_ *message, s suspicion) error {
	if c.leader != nil {
		c.leader.probe(s.Accused, probeTimeout)
		if !s.Refused {
			c.leader.probe(s.Reporter, probeTimeout)
		}
	}
	return nil
}
