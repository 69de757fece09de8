// Package query asks the shards' homes on behalf of readers: about one monitor,
// for proof that they are current, and for the stream of verdicts.
//
// A restore looks like a power cut, and uses log indexes again. So whenever shards go on from their disks, the control group
// begins a history with a random id. A cursor that has read beyond the last decided verdict with which a shard left its history
// gets 410, and goes back to that verdict. One from a history that the leader does not know gets 410, and starts over.
// So a cursor never skips a verdict, and repeats one only after a 410. See journal/a-cursor-is-exact-or-gone.md.
package query

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	resendAfter = 300 * time.Millisecond
	giveUpAfter = limits.QueryGiveUp
)

// Calls is the questions that a node has open. It is a state machine without I/O.
type Calls struct {
	// Confirm calls done once the view has all that was committed before.
	Confirm func(done func(error))
	// ClusterKeys, if set, returns the node's.
	ClusterKeys func() []string
	// WentBack is told that shards have left the history with this number from disks that were put back, which nobody has declared.
	WentBack func(history uint64)

	env       *env.Env
	lookups   []*lookup
	barriers  []*barrier
	surveys   []*survey
	feeds     []*Feed
	flow      flow
	lastFeed  int // that got some of the flow
	errands   errands
	frontiers []*frontier
	drops     drops
	traffic   uint64 // the node's count of events and commits, at the last tick
}

// New returns a node's calls. No call may begin before the node has a view.
func New(env *env.Env) *Calls { return &Calls{env: env} }

// call is what every open question has.
type call struct {
	id             uint64
	sendAt, giveUp time.Duration
}

func (c *Calls) newCall(timeout time.Duration) call {
	return call{id: c.env.NewVersion(), giveUp: c.env.Now + timeout}
}

// knows reports whether this node's view has a history. If not, an answer from it waits to be asked for again.
func (c *Calls) knows(history uint64) bool { return history <= uint64(len(c.env.View.Histories)) }

// Receive handles a home's answer.
func (c *Calls) Receive(message []byte) error {
	if message[0] == peerproto.KindPage {
		return c.receivePage(message[1:])
	}
	r := codec.NewReader(message)
	switch r.Byte() {
	case peerproto.KindErrandDone:
		c.errandDone(&r)
	case peerproto.KindFound:
		var m peerproto.Found
		m.Read(&r)
		if r.Err() == nil {
			c.found(&m)
		}
	case peerproto.KindBarrierReply:
		var m peerproto.BarrierReply
		m.Read(&r)
		if r.Err() == nil {
			c.barrierAnswered(&m)
		}
	case peerproto.KindSurveyed:
		var m peerproto.Surveyed
		m.Read(&r)
		if r.Err() == nil {
			c.surveyed(&m)
		}
	}
	return r.Err()
}

// receivePage has a reader of its own, since the other kinds move theirs to the heap.
func (c *Calls) receivePage(fields []byte) error {
	var m peerproto.Page
	r := codec.NewReader(fields)
	m.Read(&r)
	for _, f := range c.feeds {
		if f.id == m.ID && r.Err() == nil && m.Shard < len(f.shards) && c.knows(m.History) {
			f.page(&m)
		}
	}
	return r.Err()
}

// LeadersChanged repeats the questions whose leader may have, by the next tick.
func (c *Calls) LeadersChanged() {
	for _, f := range c.barriers {
		f.sendAt = min(f.sendAt, c.env.Now+resendAfter/8)
	}
	for _, l := range c.lookups {
		l.sendAt = 0
	}
	for _, e := range c.errands.list {
		e.sendAt = min(e.sendAt, c.env.Now+resendAfter)
	}
	for _, f := range c.feeds {
		f.leadersChanged()
	}
}

// Rests reports whether no caller waits, but for new verdicts.
func (c *Calls) Rests() bool {
	return len(c.lookups)+len(c.barriers)+len(c.surveys)+len(c.frontiers)+len(c.errands.list)+len(c.drops.reports) == 0 &&
		!slices.ContainsFunc(c.feeds, func(f *Feed) bool { return !f.Follow })
}

// Tick repeats questions, and gives up on old ones.
func (c *Calls) Tick() {
	now := c.env.Now
	c.lookups = slices.DeleteFunc(c.lookups, func(l *lookup) bool {
		if now >= l.giveUp {
			l.done(Gathered{}, request.ErrUnavailable)
		} else if now >= l.sendAt {
			c.sendLookup(l)
		}
		return now >= l.giveUp
	})
	for _, f := range slices.Clone(c.barriers) { // one that ends may begin another
		if now >= f.giveUp {
			c.endBarrier(f)
		} else if now >= f.sendAt {
			c.sendBarrier(f)
		}
	}
	c.surveys = slices.DeleteFunc(c.surveys, c.tickSurvey)
	c.tickFrontiers()
	c.tickErrands()
	c.tickDrops()
	c.feeds = slices.DeleteFunc(c.feeds, func(f *Feed) bool { return f.closed })
	traffic := c.env.Stats.EventsAcked + c.env.Stats.Commits
	busy := traffic != c.traffic
	c.traffic = traffic
	if len(c.feeds) > 0 {
		c.flow.yield(busy, len(c.env.View.Nodes))
	}
	for _, f := range c.feeds {
		f.tick()
	}
	c.env.Stats.Subscribers = uint64(len(c.feeds))
}

// Start asks for more history. It is due once in each iteration,
// which bounds how long reading this node's own shards can hold it up.
func (c *Calls) Start() {
	c.sendDrops()
	c.beginFeeds()
	first := c.lastFeed + 1
	for i := range c.feeds {
		at := (first + i) % len(c.feeds)
		before := c.feeds[at].behind
		if c.feeds[at].askForMore(); c.feeds[at].behind < before {
			c.lastFeed = at
		}
	}
}

// Flush wakes the readers that have been given something.
func (c *Calls) Flush() {
	for _, f := range c.feeds {
		if f.offered {
			f.offered = false
			f.reader.Flush()
		}
	}
}
