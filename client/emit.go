package client

import (
	"context"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// JoinType is the type of the silent events with which earlier releases stood for a wide clock.
const JoinType = event.JoinType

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
	var room [usualIDs]ID
	after, hint := f.addPast(room[:0], entity, key)
	after = c.strays.addPast(after, entity, key, f.origin)
	latest := [...]ID{c.emit(after, hint, entity, key, eventType, attrs).ID}
	if hint = c.node.Load(); !f.record(entity, key, latest[:], hint) {
		c.noteLoss(tooWide)
	}
	for follower := range f.eachFollower {
		follower.gain(entity, key, latest[:], hint, after)
	}
	return ctx
}

// EmitAfter is Emit for code that keeps tokens rather than contexts. It copies
// the token's other keys, so a context is faster for work on many keys.
func (c *Client) EmitAfter(after Token, entity, key, eventType string, attrs ...Attr) (Token, Receipt) {
	if c == nil {
		return after, Receipt{}
	}
	var room [usualIDs]ID
	past, hint := after.addPast(room[:0], entity, key)
	receipt := c.emit(past, hint, entity, key, eventType, attrs)
	return after.with(entity, key, receipt.ID, c.node.Load()), receipt
}

func (c *Client) emit(past []ID, hint uint32, entity, name, eventType string, attrs []Attr) Receipt {
	e, key := event.Event{Entity: entity, Key: name, Type: eventType, Hint: hint}, hashKey(entity, name)
	var room [usualIDs]ID
	it, why := c.intake.events.itemWith(attrs, c.headSize(&e, past))
	place := c.keys.next(entity, key, past, c.now())
	e.After = c.stamp(&e, place, past, room[:0])
	return Receipt{ID: place.ID, Dropped: c.submit(&e, place.state, it, why)}
}

// headSize is very likely room enough for e's head once it is stamped.
func (c *Client) headSize(e *event.Event, after []ID) int {
	size := 24 + len(c.process) + len(e.Entity) + len(e.Key) + len(e.Type)
	for _, id := range after {
		size += len(id.Source) + 4
	}
	return size
}

// stamp gives e its place in the key's order, and appends its After list to after.
func (c *Client) stamp(e *event.Event, place place, past, after []ID) []ID {
	e.ID, e.Resumes = place.ID, place.resumes
	for _, id := range past {
		if id.Source != e.Source {
			after = append(after, id)
		}
	}
	if e.Resumes && c.hasUnnamedDrop(e.Entity, e.Key) {
		after = addIDs(after, causal.Lost) // the monitor cannot know all of the earlier generations
	}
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
		in.dropped.Add(1)
		c.filter(e)
		c.keys.release(key)
	} else {
		it.order = in.queued.Add(1)
		if dropped {
			in.dropped.Add(1)
		}
		in.push(it)
	}
	c.alert(decides)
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
