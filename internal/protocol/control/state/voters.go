package state

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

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
	nodes, guests := 0, 0
	for i := range s.Nodes {
		switch n := &s.Nodes[i]; {
		case n.State != cluster.Up && (n.State != cluster.Down || !n.Voter):
		case n.Lasts():
			nodes++
		default:
			guests++
		}
		if nodes == MaxVoters {
			break
		}
	}
	if guests > 0 && s.hasRoomForAGuest() {
		nodes++
	}
	return VotersFor(nodes)
}

// A guest is a node that may vanish at any time. One can be the fifth voter, since the other four can restart without it.
func (s *State) hasRoomForAGuest() bool {
	lasting := 0
	for i := 0; i < len(s.Nodes) && lasting < MaxVoters-1; i++ {
		if n := &s.Nodes[i]; n.State == cluster.Up && n.Lasts() {
			lasting++
		}
	}
	return lasting == MaxVoters-1
}

// MayVote reports whether a node may have a vote. The vote of node `without` is not counted.
func (s *State) MayVote(n *cluster.Node, without cluster.NodeID) bool {
	isOtherGuest := func(v Voter) bool { return v.Node != n.ID && v.Node != without && !s.Node(v.Node).Lasts() }
	return n.Lasts() || len(s.Voters) >= MinVoters && !slices.ContainsFunc(s.Voters, isOtherGuest) && s.hasRoomForAGuest()
}

// OutlivesAFailure reports whether the voters that work are a majority without any one of them, and without any zone of a cluster that has zones.
func (s *State) OutlivesAFailure() bool {
	works := func(v Voter, n *cluster.Node) bool { return n.Working() && !v.Newcomer(n) }
	return s.countVoters(works)-1 > len(s.Voters)/2 && (!s.HasZones() || !s.hangsOnAZone(works))
}

func (s *State) countVoters(counts func(Voter, *cluster.Node) bool) (count int) {
	for _, v := range s.Voters {
		if counts(v, s.Node(v.Node)) {
			count++
		}
	}
	return count
}

// keepsAPlace reports whether the group is as sturdy as the nodes that are up allow, though a voter is down.
func (s *State) keepsAPlace() bool {
	return s.OutlivesAFailure() && !slices.ContainsFunc(s.Nodes, func(n cluster.Node) bool { return !n.Voter && n.State == cluster.Up && s.MayVote(&n, 0) })
}

// VotersPerZone is how many voters a group of the wanted size can lose.
func (s *State) VotersPerZone() int { return s.VotersWanted() / 2 }

// CountCrowdedZone follows CountVotersBehind. It counts a voter that must move for the group to outlive a zone,
// and notes if no move would do.
func (s *State) CountCrowdedZone() {
	crowded := s.hangsOnAZone(func(v Voter, n *cluster.Node) bool { return !v.Newcomer(n) })
	movable := crowded && s.canSpreadVoters()
	if s.VotersBehind == 0 && movable {
		s.VotersBehind = 1
	}
	s.HangsOnAZone = s.LacksZones() || crowded && !movable && s.HasZones()
}

// hangsOnAZone reports whether some zone has so many voters that those of the others which count are no majority.
func (s *State) hangsOnAZone(counts func(Voter, *cluster.Node) bool) bool {
	return slices.ContainsFunc(s.Voters, func(lost Voter) bool {
		zone := s.Node(lost.Node).Zone
		return zone != "" && s.countVoters(func(v Voter, n *cluster.Node) bool { return n.Zone != zone && counts(v, n) }) <= len(s.Voters)/2
	})
}

// canSpreadVoters reports whether the nodes that are up could make a group that outlives any zone. A holder with no zone is a zone to itself.
func (s *State) canSpreadVoters() bool {
	places, perZone, taken := 0, s.VotersPerZone(), map[string]int{}
	fits := func(n cluster.Node) bool {
		return n.State == cluster.Up && (n.Zone == "" && n.Holds || n.Zone != "" && taken[n.Zone] < perZone)
	}
	for _, n := range s.Nodes {
		if n.Lasts() && fits(n) {
			places++
			taken[n.Zone]++
		}
	}
	if s.hasRoomForAGuest() && slices.ContainsFunc(s.Nodes, func(n cluster.Node) bool { return !n.Lasts() && fits(n) }) {
		places++
	}
	return places >= s.VotersWanted()
}
