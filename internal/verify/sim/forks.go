package sim

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/core"
)

func haveForked(a, b *cluster.View) bool {
	return a.Cluster == b.Cluster && a.Branch() != b.Branch() &&
		!a.Succeeds(b.Branch(), b.Index) && !b.Succeeds(a.Branch(), a.Index)
}

// checkHistory requires that a process never slips from one side of a fork to the other, and that a disk which has missed a founding stays out of it.
func (n *Node) checkHistory() {
	was, view := n.lastView, n.Core.View()
	if was != nil && view != nil && haveForked(was, view) {
		n.world.Failf("%s has gone from view %d to view %d of another history", n.Name, was.Index, view.Index)
	}
	if n.lastView = view; n.missed != 0 && n.Core.Control().Cluster() != n.missed {
		n.world.Failf("%s has missed a founding, and has left cluster %x", n.Name, n.missed)
	}
}

// forkShowsWithin is how long two histories of one identity may both answer unmarked while their nodes hear each other.
const forkShowsWithin = 3 * time.Second

// checkFork is due with each frame. It requires that a side of a fork which hears the other marks its keys.
func (n *Node) checkFork(from *Node) {
	w := n.world
	serves := func(n *Node) bool { return n.Core != nil && n.lastView != nil && n.Core.Control().Leader() != 0 }
	if !serves(n) || !serves(from) || !haveForked(n.lastView, from.lastView) || n.lastView.RestoredHistory().Twin != 0 {
		delete(n.forkedAt, from)
		return
	}
	switch since, heard := n.forkedAt[from]; {
	case !heard:
		n.forkedAt[from] = w.Now
	case w.Now-since > forkShowsWithin && n.Ready() && from.Ready() && w.troubles.couldHear(n, from, w.Now-forkShowsWithin):
		w.Failf("%s hears %s, which serves another history of its cluster, and has not marked its keys", n.Name, from.Name)
	}
}

// receive requires that a frame of another identity leaves a node with shards as it is, unless that joins a cluster founded from its own.
func (n *Node) receive(frame []byte, identity uint64) {
	control := n.Core.Control()
	before, failed := control.View(), control.Fatal() != nil
	_ = n.Core.Receive(frame)
	if before == nil || before.Cluster == identity || !n.holds || len(before.Rules) == 0 || failed {
		return
	}
	switch after := control.View(); {
	case control.Fatal() != nil:
		n.world.Failf("a frame of cluster %x has ended %s: %v", identity, n.Name, control.Fatal())
	case after != before && after.Predecessor != before.Cluster:
		n.world.Failf("a frame of cluster %x has taken %s from view %d to view %d", identity, n.Name, before.Index, after.Index)
	}
}

// confirmRules plays an operator who does that as soon as the cluster asks for it.
func (n *Node) confirmRules() {
	view := n.Core.View()
	if view == nil || !view.AwaitsConfirmation() || n.world.LeavesRulesUnconfirmed || n.confirming {
		return
	}
	n.confirming = true
	n.Do(func(c *core.Core) { c.Control().ConfirmRules("", func(error) { n.confirming = false }) })
}
