package replication

import "rove.example/rove/internal/model/cluster"

// The past epochs stay in the view for a whole state recovery, since nobody leads. So the view keeps the outcome of
// its election, or one restart among the members that are left would put those epochs in doubt for good.

// Seal returns the end of the log of a member that is Elected, if that is sure to have all commits of past epochs which the view has not sealed.
func (g *Group) Seal() (end cluster.LogEnd, isNews bool) {
	p, last := g.placement, g.log.newest.ballot
	end = cluster.LogEnd{Epoch: last.Epoch, Round: last.Round, Index: g.log.end()}
	return end, g.election.evidence == sure && len(p.Unsealed()) > 0 && !p.Resetting()
}

// inDoubt returns the past epochs whose commits a log may lack.
func (g *Group) inDoubt(log Position) []cluster.Epoch {
	end := g.placement.Seal.End
	if log.Compare(Position{Last: Ballot{end.Epoch, end.Round}, End: end.Index}) >= 0 {
		return g.placement.Unsealed()
	}
	return g.placement.Past
}
