package sim

import "time"

// JumpClocks lets time pass at once on every machine.
func (w *World) JumpClocks(by time.Duration) {
	for _, n := range w.Nodes {
		n.JumpClock(by)
	}
}
