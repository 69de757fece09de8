package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// While a third member catches up, two commit alone. That is enough for a hop. A verdict
// must be on three disks if three machines are up, so it is withheld until then.
type withholding struct {
	active bool
	shown  uint64 // the verdicts through here may be read all the same
}

func (st *seat) isLearner(m cluster.Member) bool {
	return m.Away && st.set.env.View.Node(m.Node).Working()
}

// noteLearners is due with each view.
func (st *seat) noteLearners() {
	if !st.withholding.active && slices.ContainsFunc(st.placement.Members, st.isLearner) {
		st.withholding = withholding{active: true, shown: st.replica.LastVerdict}
	}
}

// teach has a member that is away catch up if its node works, and reports when it has.
func (st *seat) teach(m replication.Member) {
	if st.log.Teach(m.Node, st.set.env.View.Node(m.Node).Working()) {
		st.report(cluster.Report{Kind: cluster.Verified, Node: m.Node, Has: m.Level})
	}
}

// mayShow reports whether the verdicts through an index are on enough disks.
func (h *home) mayShow(index uint64) bool {
	w := &h.withholding
	if w.active && h.log.AppliedInherited() && !slices.ContainsFunc(h.placement.Members, h.isLearner) {
		w.active = false
	}
	return !w.active || index <= w.shown
}
