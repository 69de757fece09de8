package shard

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// reportEvery paces reports that the view does not show yet.
const reportEvery = 150 * time.Millisecond

// maxLag is how many entries are kept for a keeper, whether it is up or away. Past that it loses its seat.
const maxLag = 1 << 17

func (st *seat) report(r cluster.Report) {
	r.Shard, r.Epoch = st.Shard, st.Epoch
	st.set.report(r)
	st.set.reports++
	st.reportAt = st.set.env.Now + reportEvery
}

// reportNews tells the control group what the view does not show yet.
func (st *seat) reportNews() {
	self := st.set.env.Self()
	if st.log.LostCommit() && st.placement.Mode == cluster.Normal {
		st.set.env.Log.Error("a shard went on from old disks, without a commit that another node knows of, so its monitors will be marked", "shard", st.Shard)
		st.report(cluster.Report{Kind: cluster.Diverged, Node: self})
	}
	switch st.log.State() {
	case replication.Following:
		if st.log.Diverged() && st.placement.Mode == cluster.Normal {
			st.set.env.Log.Error("this disk has commits that its shard went on without, so the shard's monitors will be marked", "shard", st.Shard)
			st.report(cluster.Report{Kind: cluster.Diverged, Node: self})
		}
	case replication.Campaigning:
		if st.log.Stuck() && !st.placement.Lost {
			st.report(cluster.Report{Kind: cluster.Lost})
		}
	case replication.Behind:
		st.verify(self, cluster.Nothing)
	case replication.Elected:
		st.verify(self, st.replica.Has)
		if end, isNews := st.log.Seal(); isNews {
			st.report(cluster.Report{Kind: cluster.Sealed, Node: self, Log: end})
		}
	case replication.Leading:
		st.reportMembers()
	}
}

func (st *seat) verify(node cluster.NodeID, has cluster.Level) {
	if m := st.placement.Member(node); m.Stale || m.Has != has {
		st.report(cluster.Report{Kind: cluster.Verified, Node: node, Has: has})
	}
}

func (st *seat) reportMembers() {
	p, log := st.placement, st.log
	if (len(p.Past) > 0 || p.Mode == cluster.Fresh || p.Lost) && log.Started() {
		started := cluster.Report{Kind: cluster.Started, Node: st.set.env.Self(), End: log.Inherited()}
		if log.Unsure() {
			started.Kind = cluster.Resumed
		}
		st.report(started)
	}
	if len(p.Former) > 0 && log.KeepersHaveFirst() && st.set.env.View.FullyCopied(p) {
		st.report(cluster.Report{Kind: cluster.Whole})
	}
	for m := range log.Members() {
		switch {
		case m.Node == st.set.env.Self():
			st.verify(m.Node, cluster.States)
		case p.Member(m.Node).Away:
			st.teach(m)
		case st.salvages():
		case m.Answered && (m.Synced >= log.First() || m.Level < p.Member(m.Node).Has):
			st.verify(m.Node, m.Level)
		}
		if m.Role != cluster.Nothing && m.Node != p.Home() && st.keepsTooMuch(m) {
			st.report(cluster.Report{Kind: cluster.Lagging, Node: m.Node})
		}
	}
}
