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
	counts := func(n *cluster.Node) bool { return n.State == cluster.Up || n.State == cluster.Down && n.Voter }
	nodes := 0
	for i := 0; i < len(s.Nodes) && nodes < MaxVoters; i++ {
		if n := &s.Nodes[i]; counts(n) && n.Lasts() && !s.isUnplaced(n) {
			nodes++
		}
	}
	if nodes == MaxVoters-1 {
		room := s.roomForAGuest()
		for i := range s.Nodes {
			if n := &s.Nodes[i]; counts(n) && !n.Lasts() && room.fits(n) {
				return MaxVoters
			}
		}
	}
	return VotersFor(nodes)
}

// hasZones is HasZones, as far as that bears on the voters. It takes no time in a cluster that names no zone.
func (s *State) hasZones() bool {
	return slices.ContainsFunc(s.Voters, func(v Voter) bool { return s.Node(v.Node).Zone != "" }) && s.HasZones()
}

// isUnplaced reports whether a node may fail with any zone, since it has no shards and names none.
func (s *State) isUnplaced(n *cluster.Node) bool { return !n.Holds && n.Zone == "" && s.hasZones() }

// A guest is a node that may vanish at any time. One can be the fifth voter, since the other four can restart without it.
// Where there are zones, it must name one, and must not give that a majority.
type guestRoom struct {
	exists, zoned bool
	full          []string // zones
}

func (s *State) roomForAGuest() guestRoom {
	zones := make([]string, 0, MaxVoters)
	for i := 0; i < len(s.Nodes) && len(zones) < MaxVoters; i++ {
		if n := &s.Nodes[i]; n.State == cluster.Up && n.Lasts() && !s.isUnplaced(n) {
			zones = append(zones, n.Zone)
		}
	}
	room := guestRoom{exists: len(zones) >= MaxVoters-1}
	room.zoned = room.exists && s.hasZones()
	for i, zone := range zones {
		if len(zones) < MaxVoters && slices.Contains(zones[:i], zone) { // among more, a guest gets a vote only by its rank
			room.full = append(room.full, zone)
		}
	}
	return room
}

func (r guestRoom) fits(guest *cluster.Node) bool {
	return r.exists && (!r.zoned || guest.Zone != "" && !slices.Contains(r.full, guest.Zone))
}

// MayVote reports whether a node may have a vote. The vote of node `without` is not counted.
func (s *State) MayVote(n *cluster.Node, without cluster.NodeID) bool {
	if n.Lasts() {
		return !s.isUnplaced(n)
	}
	isOtherGuest := func(v Voter) bool { return v.Node != n.ID && v.Node != without && !s.Node(v.Node).Lasts() }
	return len(s.Voters) >= MinVoters && !slices.ContainsFunc(s.Voters, isOtherGuest) && s.roomForAGuest().fits(n)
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
		return zone != "" && s.countVoters(func(v Voter, n *cluster.Node) bool { return n.Zone != zone && !s.isUnplaced(n) && counts(v, n) }) <= len(s.Voters)/2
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
	if room := s.roomForAGuest(); slices.ContainsFunc(s.Nodes, func(n cluster.Node) bool { return !n.Lasts() && room.fits(&n) && fits(n) }) {
		places++
	}
	return places >= s.VotersWanted()
}
