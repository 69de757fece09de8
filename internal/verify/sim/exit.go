package sim

import (
	"errors"

	"rove.example/rove/internal/protocol/control"
)

// exit ends a process that can't go on, as a real node does.
func (n *Node) exit(cause error) {
	switch {
	case errors.Is(cause, control.ErrSecondCluster):
		n.Kill()
		n.Disk = Image{}
		n.Start()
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
