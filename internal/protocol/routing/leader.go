package routing

import (
	"cmp"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// The ways to a third node and from it may be detours themselves, which then pass just one node each. So no frame passes more than three, or goes round in a circle.
// A node is up for as long as the control group's leader reaches it, so the leader's own ways pass only one. As a third, it then joins any two nodes that are up.

// leaderRound is the first round of a probe that also tries the leader, which would be swamped if all rounds did.
const leaderRound = 3

// leaderGaps is how many of the cluster's gaps between reminders pass between two such tries of one node. So the leader's load does not grow with the number of silent nodes.
const leaderGaps = 3

// SetLeader names the control group's leader. With 0 the last one stays, since ways through it may be all that can elect the next.
func (r *Router) SetLeader(id cluster.NodeID) { r.leader = cmp.Or(id, r.leader) }

// triesLeader reports whether a round of a probe pings through the leader too. It spares an overloaded peer that, whose frames keep coming.
func (r *Router) triesLeader(l *link) bool {
	p := &l.probe
	silent := l.detour != 0 || 2*(r.env.Now-l.heardAt) >= r.env.Now-p.began
	return p.rounds >= leaderRound && r.env.Now >= r.spareLeaderUntil && !p.reached && silent && r.env.View.Node(r.leader).Working() &&
		r.leader != p.third && r.leader != l.id && r.leader != r.env.Self()
}

// hopTo is the neighbour that gets a record for a stop on its way.
func (r *Router) hopTo(stop, from, to cluster.NodeID) cluster.NodeID {
	if from == r.leader || to == r.leader {
		return stop
	}
	return r.thirdFor(stop)
}

// passOn sends a record of another node's to its receiver.
func (r *Router) passOn(m *record) {
	if m.kind == kindWrapped {
		r.load(r.link(m.to), m)
	} else {
		r.loadFor(m.to, r.hopTo(m.to, m.from, m.to), m)
	}
}

// loadFor sends a record to a node by way of a neighbour, which may be that node.
func (r *Router) loadFor(to, neighbour cluster.NodeID, m *record) {
	if neighbour != to {
		m = &record{kindWrapped, r.env.Self(), to, m.append(nil)}
	}
	r.load(r.link(neighbour), m)
}

// receiveWrapped handles a record as if its wrapper's sender were a neighbour.
func (r *Router) receiveWrapped(from *link, body *codec.Reader) error {
	m := readRecord(body)
	if body.Err() != nil || m.kind == kindWrapped {
		return codec.ErrMalformed
	}
	return r.receiveRecord(from, &m)
}
