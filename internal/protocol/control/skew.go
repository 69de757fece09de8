package control

import (
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// A node takes its time from messages, so it is behind by their delay, and it can be ahead after a leap. A message can't
// arrive before it was sent. So the leader's pings show the most that a node is ahead, and its answers the most that it is behind.
// Stamps allow for both. See journal/ages.md.

// skewSpan is for how long at least the quickest message is remembered. One that has lain in a paused process shows nothing.
const skewSpan = 400 * ms

// Each ping moves the guess at the clock's lead by this fraction of the way.
const guessSteps = 4

// mostAhead keeps pings that are held up for long from making timely answers late. A greater lead shows in a round trip: see onClock.
const mostAhead = 250 * ms

// skew is the least by which a sender's latest messages have seemed to be late.
type skew struct {
	since         time.Duration
	least, before time.Duration // of the span that began then, and the one before
}

func (s *skew) note(late, now time.Duration) {
	switch {
	case s.since == 0:
		*s = skew{now, late, late}
	case now-s.since > skewSpan:
		*s = skew{now, late, s.least}
	default:
		s.least = min(s.least, late)
	}
}

func (s *skew) over(allowed time.Duration) time.Duration {
	return max(min(s.least, s.before)-allowed, 0)
}

// behindOf is by how much more than limits.StampCredit a node may be behind.
func (l *leader) behindOf(id cluster.NodeID) time.Duration {
	if p := l.peers[id]; p != nil {
		return p.gauge.skew.over(limits.StampCredit)
	}
	return 0
}

func (l *leader) aheadOf(id cluster.NodeID) time.Duration {
	if p := l.peers[id]; p != nil {
		return p.trips.shortest().ahead
	}
	return 0
}

// Ahead is how far cluster time here is probably ahead of the leader's. It is no bound, and only the beat goes by it.
func (c *Control) Ahead() time.Duration { return c.clock.guess }

// narrowSkew has a leader keep the bounds that it had as a follower, as far as its round trips can hide a difference.
func (l *leader) narrowSkew() {
	l.clock.guess = 0
	l.clock.ahead, l.clock.behind = min(l.clock.ahead, l.distances.Voters), min(l.clock.behind, l.distances.Voters)
}

func (c *Control) heedSkew(m *message, p *ping) {
	c.clock.skew.note(c.agreedTime(c.now)-m.Time, c.now)
	c.clock.ahead, c.clock.behind = min(c.clock.skew.over(maxDrift), mostAhead), p.Behind
	far := c.distances.Farthest // a trip that lay in a queue on one way says little
	c.clock.guess += (min(max(p.Ahead, -far), far) - c.clock.guess) / guessSteps
}
