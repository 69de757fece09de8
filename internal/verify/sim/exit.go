package sim

import (
	"errors"
	"slices"
	"time"

	"rove.example/rove/internal/protocol/control"
)

// exit ends a process that can't go on, as a real node does.
func (n *Node) exit(cause error) {
	switch {
	case errors.Is(cause, control.ErrSecondCluster):
		n.Kill()
		n.Disk = Image{}
		n.Start()
	case errors.Is(cause, control.ErrClockAhead) && n.hasLeadersTime():
		n.world.Failf("%s starts again with no need: %v", n.Name, cause)
	case errors.Is(cause, control.ErrStartAgain):
		n.Kill()
		n.Start()
	case n.Exited != nil:
		n.world.Notef("%s exits: %v", n.Name, cause)
		n.Kill()
		n.Exited(cause)
	default:
		n.world.Failf("%s stopped: %v", n.Name, cause)
	}
}

// hasLeadersTime reports whether the node is too little ahead of the newest view's leader to have to start again.
func (n *Node) hasLeadersTime() bool {
	const small = 900 * time.Millisecond
	w := n.world
	return slices.ContainsFunc(w.Nodes, func(other *Node) bool {
		if other == n || !other.Ready() || other.Core.View().Index != w.View().Index {
			return false
		}
		return other.Core.Control().Leader() == other.Core.Control().Self() && n.clusterTime()-other.clusterTime() < small
	})
}
