package control

import "rove.example/rove/internal/model/cluster"

// Suspect has a leader probe a node at once.
func (c *Control) Suspect(id cluster.NodeID) { c.leader.probe(id, probeTimeout) }

// IsClockCheck reports whether a message asks for a node's time, or answers that.
func IsClockCheck(msg []byte) bool {
	m, err := openMessage(msg)
	return err == nil && m.Kind == kindClock
}

// SavedInFormat is a disk's state as a program with that format would seal it.
func SavedInFormat(format byte) []byte { return seal(format, savedState{}) }
