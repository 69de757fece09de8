package sim

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// forkEndsWithin is how long two histories of one line may both answer while their nodes hear each other.
const forkEndsWithin = 3 * time.Second

// forks is what one process has seen of its cluster's histories.
type forks struct {
	view  *cluster.View           // at its last tick
	since map[*Node]time.Duration // when it first got a frame from a node that serves another history
}

func haveForked(a, b *cluster.View) bool {
	return a.Cluster == b.Cluster && a.Branch() != b.Branch() && a.LastRestore() == b.LastRestore() &&
		!a.Succeeds(b.Branch(), b.Index) && !b.Succeeds(a.Branch(), a.Index)
}

// checkBranch requires that a process never slips from one history into another.
func (n *Node) checkBranch() {
	was, view := n.forks.view, n.Core.View()
	if was != nil && view != nil && haveForked(was, view) {
		n.world.Failf("%s has gone from view %d to view %d of another history", n.Name, was.Index, view.Index)
	}
	n.forks.view = view
}

// checkFork is due with each frame. It requires that two histories which hear each other don't both go on.
func (n *Node) checkFork(from *Node) {
	w := n.world
	serves := func(n *Node) bool { return n.Core != nil && n.forks.view != nil && n.Core.Control().Leader() != 0 }
	if !serves(n) || !serves(from) || !haveForked(n.forks.view, from.forks.view) {
		delete(n.forks.since, from)
		return
	}
	switch since, heard := n.forks.since[from]; {
	case !heard:
		n.forks.since[from] = w.Now
	case w.Now-since > forkEndsWithin && n.Ready() && from.Ready() && w.troubles.calm(n, from, w.Now-forkEndsWithin):
		w.Failf("%s and %s hear each other, and serve two histories of one cluster", n.Name, from.Name)
	}
}
