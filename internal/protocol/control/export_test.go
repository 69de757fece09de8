package control

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Suspect has a leader probe a node at once.
func (c *Control) Suspect(id cluster.NodeID) { c.leader.probe(id, probeTimeout) }

// IsClockCheck reports whether a message asks for a node's time, or answers that.
func IsClockCheck(msg []byte) bool {
	m, err := openMessage(msg)
	return err == nil && m.Kind == kindClock
}

// SavedInFormat is a disk's state as a program with that format would seal it.
func SavedInFormat(format byte) []byte { return seal(format, savedState{}) }

// AsOfRelease6 turns a leader's message into what one of release 13add524 would send, or nil.
func AsOfRelease6(msg []byte) []byte {
	m, err := openMessage(msg)
	switch {
	case err != nil, m.Kind == kindRefer:
		return nil
	case m.Kind == kindPing:
		m.Seeds = 0
	}
	return seal(msg[0], m)
}

// SaveAsResetInFormat2 saves the state as that release would have it after a reset of all shards at a time.
func (c *Control) SaveAsResetInFormat2(at, retainIdle time.Duration) {
	s := *c.state
	s.Shards, s.Timeouts.RetainIdle = slices.Clone(s.Shards), retainIdle
	for i := range s.Shards {
		s.Shards[i].Resets, s.Shards[i].ResetAt = 1, at
	}
	c.state = &s
	c.SaveInFormat(2)
}

// SaveInFormat saves the state as that of a cluster which still has an earlier format.
func (c *Control) SaveInFormat(format uint64) {
	s := *c.state
	s.Format = format
	c.state = &s
	c.persist(true)
	c.flushDisk()
}
