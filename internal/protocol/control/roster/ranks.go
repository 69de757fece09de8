package roster

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// barred is the rank of a node that may not vote.
const barred = 4 * 2 * state.MaxVoters

// rank orders nodes for a vote, the best lowest. First come the holders whose zones have room for a voter. A node
// without shards goes before the other holders only if its own zone has room. Within each
// of these classes, the zone with the fewest voters comes first. The vote of node `without` is not counted.
func rank(s *state.State, n *cluster.Node, without cluster.NodeID) int {
	if !s.MayVote(n, without) {
		return barred
	}
	beside := 0
	for _, v := range s.Voters {
		if n.Zone != "" && v.Node != n.ID && v.Node != without && s.Node(v.Node).Zone == n.Zone {
			beside++
		}
	}
	class := 3
	switch room := beside < s.VotersPerZone(); {
	case n.Holds && room:
		class = 0
	case n.Zone != "" && room:
		class = 1
	case n.Holds:
		class = 2
	}
	return class*2*state.MaxVoters + beside
}

// candidate returns the best node to give a vote to, or nil. Of those with one rank,
// prompt ones come first, and then the nodes that have been in the cluster longest.
// A group of three with one down can't do without its next voter, so it takes the node that has been well for longest.
func (l Leader) candidate(s *state.State, without cluster.NodeID) (best *cluster.Node) {
	var least int64
	fragile := len(s.Voters) == state.MinVoters && hasVoterDown(s)
	for i := range s.Nodes {
		n := &s.Nodes[i]
		if !isFree(n) {
			continue
		}
		r, wellFrom := rank(s, n, without), l.Health(n).WellFrom
		order := 2 * int64(r)
		if !n.Prompt() {
			order++
		}
		if fragile {
			order = int64(wellFrom)
		}
		if r != barred && wellFrom != 0 && (best == nil || order < least) {
			best, least = n, order
		}
	}
	return best
}

func isFree(n *cluster.Node) bool { return !n.Voter && n.State == cluster.Up && !n.Restarting }

func hasVoterDown(s *state.State) bool {
	return slices.ContainsFunc(s.Voters, func(v state.Voter) bool { return s.Node(v.Node).State == cluster.Down })
}

// successor returns a node that would be a better voter in this one's place, or nil.
func (l Leader) successor(s *state.State, voter cluster.NodeID) *cluster.Node {
	if n := l.candidate(s, voter); n != nil && rank(s, n, voter) < rank(s, s.Node(voter), 0) {
		return n
	}
	return nil
}

// Yields reports whether a leader should pass the lead on to another voter, so that it can lose its vote.
func (l Leader) Yields(self, heir *cluster.Node) bool {
	s := l.Committed
	if s.IsJoint() {
		return s.VoterOf(self.ID).Goes
	}
	if !s.MayVote(self, 0) && (len(s.Voters) < state.MaxVoters || !hasVoterDown(s)) { // a holder that is down for a moment changes nothing
		return heir.Lasts() && s.MayVote(heir, 0)
	}
	return !self.Holds && heir.Holds && l.successor(s, self.ID) != nil
}
