// Package cluster describes what the control group agrees on: the nodes, the
// shard map and the rules.
package cluster

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/dropfilter"
)

// DefaultShards is the number of shards that a new cluster gets.
const DefaultShards = 1024

// MaxShards is the most shards that a cluster can have. The layout of the disk depends on it.
const MaxShards = 4096

// Drops is a filter of keys whose events a client dropped and could not list.
type Drops struct {
	ID     uint64            `proto:"1"` // grows whenever a filter is added or changed
	Filter dropfilter.Filter `proto:"2"`
	Latest time.Duration     `proto:"3"` // a cluster time that none of its reports came after
	Entity string            `proto:"4"` // whose keys it has; "" for any, as in the first release
	// Wait is how long a deadline could have kept a monitor that began with a report, or 0 until a leader has compiled the rules.
	Wait time.Duration `proto:"5"`
}

// View is one version of the control group's state. It is never changed once
// published, and later views share its unchanged parts.
type View struct {
	Cluster uint64 // drawn at founding
	Index   uint64 // grows with every change
	Settings
	Nodes  []Node // sorted by ID
	Shards []Shard
	// Rules holds every rules file so far, but for those that were freed. Version n is Rules[n-1], which only RulesText can read.
	Rules []string
	Drops []Drops
	// Seen is the sorted names of the event types that have occurred.
	Seen []string
	// VotersBehind counts the voters that are not working, or are not known to have the group's log on their disks.
	// It also counts those that the group lacks to make three.
	VotersBehind int
	// HangsOnAZone means that the cluster has three zones, and that the nodes that work are in too few of them, or too unevenly, to outlive each.
	HangsOnAZone bool
}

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

// HasSeen reports whether a name is in Seen.
func (v *View) HasSeen(name string) bool {
	_, seen := slices.BinarySearch(v.Seen, name)
	return seen
}
