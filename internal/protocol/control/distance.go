package control

import (
	"cmp"
	"slices"
	"time"
)

// Zones are far from this round trip on. Nearer, a commit's way is shorter than any that a host takes for a queue.
const farZones = 10 * time.Millisecond

// distances are round trips that the leader measures, and tells all nodes in its pings.
type distances struct {
	// Farthest is the longest to a working node, and Voters the one that reaches a majority of the voters.
	Farthest time.Duration `proto:"1"`
	Voters   time.Duration `proto:"2"`
	// ClockError is the most by which a working node's cluster time differs from the leader's.
	ClockError time.Duration `proto:"3"`
	// Zones is the usual one to the nearest other zone's holders, if they are far. A commit has to go so far, wherever the voters are.
	Zones time.Duration `proto:"4"`
}

// trips has the latest round trips to one node. The shortest is its distance, so that a hiccup does not count.
type trips [3]trip

// trip is how long a ping took, and how far the node's clock was ahead, if both ways took as long.
type trip struct{ took, ahead time.Duration }

func (t *trips) add(latest trip) { *t = trips{latest, t[0], t[1]} }

func (t *trips) shortest() trip {
	return slices.MinFunc(t[:], func(a, b trip) int { return cmp.Compare(a.took, b.took) })
}

func (l *leader) measureDistances() {
	var d distances
	var voters, abroad []time.Duration
	own := l.state.Node(l.self)
	for i := range l.state.Nodes {
		n := &l.state.Nodes[i]
		if !n.Working() {
			continue
		}
		trip := l.peer(n).trips.shortest()
		if d.Farthest, d.ClockError = max(d.Farthest, trip.took), max(d.ClockError, trip.ahead.Abs()); n.Voter {
			voters = append(voters, trip.took)
		}
		if own != nil && n.Zone != own.Zone && n.Stores() {
			abroad = append(abroad, trip.took)
		}
	}
	if slices.Sort(abroad); len(abroad) > 0 && abroad[len(abroad)/4] >= farZones {
		d.Zones = abroad[len(abroad)/4]
	}
	if slices.Sort(voters); len(voters) > 0 {
		d.Voters = voters[len(voters)/2]
	}
	if l.now-l.elected < mostPatience { // it may not have heard them yet
		d.Farthest, d.Voters = max(d.Farthest, l.distances.Farthest), max(d.Voters, l.distances.Voters)
		d.Zones = max(d.Zones, l.distances.Zones)
	}
	l.distances = d
}

// RoundTrip is the usual one between nodes, with no queue on the way.
func (c *Control) RoundTrip() time.Duration { return max(c.distances.Voters, c.distances.Zones) }

// ClockError is how well the nodes agree on cluster time.
func (c *Control) ClockError() time.Duration { return c.distances.ClockError }

// candidacyTime is how long a voter waits to hear that one ahead of it stands. That one may be gone too.
func (c *Control) candidacyTime() time.Duration { return 2 * c.electionTime() / 5 }

// electionTime is how long a voter should leave an election alone: its two round trips, and the winner's first word.
func (c *Control) electionTime() time.Duration { return min(5*c.distances.Voters/2, time.Second) }
