package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"rove.example/rove/internal/causal"
	"rove.example/rove/internal/event"
	"rove.example/rove/internal/stream"
)

// JoinType is the type of the silent events that stand for a wide clock.
const JoinType = "rove.join"

// Receipt says what Emit made of an event.
type Receipt struct {
	ID
	// Dropped says that the event was dropped on the spot. It uses up its ID all the same.
	Dropped bool
}

var (
	errOverflow = fmt.Errorf("%w: the buffer is full", ErrDropped)
	errTooLarge = fmt.Errorf("%w: an event passes the limit of %d bytes", ErrDropped, event.MaxBytes)
	errTooWide  = fmt.Errorf("%w: one context holds %d keys; give each unit of work its own, with Fork", ErrForgotten, maxFlowKeys)
)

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
	receipt := c.emit(f.token.Clock(entity, key), eventType, attrs)
	if !f.advance(entity, key, receipt.ID, c.node.Load()) {
		c.mu.Lock()
		c.stats.Forgotten++
		c.mu.Unlock()
		c.intake.problem.Store(&errTooWide)
	}
	return ctx
}

// EmitAfter is Emit for code that keeps tokens rather than contexts. It copies
// the token's other keys, so a context is faster for work on many keys.
func (c *Client) EmitAfter(after Token, entity, key, eventType string, attrs ...Attr) (Token, Receipt) {
	if c == nil {
		return after, Receipt{}
	}
	receipt := c.emit(after.token.Clock(entity, key), eventType, attrs)
	return Token{after.token.With(entity, key, receipt.ID, c.node.Load())}, receipt
}

func (c *Client) emit(past causal.Clock, eventType string, attrs []Attr) Receipt {
	e, key := event.Event{Entity: past.Entity, Key: past.Key, Type: eventType}, hashKey(past.Entity, past.Key)
	c.keys.prefetch(key)
	it := c.arena.itemWith(attrs, c.headSize(&e, past.Latest))
	e.Attrs, it.key = it.data, key
	var room [4]ID
	e.After = c.stamp(&e, key, past, room[:0])
	return c.submit(&e, it)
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
func (c *Client) stamp(e *event.Event, key keyHash, past causal.Clock, after []ID) []ID {
	place := c.keys.next(key, past.Latest)
	if e.ID, e.Resumes = place.ID, place.resumes; e.Resumes && c.hasUnnamedDrop(e.Entity, e.Key) {
		past = past.Forget() // the monitor cannot know all of the earlier generations
	}
	for _, id := range past.Latest {
		if id.Source != e.Source {
			after = append(after, id)
		}
	}
	if e.Hint = past.Hint; place.stale {
		e.Hint = c.node.Load() // this client's own event is the latest
	}
	return after
}

// submit queues or drops a stamped event. It takes the client's lock only if there is no room for a notice either.
func (c *Client) submit(e *event.Event, it *item) Receipt {
	it.data = stream.AppendHead(it.data, e)
	it.order = c.intake.emitted.Add(1)
	receipt := Receipt{ID: e.ID, Dropped: true}
	switch {
	case c.intake.closed.Load():
		c.mu.Lock()
		c.finish(it)
		c.mu.Unlock()
		return receipt
	case len(it.data) > event.MaxBytes:
		c.intake.problem.Store(&errTooLarge)
		c.drop(it, e)
	case !c.intake.bytes.reserve(it, c.options.BufferBytes):
		c.intake.problem.Store(&errOverflow)
		c.drop(it, e)
	default:
		c.intake.push(it)
		receipt.Dropped = false
	}
	if !c.intake.armed.Load() && !c.intake.armed.Swap(true) {
		c.wake.Reset(c.linger())
	}
	return receipt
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
	it.recycle()
}

// Narrow returns a token with the same past, in which no key takes more than
// 128 bytes of text, given at most 40 for its entity and key. For each key that
// has grown too wide through joins, it emits a silent event to stand for the rest.
func (c *Client) Narrow(t Token) Token {
	if c == nil || !slices.ContainsFunc(t.token.Clocks, causal.Clock.Wide) {
		return t
	}
	narrow := t.token.Clone()
	for i, clock := range narrow.Clocks {
		if clock.Wide() {
			narrow.Clocks[i] = c.emitJoin(clock)
		}
	}
	return Token{narrow}
}

// emitJoin uses a source of its own, so that it adds no order to the client's other events.
func (c *Client) emitJoin(clock causal.Clock) causal.Clock {
	e := event.Event{Entity: clock.Entity, Key: clock.Key, Type: JoinType, After: clock.Latest, Hint: clock.Hint}
	e.ID = ID{Source: c.process + "+" + strconv.FormatUint(c.joins.Add(1), 36), Seq: 1}
	it := newItem(c.headSize(&e, e.After))
	c.mu.Lock()
	c.stats.Joins++
	c.mu.Unlock()
	clock.Latest, clock.Hint = []ID{c.submit(&e, it).ID}, c.node.Load()
	return clock
}
