package client

import (
	"context"
	"sync"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// An event whose head and attributes fit these is put together on the stack.
const usualHeadBytes, usualAttrsBytes = 512, 768

// maxHeld is how many keys may wait for their release.
const maxHeld = 1024

var largeAttrs = sync.Pool{New: func() any { return new([]byte) }}

// Receipt says what Emit made of an event.
type Receipt struct {
	ID
	// Dropped says that the event was dropped on the spot. It uses up its ID all the same.
	Dropped bool
}

// Emit records an event that follows the key's events in ctx, and this client's
// earlier ones. It copies the event into a ring, which outlives the process,
// and never waits for a socket or a disk.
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
	var head [usualHeadBytes]byte
	var usual [usualAttrsBytes]byte
	if attrsSize(attrs) <= len(usual) {
		e.Attrs = appendAttrs(usual[:0], attrs)
	} else {
		large := largeAttrs.Get().(*[]byte)
		*large = appendAttrs((*large)[:0], attrs)
		if e.Attrs = *large; cap(*large) <= 2*event.MaxBytes {
			defer largeAttrs.Put(large)
		}
	}
	place := c.keys.next(entity, key, past, c.now())
	e.After = c.stamp(&e, place, past, room[:0])
	emitted := c.emitted.Add(1)
	encoded, kept := clientproto.AppendHead(head[:0], &e), false
	if len(encoded)+len(e.Attrs) > event.MaxBytes {
		c.drop(&e, tooLarge)
	} else if kept = !c.closed.Load() && c.ring.Append(uint64(c.options.BufferBytes), clientproto.Events, encoded, e.Attrs); !kept {
		c.drop(&e, overflow)
	}
	c.releaseLater(place.state)
	c.drainer.Alert(eventType, emitted-min(emitted, c.drops.count.Load()), c.ring.Used())
	return Receipt{ID: place.ID, Dropped: !kept}
}

// releaseLater leaves the end of a hold to the drainer, since it may evict a key, which takes a lock and memory.
func (c *Client) releaseLater(k *keyState) {
	select {
	case c.held <- k:
	default:
		c.keys.release(k)
	}
}

func (c *Client) releaseHeld() {
	for range len(c.held) {
		c.keys.release(<-c.held)
	}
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
