package control

import (
	"math"
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// publish sends a committed change to every node that worked before it or does now.
//
// A frame for each node of a large cluster would hold up a small machine for tens of milliseconds. So the nodes are dealt to
// groups, and one of each tells the others. Neighbours in the ring are in different groups, so a node
// that is not told learns from its neighbour's next beat that it is behind.
func (l *leader) publish(old *state.State, change state.Change) {
	groups := len(l.state.Nodes)
	if groups > smallCluster {
		groups = int(math.Sqrt(float64(groups)))
	}
	var direct []string
	failing := l.state.FailingZone(l.Now(l.now)) // its nodes reach ever fewer others
	for first := range groups {
		var addrs []string
		teller := -1
		for i := first; i < len(l.state.Nodes); i += groups {
			n := &l.state.Nodes[i]
			was := old.Node(n.ID)
			if was != nil && was.Incarnation != n.Incarnation && was.Addr != n.Addr {
				direct = append(direct, was.Addr)
			}
			if teller < 0 && l.mayTell(was, n) && (failing == "" || n.Zone != failing) {
				teller = len(addrs)
			}
			if n.Working() || was.Working() {
				addrs = append(addrs, n.Addr)
			}
		}
		if teller < 0 || len(addrs) == 1 {
			direct = append(direct, addrs...)
		} else {
			l.send(kindChanges, changeList{Changes: []state.Change{change}, PassTo: slices.Concat(addrs[:teller], addrs[teller+1:])}, addrs[teller])
		}
	}
	l.sendChanges([]state.Change{change}, direct...)
	l.changed = true
}

// mayTell reports whether a node is likely to pass a change on at once. The voters have work enough.
func (l *leader) mayTell(was, n *cluster.Node) bool {
	p := l.peers[n.ID]
	return was.Working() && n.Prompt() && !n.Voter && p != nil && p.incarnation == n.Incarnation && p.wellFrom != 0 && p.deadline == 0
}
