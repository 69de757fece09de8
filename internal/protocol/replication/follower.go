package replication

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// leaderlessFor is how long a member that may lead waits for a word from one that was meant to.
const leaderlessFor = time.Second

// A follower applies entries at its next tick, unless it has so many. Nobody waits for that, and many cost little more than one.
const applyAfterEntries, applyAfterBytes = 32, 64 << 10

// admits takes up a ballot that a member leads or campaigns in, or refuses it.
func (g *Group) admits(from cluster.NodeID, ballot Ballot) bool {
	if g.promised.After(ballot) {
		g.reject(from, 0)
		return false
	}
	if ballot.After(g.promised) {
		g.promise(ballot)
		g.machine.StateChanged()
	}
	g.heardAt, g.appealedAt = g.node.Now(), 0
	return g.promised == ballot && g.leader == nil && g.election == nil
}

func (g *Group) reject(to cluster.NodeID, prev uint64) {
	m := rejectMessage{prev, g.Position()}
	g.node.send(to, m.append(g.begin(KindReject, g.promised)))
}

func (g *Group) handleAppend(from cluster.NodeID, h Head, m *appendMessage) error {
	end, err := m.check(g.node.Readable)
	if err != nil || !g.admits(from, h.Ballot) {
		return err
	}
	l := &g.log
	if m.prev <= g.commit && (m.prev < g.commit || m.prevBallot != l.ballotAt(m.prev)) {
		g.diverged = g.diverged || g.contradicts(&m.batch)
	}
	switch {
	case g.Diverged(), g.diverged && !g.startOver(from):
		return nil
	case m.prev < l.base || l.has(m.prev, m.prevBallot):
	case m.atBase:
		g.restart(m.prev, m.prevBallot)
	default:
		g.reject(from, m.prev)
		return nil
	}
	if h.Kind == KindJoin {
		g.node.RaiseWatermark(m.watermark)
		g.takeRole(m.role, m.origin)
	}
	m.commit = min(m.commit, end)
	g.take(m)
	g.reviewDemotion()
	g.matched = max(g.matched, end)
	g.node.acknowledge(g, from, g.matched)
	if !g.following {
		g.following = true
		g.machine.StateChanged()
	}
	return nil
}

// take accepts and logs another member's entries, with what it knows of how far they are committed and synced.
func (g *Group) take(m *appendMessage) {
	news := m.commit > g.commit || m.trimTo > g.trimTo
	g.accept(&m.batch)
	g.commit, g.trimTo = max(g.commit, m.commit), max(g.trimTo, m.trimTo)
	if g.commit-g.log.applied >= applyAfterEntries || g.log.unappliedBytes() >= applyAfterBytes {
		g.enqueue()
	}
	if news || len(m.entries) > 0 {
		g.logEntries(m)
	}
}

// ApplyThrough applies the log through exactly an index that the leader of a ballot has applied, and reports whether it could.
func (g *Group) ApplyThrough(ballot Ballot, index uint64) bool {
	if ballot != g.promised || !g.following || index < g.commit || index > g.matched {
		return false
	}
	g.commit = index
	g.apply()
	return true
}

func (g *Group) tickFollower(now time.Duration) {
	if g.hasToApply() && !g.queued {
		g.node.behind = append(g.node.behind, g)
	}
	appealed := g.appealedAt != 0 && g.mayLead()
	switch {
	case now-g.heardAt >= leaderlessFor && !g.followsThisEpoch() && g.mustLead(),
		appealed && now-g.appealedAt >= leaderlessFor+g.node.peers.lateAfter(): // the leader's word may wait in this node's own queue
		g.Campaign()
	case appealed && now-max(g.appealedAt, g.inquiredAt) >= leaderlessFor/4:
		// Its node answers pings. It may only have nothing to commit, while a host waits for a key.
		leader, ballot := g.Leader()
		g.inquiredAt = now
		g.node.send(leader, g.begin(KindInquire, ballot))
	}
}

func (g *Group) followsThisEpoch() bool { return g.following && g.promised.Epoch == g.placement.Epoch }
