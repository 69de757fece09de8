package control

import (
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Nodes follow the fastest clock in small steps, and the leader's in any. So the leader holds all clocks, and its own, against those of most voters.
// It has one that runs fast slowed to their pace, and steps forward if its own has stood still. See journal/bugs/one-fast-clock.md.

const (
	// A pace is measured over leastSpan, or spanTrips round trips if that is longer.
	leastSpan, spanTrips = 2 * time.Second, 500
	// A drag is the part of its time that a clock gives up, in millionths. Sound clocks differ by less than leastDrag.
	wholeDrag, leastDrag = 1_000_000, 500
)

// dragOrder tells a node its new drag.
type dragOrder struct {
	Incarnation uint64 `proto:"1"`
	Drag        uint64 `proto:"2"`
}

// reading is a node's process time, at some moment between two of the leader's.
type reading struct{ shown, sent, back time.Duration }

func (r reading) trip() time.Duration { return r.back - r.sent }

// pace bounds how fast a clock runs, where the leader's has 1.
type pace struct{ least, most float64 }

var unknownPace = pace{0, math.Inf(1)}

// gauge is what the leader knows of one process's clock.
type gauge struct {
	first, last reading // of the present span
	spans       []pace  // the last two
	drag        uint64
	skew        skew
	offset      time.Duration // from the leader's process time to its cluster time, at least
}

func (g *gauge) take(r reading) {
	switch g.last = r; {
	case g.first.shown == 0, r.trip() < g.first.trip()/2 && spanTrips*g.first.trip() > leastSpan:
		g.first = r
	case r.sent-g.first.back >= max(leastSpan, spanTrips*max(r.trip(), g.first.trip())):
		shown := float64(r.shown - g.first.shown)
		g.spans = append(g.spans[max(0, len(g.spans)-1):], pace{shown / float64(r.back-g.first.sent), shown / float64(r.sent-g.first.back)})
		g.first = r
	}
}

// pace allows for both spans, since one may have had a leap or a standstill.
func (g *gauge) pace() pace {
	if len(g.spans) < 2 {
		return unknownPace
	}
	return pace{min(g.spans[0].least, g.spans[1].least), max(g.spans[0].most, g.spans[1].most)}
}

// gaugeClock is due for each answer to a ping. An earlier release does not show its process time.
func (l *leader) gaugeClock(m *message, s status) {
	n := l.state.Node(s.Node.ID)
	if n == nil || n.Incarnation != s.Node.Incarnation || s.Term != l.term || s.Clock.Shown == 0 || m.Standing != working || m.Term < l.clock.term {
		return
	}
	g := &l.peer(n).gauge
	g.take(reading{s.Clock.Shown, l.elected + s.Stamp - 1, l.now})
	g.skew.note(l.agreedTime(l.now)-m.Time, l.now)
	g.drag, g.offset = s.Clock.Drag, m.Time-l.now
	if n.Voter && g.offset > l.offset+maxDrift {
		l.catchUp()
	}
}

// catchUp steps forward to a time that most voters have just shown.
func (l *leader) catchUp() {
	var offsets []time.Duration
	voters := 0
	for i := range l.state.Nodes {
		if n := &l.state.Nodes[i]; n.Voter {
			if voters++; l.now-l.peer(n).gauge.last.back < beat {
				offsets = append(offsets, l.peer(n).gauge.offset)
			}
		}
	}
	if slices.Sort(offsets); len(offsets) > voters/2 {
		l.offset = max(l.offset, offsets[len(offsets)-1-voters/2])
	}
}

// reviewPaces works out the drags that the next pings order.
func (l *leader) reviewPaces() {
	if !l.clock.paceTimer.due(l.now, leastSpan/4) {
		return
	}
	paceOf := func(n *cluster.Node) pace {
		if n.Incarnation == l.incarnation {
			return pace{1, 1}
		}
		return l.peer(n).gauge.pace()
	}
	var bounds []float64
	for i := range l.state.Nodes {
		if n := &l.state.Nodes[i]; n.Voter {
			bounds = append(bounds, paceOf(n).most)
		}
	}
	slices.Sort(bounds)
	l.clock.orders = nil
	for i := range l.state.Nodes {
		n := &l.state.Nodes[i]
		if len(bounds) == 0 || bounds[len(bounds)/2] == unknownPace.most || paceOf(n).least <= 0 {
			continue
		}
		drag, present := uint64(wholeDrag*max(0, 1-bounds[len(bounds)/2]/paceOf(n).least)), l.peer(n).gauge.drag
		if n.Incarnation == l.incarnation {
			present = l.clock.drag
		}
		if max(drag, present)-min(drag, present) > leastDrag {
			l.clock.orders = append(l.clock.orders, dragOrder{n.Incarnation, drag})
		}
	}
	l.heedDrags(l.clock.orders)
}

func (c *Control) heedDrags(orders []dragOrder) {
	for _, o := range orders {
		if o.Incarnation != c.incarnation || o.Drag >= wholeDrag {
			continue
		}
		if c.clock.drag == 0 && o.Drag > 0 {
			c.log.Warn("this machine's clock runs faster than those of most voters, so cluster time counts less of it", "percent", float64(o.Drag)*100/wholeDrag)
		}
		c.clock.drag = o.Drag
	}
}
