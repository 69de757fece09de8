package replication

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// resetShift spaces the indexes to which the logs of a shard jump.
const resetShift = 48

// predatesReset reports whether the shard has been reset since a ballot, so that its commits may have been given up.
func (g *Group) predatesReset(b Ballot) bool { return b.Epoch < g.placement.ResetEpoch }

// PredatesReset reports whether the log has entries, and none from after the last reset. It may then have commits that the reset gave up.
func (g *Group) PredatesReset() bool {
	return g.placement != nil && g.log.end() > 0 && (g.predatesReset(g.Position().Last) || MissedJump(g.placement, g.log.end()))
}

// MissedJump reports whether a log that ends at an index is from before a reset by one of the first two releases.
// Those noted no epoch, but always went on from a far index.
func MissedJump(p *cluster.Shard, end uint64) bool {
	return p.ResetEpoch == 0 && end < p.Resets<<resetShift
}

// EndsReset is for a member that has won an election. It reports whether a Force round has just chosen its disk.
func (g *Group) EndsReset() bool {
	return g.placement.Resetting() && g.placement.Home() == g.node.self && g.predatesReset(g.election.best.Last)
}

// EndReset is for a member that has won an election. If that ends a reset, it goes on from
// its own log even where another reaches further. It reports whether the member has no tables, and so begins with empty ones.
func (g *Group) EndReset() (blank bool) {
	p, e := g.placement, g.election
	if !g.EndsReset() {
		return false
	}
	e.state, g.behind = Elected, false
	if g.machine.Level() != cluster.Nothing && g.log.end() > 0 || g.log.end() >= p.Resets<<resetShift {
		return false
	}
	g.jump(p.Resets << resetShift)
	return true
}

// jump sets aside what the log holds, and goes on from a far index. So no other log matches this one,
// and the other members are copied to afresh.
func (g *Group) jump(index uint64) {
	g.keepCopy()
	g.write(g.promised.Append(codec.Uint(g.beginRecord(recordJump), index)))
	g.redoRestartLog(index, g.promised)
}

// BeganBlank reports whether the shard's last reset found no tables to go on from.
func (g *Group) BeganBlank() bool {
	return g.placement.Resets > 0 && g.log.base >= g.placement.Resets<<resetShift
}

// JustJumped reports whether a leader began with a log that had jumped, and had no entry since.
func (g *Group) JustJumped() bool {
	return g.placement.Resets > 0 && g.Inherited() == g.placement.Resets<<resetShift
}

// startOver drops a log, with its tables, whose commits a reset has given up. It reports whether the member may go on
// following. A leader that has had an answer from it counts on what is gone now, and must be elected again.
func (g *Group) startOver(leader cluster.NodeID) (follows bool) {
	g.restart(0, Ballot{})
	g.diverged = false
	if !g.following {
		return true
	}
	g.promise(g.promised.next(g.promised.Epoch, 0))
	g.machine.StateChanged()
	g.reject(leader, 0)
	return false
}
