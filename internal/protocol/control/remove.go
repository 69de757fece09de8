package control

import "rove.example/rove/internal/model/cluster"

// Remove says that a node is not coming back, if the cluster can do without it. It does nothing once a later process of the node has been admitted.
// When done is called, View has the result.
func (c *Control) Remove(incarnation uint64, done func(error)) {
	c.ask(request{Op: opRemove, Incarnation: incarnation}, done)
}

func remove(v *cluster.View, incarnation uint64) {
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Incarnation == incarnation && (!n.Holds || n.State == cluster.Left || holdersBeside(v, n) >= minVoters) {
			n.Removed = true
		}
	}
}

// holdersBeside counts the other nodes with shards that are up, and will stay.
func holdersBeside(v *cluster.View, going *cluster.Node) (holders int) {
	for _, n := range v.Nodes {
		if n.ID != going.ID && n.Holds && n.State == cluster.Up && !n.Removed {
			holders++
		}
	}
	return holders
}
