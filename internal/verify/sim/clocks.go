package sim

import "time"

// JumpClocks lets time pass at once on every machine.
func (w *World) JumpClocks(by time.Duration) {
	for _, n := range w.Nodes {
		n.JumpClock(by)
	}
}

// clusterTime is what the running process would now take it to be.
func (n *Node) clusterTime() time.Duration { return n.Core.Control().Now(n.world.Now - n.boot) }
