package replication

import "rove.example/rove/internal/model/cluster"

// takeRole follows the leader's word, except that a holder keeps its states for now. They may be a commit's
// second copy, if its successor has failed too lately for the view to show it. That goes for a holder that
// is being copied to as well, since a huge key is copied ahead. But one that needs a copy for its new role takes that at once.
func (g *Group) takeRole(role cluster.Level, origin uint64) {
	g.demotion = nil
	if role < cluster.States && g.machine.Role() == cluster.States && role <= g.machine.Level() && origin == g.machine.Origin() && g.log.end() > 0 {
		demotion := role
		g.demotion = &demotion
		return
	}
	g.join(role, origin)
}

// reviewDemotion gives the states up once every keeper has an entry of the present ballot, and so all earlier commits.
func (g *Group) reviewDemotion() {
	if g.demotion != nil && g.log.ballotAt(min(g.Trimmed(), g.log.end())) == g.promised {
		g.join(*g.demotion, g.machine.Origin())
		g.demotion = nil
	}
}

// KeepersHaveFirst reports whether all of a leader's keepers have its first entry, and enough of them have whole tables.
func (g *Group) KeepersHaveFirst() bool { return g.Trimmed() >= g.leader.first }

// level is what the leader may count on the tables to hold.
func (g *Group) level() cluster.Level {
	if g.demotion != nil {
		return *g.demotion
	}
	return g.machine.Level()
}
