// Package cluster describes what the control group agrees on: the nodes, the
// shard map and the rules.
package cluster

import (
	"cmp"
	"math/bits"
)

// DefaultShards is the number of shards that a new cluster gets.
const DefaultShards = 256

// MaxShards is the most shards that a cluster can have. The layout of the disk depends on it.
const MaxShards = 4096

// RoundShards rounds the number of a new cluster's shards up, by at most a quarter, to a power of two times at most 7.
// A drop filter is split by powers of two, so each of its parts goes to that many shards.
func RoundShards(n int) int {
	step := 1 << max(0, bits.Len(uint(n))-3)
	return (n + step - 1) / step * step
}

// View is one version of the control group's state. It is never changed once
// published, and later views share its unchanged parts.
type View struct {
	Cluster uint64 // its identity, which is drawn at founding, and again at each restore or recovery of lost voters
	Index   uint64 // grows with every change
	Settings
	Nodes  []Node // sorted by ID
	Shards []Shard
	// Rules holds every rules file so far, but for those that were freed. Version n is Rules[n-1], which only RulesText can read.
	// A view that is saved or sent whole has only their hashes.
	Rules []string
	Drops []StoredDrops
	// Cursors is sorted by connector and partition. A change replaces the list.
	Cursors []Cursor
	// VotersBehind counts the voters that are not working, or are not known to have the group's log on their disks.
	// It also counts those that the group lacks to make three.
	VotersBehind int
	// HangsOnAZone means that the cluster has three zones, and that the nodes that work are in too few of them, or too unevenly, to outlive each.
	HangsOnAZone bool
}

// Family is the first identity, which all that are founded from its disks share.
func (v *View) Family() uint64 { return cmp.Or(v.Ancestor, v.Cluster) }

// Node returns the node with this id, or nil.
func (v *View) Node(id NodeID) *Node {
	if i := int(id) - 1; i >= 0 && i < len(v.Nodes) && v.Nodes[i].ID == id {
		return &v.Nodes[i]
	}
	lo, hi := 0, len(v.Nodes)
	for lo < hi {
		if mid := (lo + hi) / 2; v.Nodes[mid].ID < id {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	if lo < len(v.Nodes) && v.Nodes[lo].ID == id {
		return &v.Nodes[lo]
	}
	return nil
}
