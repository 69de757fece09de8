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
		c.problem = errTooWide
		c.mu.Unlock()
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
	e := event.Event{Entity: past.Entity, Key: past.Key, Type: eventType}
	it := c.arena.itemWith(attrs, c.headSize(&e, past.Latest))
	e.Attrs, it.key = it.data, hashKey(e.Entity, e.Key)

	c.mu.Lock()
	var room [4]ID
	e.After = c.stamp(&e, it.key, past, room[:0])
	return c.submit(&e, it)
}

// headSize is very likely room enough for e's head once it is stamped, so
// that nothing is allocated under the lock.
func (c *Client) headSize(e *event.Event, after []ID) int {
	size := 24 + len(c.process) + len(e.Entity) + len(e.Key) + len(e.Type)
	for _, id := range after {
		size += len(id.Source) + 4
	}
	return size
}

// stamp gives e its place in the key's order, and appends its After list to after. The caller holds mu.
func (c *Client) stamp(e *event.Event, key keyHash, past causal.Clock, after []ID) []ID {
	var stale bool
	e.ID, stale = c.keys.next(key, past.Latest)
	e.Resumes = e.Seq == 1 && c.keys.generation > 0
	if e.Resumes && c.drops.unnamed(e.Entity, e.Key, c.now) {
		past = past.Forget() // the monitor cannot know all of the earlier generations
	}
	for _, id := range past.Latest {
		if id.Source != e.Source {
			after = append(after, id)
		}
	}
	if e.Hint = past.Hint; stale {
		e.Hint = c.node.Load() // this client's own event is the latest
	}
	return after
}

// submit queues or drops a stamped event. The caller holds mu, which submit releases.
func (c *Client) submit(e *event.Event, it *item) Receipt {
	c.stats.Emitted++
	c.open++
	it.order, it.data = c.stats.Emitted, stream.AppendHead(it.data, e)
	receipt := Receipt{ID: e.ID, Dropped: true}
	switch {
	case c.closed:
		c.stats.Dropped++
		c.finish(it)
	case len(it.data) > event.MaxBytes:
		c.problem = errTooLarge
		c.drop(it, e)
	case int(c.stats.BufferedBytes)+it.cost() > c.options.BufferBytes:
		c.problem = errOverflow
		c.drop(it, e)
	default:
		c.stats.BufferedBytes += uint64(it.cost())
		c.queue.push(it)
		receipt.Dropped = false
	}
	if c.armed {
		c.mu.Unlock()
		return receipt
	}
	linger := c.linger()
	c.armed = true
	c.mu.Unlock()
	c.wake.Reset(linger)
	return receipt
}

// finish ends the client's duty for an event or a notice. The caller holds mu.
func (c *Client) finish(it *item) {
	c.keys.release(it.key)
	c.open--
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
	clock.Latest, clock.Hint = []ID{c.submit(&e, it).ID}, c.node.Load()
	return clock
}
