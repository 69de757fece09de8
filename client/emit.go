package client

import (
	"context"
	"slices"
	"strconv"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// JoinType is the type of the silent events that stand for a wide clock.
const JoinType = "rove.join"

// Receipt says what Emit made of an event.
type Receipt struct {
	ID
	// Dropped says that the event was dropped on the spot. It uses up its ID all the same.
	Dropped bool
}

// Emit records an event that follows the key's events in ctx, and this client's
// earlier ones. It copies the event into a buffer and returns: it never waits
// for a socket or a disk.
//
// It returns a context that holds the event. That is ctx itself if ctx
// already carries a flow, as it does after Emit, Fork, Import or Middleware.
func (c *Client) Emit(ctx context.Context, entity, key, eventType string, attrs ...Attr) context.Context {
	ctx, f := ensureFlow(ctx)
	if c == nil {
		return ctx
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	var room [1]ID
	receipt := c.emit(c.pastIn(f, entity, key, room[:0]), entity, key, eventType, attrs)
	for _, importer := range f.importers {
		importer.gatherClock(causal.Clock{Entity: entity, Key: key, Latest: []ID{receipt.ID}, Hint: c.node.Load()})
	}
	if !f.advance(entity, key, receipt.ID, c.node.Load()) {
		c.noteLoss(tooWide)
	}
	return ctx
}

// pastIn returns what a key's next event in a flow follows. It may append to room. The caller holds the flow's mu.
func (c *Client) pastIn(f *flow, entity, key string, room []ID) causal.Clock {
	past := c.strays.addToClock(f.clock(entity, key, room), entity, key, f.origin)
	if anyUnopened.Load() {
		return c.followUnopened(past, f.clock("", unopenedKey, nil))
	}
	return past
}

// EmitAfter is Emit for code that keeps tokens rather than contexts. It copies
// the token's other keys, so a context is faster for work on many keys.
func (c *Client) EmitAfter(after Token, entity, key, eventType string, attrs ...Attr) (Token, Receipt) {
	if c == nil {
		return after, Receipt{}
	}
	var room [1]ID
	past := after.clock(entity, key, room[:0])
	if after.has("", unopenedKey) {
		past = c.followUnopened(past, after.clock("", unopenedKey, nil))
	}
	receipt := c.emit(past, entity, key, eventType, attrs)
	return after.with(entity, key, receipt.ID, c.node.Load()), receipt
}

func (c *Client) emit(past causal.Clock, entity, name, eventType string, attrs []Attr) Receipt {
	e, key := event.Event{Entity: entity, Key: name, Type: eventType}, hashKey(entity, name)
	var room [4]ID
	it, why := c.intake.events.itemWith(attrs, c.headSize(&e, past.Latest))
	place := c.keys.next(entity, key, past.Latest, c.now())
	e.After = c.stamp(&e, place, past, room[:0])
	return Receipt{ID: place.ID, Dropped: c.submit(&e, place.state, it, why)}
}

// headSize is very likely room enough for e's head once it is stamped.
func (c *Client) headSize(e *event.Event, after []ID) int {
	return 24 + len(c.process) + len(e.Entity) + len(e.Key) + len(e.Type) + idsSize(after)
}

func idsSize(ids []ID) (size int) {
	for _, id := range ids {
		size += len(id.Source) + 4
	}
	return size
}

// stamp gives e its place in the key's order, and appends its After list to after.
func (c *Client) stamp(e *event.Event, place place, past causal.Clock, after []ID) []ID {
	e.ID, e.Resumes = place.ID, place.resumes
	if e.Resumes && c.hasUnnamedDrop(e.Entity, e.Key) {
		past = past.Forget() // the monitor cannot know all of the earlier generations
	}
	for _, id := range past.Latest {
		if id.Source != e.Source {
			after = append(after, id)
		}
	}
	e.Hint = past.Hint
	if place.stale {
		e.Hint = c.node.Load() // this client's own event is the latest
	}
	return after
}

// submit queues or drops a stamped event. The item holds its attributes, or is nil for the reason given.
func (c *Client) submit(e *event.Event, key *keyState, it *item, why problem) (dropped bool) {
	in := &c.intake
	decides := in.deciding.Load().Has(e.Type)
	if it != nil {
		e.Attrs, it.key, it.decides = it.data, key, decides
		it.data = clientproto.AppendHead(it.data, e)
		if len(it.data) > event.MaxBytes || in.closed.Load() {
			in.events.free(it)
			it, why = nil, tooLarge
		}
	}
	dropped = it == nil
	if dropped && in.closed.Load() { // Stats counts it as dropped
		in.unqueued.Add(1)
		c.keys.release(key)
		return true
	}
	if dropped {
		in.note(why)
		it = c.newNotice(e, key)
	}
	if it == nil {
		in.unqueued.Add(1)
		c.dropUnnamed(e)
		c.keys.release(key)
	} else {
		it.order = in.queued.Add(1)
		if dropped {
			in.dropped.Add(1)
		}
		in.push(it)
	}
	if !decides || !c.rush() {
		c.arm()
	}
	return dropped
}

// finish ends the client's duty for an event or a notice. The caller holds mu.
func (c *Client) finish(it *item) {
	c.keys.release(it.key)
	c.finished++
	for _, f := range c.flushes {
		if it.order <= f.upTo {
			f.open--
		}
	}
	c.intake.arenaOf(it).free(it)
}

// Narrow returns a token with the same past, in which no key takes more than
// 128 bytes of text, given at most 40 for its entity and key. For each key that
// has grown too wide through joins, it emits a silent event to stand for the rest.
func (c *Client) Narrow(t Token) Token {
	if c == nil {
		return t
	}
	wide := func(clock causal.Clock) bool { return clock.Key != unopenedKey && clock.Wide() }
	if t = c.open(t); t.many == nil || !slices.ContainsFunc(t.many.Clocks, wide) {
		return t
	}
	narrow := t.many.Clone()
	for i, clock := range narrow.Clocks {
		if wide(clock) {
			narrow.Clocks[i] = c.emitJoin(clock)
		}
	}
	return tokenOf(narrow)
}

// emitJoin uses a source of its own, so that it adds no order to the client's other events.
func (c *Client) emitJoin(clock causal.Clock) causal.Clock {
	e := event.Event{Entity: clock.Entity, Key: clock.Key, Type: JoinType, After: clock.Latest, Hint: clock.Hint}
	e.ID = ID{Source: c.process + "+" + strconv.FormatUint(c.intake.joins.Add(1), 36), Seq: 1}
	it, why := c.intake.events.itemWith(nil, c.headSize(&e, e.After))
	c.submit(&e, nil, it, why)
	clock.Latest, clock.Hint = []ID{e.ID}, c.node.Load()
	return clock
}
