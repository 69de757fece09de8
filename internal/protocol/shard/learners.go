package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// isLearner reports whether a member is catching up, while two others commit alone.
func (st *seat) isLearner(m cluster.Member) bool {
	return m.Away && st.set.env.View.Node(m.Node).Working()
}

// teach has a member that is away catch up if its node works, and reports when it is to count.
func (st *seat) teach(m replication.Member) {
	if why, counts := st.log.Teach(m.Node, st.set.env.View.Node(m.Node).Working()); counts {
		st.report(cluster.Report{Kind: why, Node: m.Node, Has: m.Level})
	}
}

// mayShow reports whether the verdicts through an index are on enough disks. Two are enough for a
// hop, but not for a verdict if a third machine is heard. So those that two have committed wait for the third.
func (h *home) mayShow(index uint64) bool {
	p := h.placement
	switch {
	case index <= h.log.Trimmed():
		return true
	case slices.ContainsFunc(p.Members, h.isLearner), h.log.AwaitsThird():
		return false
	}
	wasPair := slices.ContainsFunc(p.Past, func(e cluster.Epoch) bool { return e.Quorum == cluster.MinQuorum })
	return !wasPair || h.log.Committed() >= h.log.First()
}
