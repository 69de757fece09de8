package control

import "rove.example/rove/internal/model/cluster"

// Suspect hints that a node is slow to answer, so that it is probed at once.
func (c *Control) Suspect(id cluster.NodeID) { c.suspect(id, false) }

// Outdate makes a process that has just started pass for one of the first release.
func (c *Control) Outdate() { c.incarnation = ^c.incarnation }

// PassForThirdRelease does the same for the third.
func (c *Control) PassForThirdRelease() { c.incarnation -= 1 << 32 }
