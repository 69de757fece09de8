package env

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// presentFor is how long a node that is down may be only overloaded, and still send reminders.
const presentFor = 30 * time.Second

// headcount is the size of the cluster. A view lists more nodes than that, since it keeps departed ones for an hour.
type headcount struct {
	view    *cluster.View
	at      time.Duration
	present int    // the nodes that work, and the ones that went down within presentFor
	failing string // a zone, or ""
}

// countNodes counts anew for each view, and once a second.
func (e *Env) countNodes() *headcount {
	c := &e.headcount
	if c.view == e.View && e.Now-c.at < time.Second {
		return c
	}
	*c = headcount{view: e.View, at: e.Now, failing: e.View.FailingZone(e.Now)}
	for i := range e.View.Nodes {
		switch n := &e.View.Nodes[i]; {
		case n.Working():
			c.present++
		case n.State == cluster.Down && e.Now-n.GoneAt < presentFor:
			c.present++
		}
	}
	return c
}

// IsLarge reports whether the cluster has so many nodes that their messages no longer share frames by themselves.
func (e *Env) IsLarge() bool { return e.ForwardByTurns || e.countNodes().present >= fewPeers }

// InFailingZone reports whether this node's zone is. It should then take no lead from a node outside.
func (e *Env) InFailingZone() bool {
	self, failing := e.View.Node(e.Self()), e.countNodes().failing
	return failing != "" && self != nil && self.Zone == failing
}
