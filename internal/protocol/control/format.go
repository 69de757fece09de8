package control

import (
	"errors"
	"fmt"
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// FinalizeUpgrade makes the newest format that every working or awaited node supports the active one. When done is called, View has it.
func (c *Control) FinalizeUpgrade(done func(error)) {
	c.ask(request{Op: opFinalize}, done)
}

// updateFormat gives a new cluster the newest format that its founders share. Any other keeps its own, unless that is too old to work in.
func updateFormat(next *cluster.View) {
	next.RanFormat2 = next.RanFormat2 || next.Format == 2
	if next.Format == 0 {
		next.Format = next.CommonFormat()
	}
	next.Format = max(next.Format, cluster.OldestFormat)
}

// commonFormat is the newest that all founders can work in.
func commonFormat(founders []answeredDisk) uint64 {
	common := uint64(cluster.Format)
	for i := range founders {
		common = min(common, founders[i].node.Format)
	}
	return common
}

// missedUpgrade reports whether a member has a later format than this program. The view is then an old one, whoever else has it too.
func (c *Control) missedUpgrade() bool {
	return c.refusedPeer() != "" && c.cfg.Refuses != nil && slices.ContainsFunc(c.state.Nodes, func(n cluster.Node) bool {
		return !n.Presumed && errors.Is(c.cfg.Refuses(n.Addr), cluster.ErrMissedUpgrade)
	})
}

// format is the one in which this node sends and saves.
func (c *Control) format() byte { return byte(max(c.state.Format, cluster.OldestFormat)) }

// newerFormatError says that a cluster's format is beyond this program.
type newerFormatError uint64

func (e newerFormatError) Error() string {
	return fmt.Sprintf("the cluster has format %d, but this version of rove reads formats up to %d: upgrade it", uint64(e), cluster.Format)
}

var errOlderFormat = fmt.Errorf("the cluster has format %d, and this version of rove needs format %d: first run `rove upgrade finalize` with the release before", cluster.OldestFormat-1, cluster.OldestFormat)

func checkFormat(v *cluster.View) error {
	if v.Format > cluster.Format {
		return newerFormatError(v.Format)
	}
	return nil
}
