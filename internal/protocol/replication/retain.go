package replication

// What a member needs of its log while its tables are replaced by a copy.

// Retain keeps the entries after an index, whatever the leader trims, until Release. The caller does so again after a restart.
func (g *Group) Retain(after uint64) { g.retainFrom = after + 1 }

// Release ends Retain.
func (g *Group) Release() {
	g.Wake()
	g.retainFrom = 0
}

// trimmable is the index through which entries may go.
func (g *Group) trimmable() uint64 {
	if g.retainFrom == 0 {
		return g.trimTo
	}
	return min(g.trimTo, g.retainFrom-1)
}

// AppliedBallot is that of the entry at Applied.
func (g *Group) AppliedBallot() Ballot { return g.log.ballotAt(g.log.applied) }

// Has reports whether the log reaches an entry. It is then the same, up to there, as any other that does.
func (g *Group) Has(index uint64, ballot Ballot) bool { return g.log.has(index, ballot) }

// TellLevel tells a follower's leader what its tables hold, once that is synced.
func (g *Group) TellLevel() {
	if g.followsThisEpoch() {
		leader, _ := g.Leader()
		g.node.acknowledge(g, leader, g.matched)
	}
}
