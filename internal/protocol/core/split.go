package core

import (
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/host"
)

// pooledEvents is the largest split that is used again.
const pooledEvents = 2048

// split is a batch that was dealt to the lanes. Its sink is called by the loop alone, but for Deferrable.
type split struct {
	core       *Core
	whole      request.Batch
	sender     request.Sender
	backlogged bool

	events  []event.Event // copies, in order of their lanes, unless all have the same
	indexes []int32       // of each in whole
	parts   []part        // by lane
	since   time.Duration
	take    func(*host.Host, request.Batch)

	queued     int // parts
	quota      request.Quota
	backedUp   bool
	unanswered int
	answered   bool // since the last Flush
}

// part is the sink of one lane's events.
type part struct {
	*split
	lane       *lane
	first, end int32         // in indexes
	own        request.Quota // from its Dequeued on

	// These are its methods, bound once. A small batch has a part for almost every event.
	submit, countQuota func()
}

// splitting is the part of a Core that deals batches to its lanes.
type splitting struct {
	spare       sync.Pool
	laneOfEvent []uint8
	answered    []*split
	flushes     []request.Sink // of detached events
}

// deal gives each lane its events of a batch.
func (c *Core) deal(b request.Batch, take func(*host.Host, request.Batch)) {
	if c.all == 1 || c.env.View == nil {
		take(c.lanes[0].enter().host, b)
		return
	}
	s := c.split(b)
	s.since, s.take = c.env.Now, take
	for i := range slices.Backward(s.parts) {
		if p := &s.parts[i]; p.first < p.end {
			p.lane.give(p.submit)
		}
	}
}

func (p *part) submitEvents() {
	events := p.events
	if len(events) == 0 {
		events = p.whole.Events
	}
	age := p.whole.Age + p.lane.env.Now - p.since
	p.take(p.lane.host, request.Batch{Events: events[p.first:p.end:p.end], Sink: p, Age: age, PartOf: len(events)})
}

func (c *Core) newSplit() *split {
	s := &split{parts: make([]part, len(c.lanes))}
	for i := range s.parts {
		p := &s.parts[i]
		p.split, p.lane, p.submit, p.countQuota = s, c.lanes[i], p.submitEvents, func() { s.dequeued(p.own) }
	}
	return s
}

func (c *Core) split(b request.Batch) *split {
	s, _ := c.spare.Get().(*split)
	if s == nil {
		s = c.newSplit()
	}
	n := len(b.Events)
	*s = split{core: c, whole: b, events: s.events[:0], indexes: slices.Grow(s.indexes[:0], n)[:n], parts: s.parts, unanswered: n}
	s.sender, s.backlogged = b.Sink.Sender()

	var next [env.MaxLanes]int32
	c.laneOfEvent = c.laneOfEvent[:0]
	for i := range b.Events {
		number := c.laneOfKey(b.Events[i].Entity, b.Events[i].Key).number
		c.laneOfEvent = append(c.laneOfEvent, uint8(number))
		next[number]++
	}
	var first int32
	for number := range s.parts {
		p := &s.parts[number]
		p.first, p.end = first, first+next[number]
		if next[number], first = first, p.end; p.first < p.end {
			s.queued++
		}
	}
	if s.queued > 1 {
		s.events = slices.Grow(s.events, n)[:n]
	}
	for i, number := range c.laneOfEvent {
		if s.indexes[next[number]] = int32(i); s.queued > 1 {
			s.events[next[number]] = b.Events[i]
		}
		next[number]++
	}
	return s
}

func (s *split) done(index int, result request.Result) {
	s.whole.Sink.Done(index, result)
	s.release()
}

// release notes that one more event is no longer in use.
func (s *split) release() {
	if s.unanswered--; !s.answered {
		s.answered, s.core.answered = true, append(s.core.answered, s)
	}
}

// dequeued adds up the lanes' quotas. None is shared while any lane is backed up.
func (s *split) dequeued(q request.Quota) {
	s.quota = request.Quota{Own: s.quota.Own + q.Own, Fresh: max(s.quota.Fresh, q.Fresh), Shared: max(s.quota.Shared, q.Shared), Pace: q.Pace}
	if s.backedUp = s.backedUp || q.Shared == 0; s.backedUp {
		s.quota.Shared = 0
	}
	if s.queued--; s.queued == 0 {
		s.whole.Sink.Dequeued(s.quota)
	}
}

// flushSinks wakes the senders that were answered.
func (c *Core) flushSinks() {
	for _, s := range c.answered {
		s.whole.Sink.Flush()
		if s.answered = false; s.unanswered+s.queued == 0 && cap(s.events) <= pooledEvents {
			s.whole = request.Batch{}
			c.spare.Put(s)
		}
	}
	for _, sink := range c.flushes {
		sink.Flush()
	}
	clear(c.answered)
	clear(c.flushes)
	c.answered, c.flushes = c.answered[:0], c.flushes[:0]
}

// Sender implements request.Sink.
func (p *part) Sender() (request.Sender, bool) { return p.sender, p.backlogged }

// Dequeued implements request.Sink.
func (p *part) Dequeued(q request.Quota) {
	if p.own = q; p.lane.env.Away {
		p.lane.tell(p.countQuota)
	} else { // it may pass results
		p.countQuota()
	}
}

// Deferrable implements request.Sink.
func (p *part) Deferrable() bool { return p.whole.Sink.Deferrable() }

// Done implements request.Sink.
func (p *part) Done(index int, result request.Result) {
	p.lane.notify(notice{split: p.split, index: p.indexes[int(p.first)+index], result: result})
}

// Flush implements request.Sink. The loop flushes the whole batch's sink, once for all lanes.
func (*part) Flush() {}

// Reassure implements request.Reassurer.
func (p *part) Reassure() { p.lane.tell(func() { reassure(p.whole.Sink) }) }

func reassure(sink request.Sink) {
	if r, ok := sink.(request.Reassurer); ok {
		r.Reassure()
	}
}

// Detach implements request.Detacher.
func (p *part) Detach(b request.Batch, index int) request.Batch {
	d := &detached{lane: p.lane, sink: p.whole.Sink, index: int(p.indexes[int(p.first)+index])}
	alone := request.Batch{Events: []event.Event{b.Events[index].Clone()}, Sink: d}
	p.lane.tell(func() {
		if sink, ok := d.sink.(request.Detacher); ok {
			d.sink, d.index = sink.Detach(p.whole, d.index).Sink, 0
		}
		p.release()
	})
	return alone
}

// detached is the sink of an event that has left its part.
type detached struct {
	request.Unpaced
	lane *lane

	// These belong to the loop.
	sink  request.Sink
	index int
}

// Done implements request.Sink.
func (d *detached) Done(_ int, result request.Result) {
	d.lane.tell(func() {
		d.sink.Done(d.index, result)
		d.lane.core.flushes = append(d.lane.core.flushes, d.sink)
	})
}

// Reassure implements request.Reassurer.
func (d *detached) Reassure() { d.lane.tell(func() { reassure(d.sink) }) }
