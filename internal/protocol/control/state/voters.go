package state

import "rove.example/rove/internal/model/cluster"

// MaxVoters is the smallest group that outlives two voters.
const MaxVoters = 5

// VotersFor is the size of the group among so many nodes.
func VotersFor(nodes int) int {
	if nodes >= MaxVoters {
		return MaxVoters
	}
	return MinVoters
}

// VotersWanted is the size that the group should have. A node that is down counts for as long as it has its vote,
// since three voters of which one is down would not outlive another, and five would.
func (s *State) VotersWanted() int {
	nodes := 0
	for i := range s.Nodes {
		if n := &s.Nodes[i]; n.State == cluster.Up || n.State == cluster.Down && n.Voter {
			nodes++
		}
	}
	return VotersFor(nodes)
}

// VotersPerZone is how many voters a group of the wanted size can lose.
func (s *State) VotersPerZone() int { return s.VotersWanted() / 2 }

// CountCrowdedZone follows CountVotersBehind. It counts a voter that must move for the group to outlive a zone,
// and notes if no move would do.
func (s *State) CountCrowdedZone() {
	crowded := s.hangsOnAZone()
	movable := crowded && s.canSpreadVoters()
	if s.VotersBehind == 0 && movable {
		s.VotersBehind = 1
	}
	s.HangsOnAZone = s.LacksZones() || crowded && !movable && s.HasZones()
}

// hangsOnAZone reports whether some zone has so many voters that the others, if they have the log, are no majority.
func (s *State) hangsOnAZone() bool {
	for _, lost := range s.Voters {
		zone, left := s.Node(lost.Node).Zone, 0
		for _, v := range s.Voters {
			if n := s.Node(v.Node); n.Zone != zone && !v.Newcomer(n) {
				left++
			}
		}
		if zone != "" && left <= len(s.Voters)/2 {
			return true
		}
	}
	return false
}

// canSpreadVoters reports whether the nodes that are up could make a group that outlives any zone. A holder with no zone is a zone to itself.
func (s *State) canSpreadVoters() bool {
	places, perZone, taken := 0, s.VotersPerZone(), map[string]int{}
	for i := range s.Nodes {
		switch n := &s.Nodes[i]; {
		case n.State != cluster.Up:
		case n.Zone == "" && n.Holds, n.Zone != "" && taken[n.Zone] < perZone:
			places++
			taken[n.Zone]++
		}
	}
	return places >= s.VotersWanted()
}
