// Package roster decides who votes in the control group, and when a restarted voter may do so again. It keeps no state.
//
// The voters change under three rules:
//
//   - The voters that last can restart the group by themselves, so the loss of short-lived nodes stops nothing.
//   - A voter that is away gives its vote to a successor. Without one, the group shrinks only once it is given up.
//   - A zone may go at any time. So from format 6 on, whoever is a majority before a replacement and after it is one all the way.
//     From format 7 on, a group in zones also goes between three and five in one step.
package roster

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/state"
)

const (
	// Lately is how recently a voter that counts as answering has answered.
	Lately = 2 * limits.Heartbeat
	// Grace is how long a voter may be away before a successor takes its place.
	Grace = 3 * time.Second
	// Patience is how long a group that can't outlive another failure waits for a voter whose process may still live.
	// Meanwhile no other voter can restart. See journal/who-votes.md.
	Patience = 10 * time.Second
	// ForgetAfter is how long any other group waits, and the view lists a node that holds nothing.
	ForgetAfter = time.Hour
)

// Health is what a leader knows of a node's present process.
type Health struct {
	State cluster.NodeState // as committed
	For   time.Duration     // since the leader first saw that
	// WellFrom is when its present run of prompt answers began, or 0.
	WellFrom time.Duration
	Drained  bool // it is leaving, and has handed its shards over
	Ended    bool // its port refuses connections
}

// Leader is what the group's leader knows.
type Leader struct {
	ID        uint64 // its own, in Raft
	Now       time.Duration
	Committed *state.State
	Health    func(*cluster.Node) Health
	// Quiet is how long ago a voter last answered Raft.
	Quiet func(state.Voter) time.Duration
	// HasSynced reports whether a voter has said that its disk has the log through an index.
	HasSynced func(voter, index uint64) bool
}

// NewlySynced returns a voter's new record if its process has the log on its disk, and the state does not say so yet.
// A restarted one must have the entry that admitted it, which no earlier process can have acknowledged.
func (l Leader) NewlySynced(v state.Voter) (state.Voter, bool) {
	n, through := l.Committed.Node(v.Node), l.Committed.Mark.Index
	if v.Newcomer(n) {
		through = 1
	}
	return v.Synced(n), v != v.Synced(n) && l.HasSynced(v.ID, through)
}

// recordSyncs notes in a draft which voters have the log, and reports whether a newcomer is still to be waited for.
func (l Leader) recordSyncs(next *state.State) (awaited bool) {
	for i, v := range next.Voters {
		if synced, news := l.NewlySynced(v); news {
			next.Voters[i] = synced
		} else if n := next.Node(v.Node); v.Newcomer(n) && n.Working() && l.Quiet(v) < Grace {
			awaited = true
		}
	}
	return awaited
}

// Update changes the voters of a draft, and returns what Raft must do with it.
func (l Leader) Update(next *state.State) (c consensus.Change) {
	if l.recordSyncs(next) {
		return c
	}
	if next.IsJoint() {
		return consensus.Change{Ends: l.endJoint(next)}
	}
	before := next.Voters
	add, remove := l.step(next)
	if add != 0 {
		c.Add = []uint64{add}
	}
	if remove != 0 {
		c.Remove = []uint64{remove}
	}
	if len(next.Voters) == evenVoters && !next.IsJoint() && len(before) != evenVoters && l.Committed.Format >= cluster.SeventhFormat && next.HasZones() {
		return l.skipFour(next, before, c)
	}
	return c
}

// step adds or removes at most one voter in a draft, and returns its Raft id. With both, it begins a replacement.
func (l Leader) step(next *state.State) (add, remove uint64) {
	unfit, spare, allWell := l.review(next)
	voters, wanted := slices.Clone(next.Voters), next.VotersWanted()
	var candidate *cluster.Node
	going := unfit
	switch {
	case unfit.ID != 0 || len(voters) < wanted:
		candidate = l.candidate(next, unfit.Node)
	case allWell && len(voters) == wanted: // a voter that is outranked goes once its successor has come
		going, candidate = spare, l.successor(next, spare.Node)
	}
	if candidate != nil && len(voters) == wanted && l.Committed.Format >= cluster.SixthFormat {
		return l.beginReplacement(next, going, candidate)
	}
	// In format 5, one that is leaving still votes, so its successor comes first. Four voters would not outlive two failures.
	succeeded := candidate != nil && (len(voters) < wanted || len(voters) == wanted && l.leavesInOrder(next, unfit))
	switch {
	case unfit.ID != 0 && candidate == nil && (l.awaitsAbsent(next) || len(voters) <= wanted && l.awaitsSuccessor(next, unfit)):
		return 0, 0
	case unfit.ID != 0 && len(voters) > state.MinVoters && !succeeded:
		remove = unfit.ID
	case candidate != nil:
		add = next.Index
		voters = append(voters, state.Voter{ID: add, Node: candidate.ID, Incarnation: candidate.Incarnation})
	case unfit.ID != 0 && len(voters) == state.MinVoters && l.isGoing(next, unfit):
		remove = unfit.ID // both others are needed anyway, and this way either can restart
	case allWell && l.canSpare(next, spare):
		remove = spare.ID
	default:
		return 0, 0
	}
	if remove != 0 && restartsAlone(next, voters) && !restartsAlone(next, without(voters, remove)) { // so the guest goes first
		remove = voters[slices.IndexFunc(voters, func(v state.Voter) bool { return !next.Node(v.Node).Lasts() })].ID
	}
	voters = without(voters, remove)
	if !l.mostAnswer(voters, add) || remove == l.ID {
		return 0, 0
	}
	next.SetVoters(voters)
	return add, remove
}

// mostAnswer reports whether most of some voters answer, or are the one that is being added.
func (l Leader) mostAnswer(voters []state.Voter, add uint64) bool {
	answering := slices.DeleteFunc(slices.Clone(voters), func(v state.Voter) bool { return v.ID != add && l.Quiet(v) >= Lately })
	return len(answering) > len(voters)/2
}

// beginReplacement has a voter and its successor share one vote, so that no zone gets another meanwhile.
func (l Leader) beginReplacement(next *state.State, going state.Voter, successor *cluster.Node) (add, remove uint64) {
	voters := slices.Clone(next.Voters)
	if !l.mostAnswer(voters, 0) {
		return 0, 0
	}
	voters[slices.Index(voters, going)].Goes = true
	next.SetVoters(append(voters, state.Voter{ID: next.Index, Node: successor.ID, Incarnation: successor.Incarnation, Comes: true}))
	return next.Index, going.ID
}

// endJoint removes the voters that go, unless one of them has come to lead.
func (l Leader) endJoint(next *state.State) (ended bool) {
	if slices.ContainsFunc(next.Voters, func(v state.Voter) bool { return v.Goes && v.ID == l.ID }) {
		return false
	}
	voters := next.Electorates()[0]
	for i := range voters {
		voters[i].Comes = false
	}
	next.SetVoters(voters)
	return true
}

func without(voters []state.Voter, id uint64) []state.Voter {
	return slices.DeleteFunc(slices.Clone(voters), func(v state.Voter) bool { return v.ID == id })
}

// restartsAlone reports whether the guests among some voters and one old disk are no majority.
func restartsAlone(s *state.State, voters []state.Voter) bool {
	guests := slices.DeleteFunc(slices.Clone(voters), func(v state.Voter) bool { return s.Node(v.Node).Lasts() })
	return len(guests) == 0 || len(guests)+1 <= len(voters)/2
}

// awaitsAbsent reports whether the voters that are away keep their votes, for want of successors.
func (l Leader) awaitsAbsent(s *state.State) (awaited bool) {
	if len(s.Voters) != s.VotersWanted() {
		return false
	}
	sturdy := s.OutlivesAFailure()
	for _, v := range s.Voters {
		n := s.Node(v.Node)
		h, gone := l.Health(n), l.Now-cmp.Or(n.GoneAt, l.Now)
		switch {
		case n.State == cluster.Up: // one that has just restarted has yet to compare disks
			awaited = awaited || l.Quiet(v) >= Grace && h.For < Grace
		case n.State != cluster.Down || !n.Lasts() || n.Removed:
			return false
		case sturdy:
			awaited = awaited || gone < ForgetAfter
		case n.Restarting && len(s.Voters) == state.MinVoters && s.Format >= cluster.SeventhFormat: // its next process may stand in for one that dies
			awaited = awaited || gone < limits.RestartGrace
		case h.Ended || n.Restarting: // a new process can't vote without a majority of others
			awaited = awaited || gone < Grace
		default:
			awaited = awaited || gone < Patience
		}
	}
	return awaited
}

// canSpare reports whether a group that is well should do without a voter. A holder's vote stays while the leader should lose its own.
func (l Leader) canSpare(s *state.State, spare state.Voter) bool {
	lasting, leaderMay := 0, true
	for _, v := range s.Voters {
		n := s.Node(v.Node)
		if n.Lasts() {
			lasting++
		}
		leaderMay = leaderMay && (v.ID != l.ID || s.MayVote(n, 0))
	}
	if spare.ID != 0 && !s.MayVote(s.Node(spare.Node), 0) && lasting >= cluster.MinQuorum {
		return true
	}
	return len(s.Voters) > s.VotersWanted() && (leaderMay || lasting == 0)
}

// leavesInOrder reports whether a voter's node is leaving, and still answers.
func (l Leader) leavesInOrder(s *state.State, v state.Voter) bool {
	return v.ID != 0 && s.Node(v.Node).State == cluster.Leaving && l.Quiet(v) < Lately
}

// awaitsSuccessor reports whether a node that is up could follow a leaving voter. A new leader has yet to hear from it.
func (l Leader) awaitsSuccessor(s *state.State, v state.Voter) bool {
	return l.leavesInOrder(s, v) && slices.ContainsFunc(s.Nodes, func(n cluster.Node) bool { return isFree(&n) && s.MayVote(&n, v.Node) })
}

// isGoing reports whether a voter's node has handed its shards over, or has been down or left for Grace.
func (l Leader) isGoing(s *state.State, v state.Voter) bool {
	h := l.Health(s.Node(v.Node))
	return h.Drained || h.State >= cluster.Down && h.For >= Grace
}

// review finds a voter that should lose its vote, and the one that is easiest to spare. Neither is the leader.
func (l Leader) review(s *state.State) (unfit, spare state.Voter, allWell bool) {
	allWell = true
	worst := 0
	for _, v := range s.Voters {
		n := s.Node(v.Node)
		allWell = allWell && n.State == cluster.Up && l.Quiet(v) < Lately
		if v.ID == l.ID {
			continue
		}
		if r := rank(s, n, 0); r >= worst {
			spare, worst = v, r
		}
		// A node whose disk hangs goes on answering heartbeats.
		h := l.Health(n)
		stuck := n.State == cluster.Down && h.State == cluster.Down && h.For >= Grace
		switch {
		case l.Quiet(v) >= Grace, stuck, n.State == cluster.Left:
			return v, spare, false
		case n.State == cluster.Leaving:
			unfit = v
		}
	}
	return unfit, spare, allWell
}
