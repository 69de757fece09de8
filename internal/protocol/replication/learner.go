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
	// maxRounds ends the catching up of a learner whose rounds are never quick.
	maxRounds = 20
	// A learner's pace is judged once the log has gained as much as it had missed, within these bounds. A link is shared by many shards in turn.
	paceAtLeast, paceAtMost = 2 * time.Second, 15 * time.Second
)

type learner struct {
	goal     uint64
	began    time.Duration
	rounds   int
	caughtUp bool
	outpaced bool

	// As of its first answer:
	answeredAt time.Duration
	acked, end uint64
}

// isOutpaced reports whether the log grows about as fast as the learner takes it. Verdicts
// would then be withheld without end, so commits must wait for it after all.
func (l *learner) isOutpaced(acked, end uint64, now time.Duration) bool {
	if l.answeredAt == 0 {
		l.answeredAt, l.acked, l.end = now, acked, end
	}
	elapsed, gained := now-l.answeredAt, end-l.end
	due := elapsed >= paceAtMost || elapsed >= paceAtLeast && gained >= l.end-l.acked
	return due && 4*gained > 3*(acked-l.acked)
}

// Teach tells a leader whether the node of a member that is away works. Once that member is to count, it returns the report that says why.
func (g *Group) Teach(node cluster.NodeID, working bool) (why cluster.ReportKind, counts bool) {
	m, now := g.leader.member(node), g.node.Now()
	switch l := m.learner; {
	case !working:
		m.landed(m.inFlight)
		m.learner = nil
		return 0, false
	case l == nil:
		m.learner = &learner{goal: g.log.end(), began: now}
		g.sendToAll()
	case l.caughtUp || l.outpaced || !m.answered:
	case l.isOutpaced(m.acked, g.log.end(), now):
		l.outpaced = true
	case m.acked < l.goal:
	case now-l.began <= quickRound+g.node.peers.lateAfter() || l.rounds == maxRounds:
		l.caughtUp = true
	default:
		l.goal, l.began, l.rounds = g.log.end(), now, l.rounds+1
	}
	m.peer.learnsUntil = now + maxLate
	if m.learner.outpaced {
		return cluster.Outpaced, true
	}
	return cluster.Verified, m.learner.caughtUp
}

// absent reports whether the member is sent nothing.
func (m *progress) absent() bool { return m.away && m.learner == nil }
