package cluster

import "slices"

// A process that can read packed rules and abridged states says so in the top bits
// of its incarnation, which every version of the program passes on unread.
const (
	upgradedTag = 0x7a31
	tagShift    = 48
)

// NewIncarnation makes the name of this process from a random number.
func NewIncarnation(random uint64) uint64 { return upgradedTag<<tagShift | random&(1<<tagShift-1) }

// Outdated reports whether the node's process can't read packed rules and abridged states.
func (n Node) Outdated() bool { return n.Incarnation>>tagShift != upgradedTag }

// Upgraded reports whether no node is outdated. Until then no rules are packed and
// no state is abridged, and from then on no outdated process is admitted.
func (v *View) Upgraded() bool { return !slices.ContainsFunc(v.Nodes, Node.Outdated) }
