package roster

import (
	"slices"

	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/state"
)

// FoundingIndex is that of a new cluster's state. Later Raft ids are indexes, so none is a founder's.
const FoundingIndex = state.MaxVoters + 1

// StatesAlong returns a state and those that a log's entries lead to, committed or not.
func StatesAlong(s *state.State, log consensus.Log) []*state.State {
	states := []*state.State{s}
	for _, change := range log.Payloads() {
		if next, err := s.Apply(change); err == nil {
			s, states = next, append(states, next)
		}
	}
	return states
}

// Answers returns the disk of the node with a name, if that has answered, and the Raft id under which its log was written.
type Answers func(name string) (d consensus.Disk, logID uint64, answered bool)

// Weigh says how sure a restarted voter can be of the newest log among some answers. It judges by the voters of each state along
// that log, since a later set may have committed more. If the answers do not suffice, it names the voters that are awaited.
func Weigh(states []*state.State, answers Answers) (certainty consensus.Certainty, awaited []string) {
	certainty = consensus.Sure
	for _, s := range states {
		best, silent := consensus.Unknown, []string(nil)
		for _, voters := range s.Electorates() { // a commit is with a majority of each, so either will show it
			disks, names := answers.of(s, voters)
			best, silent = max(min(best, consensus.Likely), consensus.Weigh(len(voters), disks)), names // only the former, which come last, show every election
		}
		if s.Index == FoundingIndex && len(silent) == 0 {
			continue // no voter knows of a commit, so an empty disk has lost nothing
		}
		if certainty = min(certainty, best); certainty == consensus.Unknown {
			return certainty, silent
		}
	}
	return certainty, nil
}

// of returns the disks of the voters that have answered, and the names of the others.
func (answers Answers) of(s *state.State, voters []state.Voter) (disks []consensus.Disk, silent []string) {
	for _, v := range voters {
		name := s.Node(v.Node).Name
		if d, logID, answered := answers(name); answered {
			d.Live = d.Live && logID == v.ID
			d.Kept = d.Kept || logID == v.ID || slices.Contains(d.Lineage, v.Incarnation) // a newcomer may not have heard of its appointment
			disks = append(disks, d)
		} else {
			silent = append(silent, name)
		}
	}
	return disks, silent
}
