package cluster

import (
	"errors"
	"slices"
)

// A format numbers all that nodes store, send to each other and judge by. It rises at most once in a release.
// The view holds the active one, and no node uses anything newer: whatever a later format adds is written only
// if View.Format has reached it, and is read always. So nodes of two releases work together, and can go back.
const (
	// Format is the newest that this program can work in.
	Format = 7
	// PreviousFormat is the newest of the release before, which is the only one that this program works beside.
	PreviousFormat = Format - 1
	// OldestFormat is the oldest, since a cluster of the release before may still have it. Disks of earlier ones are migrated when the whole cluster has stopped.
	OldestFormat = 5
	// SixthFormat is the first that release 5a0151f3 can't work in.
	SixthFormat = 6
	// SeventhFormat is the first that release 13add524 can't work in.
	SeventhFormat = 7
)

// ErrMissedUpgrade says that a peer has gone on to a format which this program lacks.
var ErrMissedUpgrade = errors.New("this node has missed an upgrade that was finalized, so upgrade it")

// CommonFormat is the newest format that every working or awaited node can work in. It is never below the active one.
func (v *View) CommonFormat() uint64 {
	common, active := uint64(Format), max(v.Format, OldestFormat)
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Working() || v.Awaits(n) {
			common = min(common, n.Format)
		}
	}
	return max(common, active)
}

// Awaits reports whether a node is down and expected back: it has announced a restart, or still has a seat.
func (v *View) Awaits(n *Node) bool {
	seated := func(s Shard) bool {
		m := s.Member(n.ID)
		return m != nil && m.Wants != Nothing
	}
	return n.State == Down && !n.Removed && (n.Restarting || n.Holds && slices.ContainsFunc(v.Shards, seated))
}
