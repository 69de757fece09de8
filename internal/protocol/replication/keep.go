package replication

import "rove.example/rove/internal/model/cluster"

// keepCopy is due before the member gives up its tables or its log. They may have one of a verdict's three copies,
// or commits that a reset has given up, and are then set aside.
func (g *Group) keepCopy() {
	if g.placement != nil && g.log.end() > 0 && (g.PredatesReset() || !g.othersAreWhole()) {
		g.machine.SetAside()
	}
}

// othersAreWhole reports whether the shard has all its copies without this member. A spare's log ends where
// the keepers have all of it, so there a keeper counts even while it is away.
func (g *Group) othersAreWhole() bool {
	keepers, holders := 0, 0
	for _, m := range g.placement.Members {
		if m.Node == g.node.self || m.Has == cluster.Nothing || m.Stale && g.machine.Role() != cluster.Nothing {
			continue
		}
		keepers++
		if m.Has == cluster.States {
			holders++
		}
	}
	return keepers >= cluster.FullQuorum && holders >= minCopies
}
