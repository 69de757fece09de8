package replication

import (
	"math/bits"
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// former is a ballot in which this member has stopped leading while entries were in flight. Answers to those still
// show what is committed, just as they would to a leader that had not heard of its end.
type former struct {
	*leader
	ballot Ballot
	commit uint64
	rank   int
}

// formers are the ballots whose answers a member still counts. While the lead changes faster than the disks sync, only these commit anything.
//
// The nth of a run has as its rank the number of times that 2 divides n, and replaces the last of that rank. So their number
// grows with the logarithm of the run, and however many ballots a sync outlasts, one of that many is kept until it is answered.
type formers struct {
	kept []former
	run  uint // how many there have been since none was kept
}

// keepFormer is due when a leader steps down with entries in flight.
func (g *Group) keepFormer() {
	fs := &g.formers
	rank := bits.TrailingZeros(fs.run + 1)
	fs.kept = append(slices.DeleteFunc(fs.kept, func(f former) bool { return f.rank == rank }), former{g.leader, g.promised, g.commit, rank})
	fs.run++
}

func (fs *formers) forget(match func(former) bool) {
	if fs.kept = slices.DeleteFunc(fs.kept, match); len(fs.kept) == 0 {
		*fs = formers{}
	}
}

func (fs *formers) find(ballot Ballot) *former {
	if i := slices.IndexFunc(fs.kept, func(f former) bool { return f.ballot == ballot }); i >= 0 {
		return &fs.kept[i]
	}
	return nil
}

// MayCommitLate reports whether the machine may yet hear CommittedLate for a ballot.
func (g *Group) MayCommitLate(ballot Ballot) bool { return g.formers.find(ballot) != nil }

// countFormerAck acts on what an answer commits in a former ballot.
func (g *Group) countFormerAck(from cluster.NodeID, ballot Ballot, index uint64) {
	f := g.formers.find(ballot)
	if f == nil {
		return
	}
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
	g.formers.forget(func(f former) bool { return f.commit == f.logged })
	// A new epoch may be a reset, which gives commits up.
	if ballot.Epoch == g.placement.Epoch && commit > g.commit && g.log.has(commit, ballot) {
		g.commit = commit
		g.enqueue()
	}
	g.machine.CommittedLate(ballot, commit)
}
