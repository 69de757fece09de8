package roster

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/state"
)

const (
	// Of evenVoters in three zones, one zone has half.
	evenVoters = 4
	// secondID is added to the Raft id of the second voter that one state appoints. No index comes near it.
	secondID = 1 << 62
)

// skipFour takes a draft that one change has brought to four voters, and makes that the half of a joint change if it can.
func (l Leader) skipFour(next *state.State, before []state.Voter, first consensus.Change) consensus.Change {
	switch wanted := next.VotersWanted(); {
	case len(first.Add) > 0 && wanted == state.MaxVoters:
		return l.growToFive(next, before, first)
	case len(first.Remove) > 0 && wanted == state.MinVoters:
		return l.shrinkToThree(next, before, first)
	}
	return first
}

// growToFive lets a sound group wait for its fifth voter, which a leader may have yet to hear from.
func (l Leader) growToFive(next *state.State, before []state.Voter, first consensus.Change) consensus.Change {
	four, fifth := next.Voters, l.candidate(next, 0)
	next.SetVoters(before)
	if unfit, _, _ := l.review(next); unfit.ID != 0 || hasVoterDown(next) {
		next.SetVoters(four)
		return first
	}
	if fifth == nil {
		return consensus.Change{}
	}
	five := append(slices.Clone(four), state.Voter{ID: next.Index + secondID, Node: fifth.ID, Incarnation: fifth.Incarnation, Comes: true})
	five[len(before)].Comes = true
	next.SetVoters(five)
	return consensus.Change{Add: append(first.Add, next.Index+secondID)}
}

// shrinkToThree removes a second voter with the first, if the other three are well and outlive any zone.
func (l Leader) shrinkToThree(next *state.State, before []state.Voter, first consensus.Change) consensus.Change {
	four := next.Voters
	worstFirst := slices.Clone(four)
	slices.SortStableFunc(worstFirst, func(a, b state.Voter) int { return rank(next, next.Node(b.Node), 0) - rank(next, next.Node(a.Node), 0) })
	isWeak := func(v state.Voter) bool {
		n := next.Node(v.Node)
		return n.State != cluster.Up || n.Restarting || !n.Lasts() || l.Quiet(v) >= Lately
	}
	for _, second := range worstFirst {
		three := without(four, second.ID)
		if next.SetVoters(three); second.ID == l.ID || slices.ContainsFunc(three, isWeak) || !next.OutlivesAFailure() {
			continue
		}
		five := slices.Clone(before)
		for i, v := range five {
			five[i].Goes = !slices.Contains(three, v)
		}
		next.SetVoters(five)
		return consensus.Change{Remove: append(first.Remove, second.ID)}
	}
	next.SetVoters(four)
	return first
}
