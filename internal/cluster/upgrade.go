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

// Upgraded reports whether every node can read packed rules and abridged states. Until then, none may be written.
func (v *View) Upgraded() bool {
	return !slices.ContainsFunc(v.Nodes, func(n Node) bool { return n.Incarnation>>tagShift != upgradedTag })
}
