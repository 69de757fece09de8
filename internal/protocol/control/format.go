package control

import (
	"fmt"
	"math"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// FinalizeUpgrade makes the newest format that every working or awaited node supports the active one. When done is called, View has it.
func (c *Control) FinalizeUpgrade(done func(error)) {
	c.ask(request{Op: opFinalize}, done)
}

// updateFormat gives a new cluster the newest format that its founders share. Any other keeps its own, unless that is too old to work in.
func updateFormat(next *cluster.View) {
	next.RanFormat2 = next.HasRunFormat2()
	if next.Format == 0 {
		next.Format = next.CommonFormat()
	}
	next.Format = max(next.Format, cluster.OldestFormat)
}

// format is the one in which this node sends and saves.
func (c *Control) format() byte { return byte(max(c.state.Format, cluster.OldestFormat)) }

// newerFormatError says that a cluster's format is beyond this program.
type newerFormatError uint64

func (e newerFormatError) Error() string {
	return fmt.Sprintf("the cluster has format %d, but this version of rove reads formats up to %d: upgrade it", uint64(e), cluster.Format)
}

func checkFormat(v *cluster.View) error {
	if v.Format > cluster.Format {
		return newerFormatError(v.Format)
	}
	return nil
}

// Dismissal returns the message at which a cluster's node of the release before ends, and asks to be upgraded. No other may get it.
// It has the smallest state that passes on to checkFormat. It names no index, so that no history is compared and no empty node joins.
func Dismissal(id uint64, from string) []byte {
	whole := state.Delta{
		To: math.MaxUint64, Cluster: id, ShardCount: 1, Nodes: []cluster.Node{{ID: 1}}, Voters: []state.Voter{{ID: 1, Node: 1}},
		Settings: &cluster.Settings{Format: cluster.Format},
	}
	body := protostruct.Append(nil, changeList{Changes: []state.Change{whole.Encode()}})
	return seal(cluster.OldestFormat, &message{Kind: kindChanges, Cluster: id, From: from, Body: body})
}
