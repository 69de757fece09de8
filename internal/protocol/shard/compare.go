package shard

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	probeEvery = 200 * time.Millisecond
	// waitForDisks is how long a comparison waits for former keepers, and for members that are down.
	waitForDisks = time.Second
)

// comparison finds the best disk at hand, for a shard in which an operator has accepted a loss.
type comparison struct {
	seat      *seat
	began     time.Duration
	probeAt   time.Duration
	nodes     []cluster.NodeID // this node first
	positions map[cluster.NodeID]peerproto.Position
}

func newComparison(st *seat) *comparison {
	env := st.set.env
	return &comparison{
		seat: st, began: env.Now, nodes: append([]cluster.NodeID{env.Self()}, st.others()...),
		positions: map[cluster.NodeID]peerproto.Position{env.Self(): st.position()},
	}
}

func (st *seat) position() peerproto.Position {
	return peerproto.Position{Position: st.log.Position(), Has: st.replica.Has}
}

func (st *seat) heardPosition(from cluster.NodeID, route peerproto.Route, r *codec.Reader) {
	var m peerproto.Position
	m.Read(r)
	if c := st.compare; c != nil && route == st.Route && r.Err() == nil {
		c.positions[from] = m
	}
}

func (c *comparison) tick() {
	env := c.seat.set.env
	if env.Now < c.probeAt {
		return
	}
	c.probeAt = env.Now + probeEvery
	for _, node := range c.nodes {
		if _, known := c.positions[node]; !known {
			env.Out.Send(node, c.seat.Append(env.Out.Scratch(), peerproto.KindProbe))
		}
	}
	owes := func(m cluster.Member) bool {
		_, known := c.positions[m.Node]
		return !known && !m.Away
	}
	if len(c.positions) == len(c.nodes) || env.Now-c.began >= waitForDisks && !slices.ContainsFunc(c.seat.placement.Members, owes) {
		best := c.newest()
		c.seat.report(cluster.Report{Kind: cluster.Newest, Node: best, Has: cmp.Or(c.positions[best].Has, cluster.States), End: c.positions[best].End})
	}
}

// newest returns the disk with the best log among those that know every key. A member's is
// preferred if that has the states and is only behind, since it takes the others' later entries.
func (c *comparison) newest() (best cluster.NodeID) {
	best = c.nodes[0]
	current := func(node cluster.NodeID) cluster.Level {
		if m := c.seat.placement.Member(node); m != nil && m.Trusted() {
			return c.positions[node].Has
		}
		return cluster.Nothing
	}
	for _, node := range c.nodes {
		p, b := c.positions[node], c.positions[best]
		if cmp.Or(
			cmp.Compare(min(p.Has, cluster.Keys), min(b.Has, cluster.Keys)), cmp.Compare(current(node), current(best)),
			p.Compare(b.Position), cmp.Compare(p.Has, b.Has),
		) > 0 {
			best = node
		}
	}
	return best
}
