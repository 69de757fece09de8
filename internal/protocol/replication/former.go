package replication

import "rove.example/rove/internal/model/cluster"

// former is a ballot in which this member has stopped leading while entries were in flight. Answers to those still
// show what is committed, just as they would to a leader that had not heard of its end. The log is left to the next leader.
type former struct {
	*leader
	ballot Ballot
	commit uint64
}

// countFormerAck tells the machine of what an answer commits in the former ballot.
func (g *Group) countFormerAck(from cluster.NodeID, index uint64) {
	f := g.former
	m := f.member(from)
	if m == nil || index > f.logged {
		return
	}
	m.answered, m.acked = true, max(m.acked, index)
	commit := f.committed(f.commit)
	if commit == f.commit {
		return
	}
	f.commit = commit
	if commit == f.logged {
		g.former = nil
	}
	g.machine.CommittedLate(f.ballot, commit)
}
