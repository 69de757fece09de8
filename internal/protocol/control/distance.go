package control

import (
	"slices"
	"time"
)

// distances are round trips that the leader measures, and tells all nodes in its pings.
type distances struct {
	// Farthest is the longest to a working node, and Voters the one that reaches a majority of the voters.
	Farthest time.Duration `proto:"1"`
	Voters   time.Duration `proto:"2"`
}

// trips has the latest round trips to one node. The shortest is its distance, so that a hiccup does not count.
type trips [3]time.Duration

func (t *trips) add(trip time.Duration) { *t = trips{trip, t[0], t[1]} }

func (t *trips) distance() time.Duration { return slices.Min(t[:]) }

func (l *leader) measureDistances() {
	var d distances
	var voters []time.Duration
	for i := range l.state.Nodes {
		n := &l.state.Nodes[i]
		if !n.Working() {
			continue
		}
		trip := l.peer(n).trips.distance()
		if d.Farthest = max(d.Farthest, trip); n.Voter {
			voters = append(voters, trip)
		}
	}
	if slices.Sort(voters); len(voters) > 0 {
		d.Voters = voters[len(voters)/2]
	}
	if l.now-l.elected < mostPatience { // it may not have heard them yet
		d = distances{max(d.Farthest, l.distances.Farthest), max(d.Voters, l.distances.Voters)}
	}
	l.distances = d
}

// RoundTrip is the usual one between nodes, with no queue on the way.
func (c *Control) RoundTrip() time.Duration { return c.distances.Voters }

// candidacyTime is how long a voter waits to hear that one ahead of it stands. That one may be gone too.
func (c *Control) candidacyTime() time.Duration { return 2 * c.electionTime() / 5 }

// electionTime is how long a voter should leave an election alone: its two round trips, and the winner's first word.
func (c *Control) electionTime() time.Duration { return min(5*c.distances.Voters/2, time.Second) }
