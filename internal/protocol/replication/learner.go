package replication

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// A learner is a member that is away in this epoch, though its node works. As a third acceptor it would be needed for
// every commit, so it is first sent what it has missed. That goes in rounds, each through the log's end at its start.
const (
	// quickRound is about how long the last round may take, and so how long commits wait once the learner counts.
	quickRound = 200 * time.Millisecond
	// maxRounds ends the catching up of a learner that gains nothing on the log.
	maxRounds = 20
)

type learner struct {
	goal     uint64
	began    time.Duration
	rounds   int
	caughtUp bool
}

// Teach tells a leader whether the node of a member that is away works. It reports whether that member has caught up.
func (g *Group) Teach(node cluster.NodeID, working bool) bool {
	m, now := g.leader.member(node), g.node.Now()
	switch l := m.learner; {
	case !working:
		m.landed(m.inFlight)
		m.learner = nil
		return false
	case l == nil:
		m.learner = &learner{goal: g.log.end(), began: now}
		g.sendToAll()
	case l.caughtUp || !m.answered || m.acked < l.goal:
	case now-l.began <= quickRound+g.node.peers.lateAfter() || l.rounds == maxRounds:
		l.caughtUp = true
	default:
		l.goal, l.began, l.rounds = g.log.end(), now, l.rounds+1
	}
	m.peer.learnsUntil = now + maxLate
	return m.learner.caughtUp
}

// absent reports whether the member is sent nothing.
func (m *progress) absent() bool { return m.away && m.learner == nil }
