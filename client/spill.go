package client

import (
	"context"
	"slices"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

const (
	// maxReferences is how many references a token has for all its keys.
	maxReferences = 8
	// fewKeys fit any header of the usual size.
	fewKeys = 16
	// noteKeys fit one note.
	noteKeys = 100
)

// spill is a token that has gone into a note, and the reference that stands for it.
type spill struct {
	token     Token
	reference ID
}

// spill returns a reference whose holders surely follow the token.
func (c *Client) spill(t Token) ID {
	k, mark := c.newCall(), event.Counted(0)
	c.notes.end(k.number, c.appendPart(nil, mark, t, clientproto.MaxNoteBytes))
	return c.reference(k.number, mark)
}

// Narrow returns a token with the same past, in which no key takes more than 128 bytes of text, given at most 40
// for its entity and key. The events of a key that has grown too wide through joins go into a note, to which the token refers.
func (c *Client) Narrow(t Token) Token {
	if t = c.withFewReferences(t); c == nil || t.many == nil {
		return t
	}
	var wide []causal.Clock
	var own []ID // a clock without the references that all keys have
	for _, clock := range t.many.Clocks {
		if len(clock.Latest) < 2 {
			continue
		}
		own = causal.AppendUncovered(own[:0], clock.Latest, t.many.Refs)
		if clock.Latest = own; clock.Wide() {
			wide, own = append(wide, clock), nil
		}
	}
	if wide == nil {
		return t
	}
	narrow := t.many.Clone()
	for some := range slices.Chunk(wide, noteKeys) {
		reference := c.spill(tokenOf(causal.Token{Clocks: some}))
		for _, clock := range some {
			shared := slices.DeleteFunc(slices.Clone(narrow.Clock(clock.Entity, clock.Key).Latest), func(id ID) bool { return event.Covers(clock.Latest, id) })
			clock.Latest = addIDs(shared, reference)
			narrow.Set(clock)
		}
	}
	return tokenOf(narrow)
}

// withFewReferences puts a token's references into a note once they are too many.
func (c *Client) withFewReferences(t Token) Token {
	if c == nil || len(t.references()) <= maxReferences {
		return t
	}
	return tokenOf(t.many.WithoutRefs()).Join(refer(c.spill(refer(t.many.Refs...))))
}

// thin is withFewReferences for a follower. It makes the note without that one's lock, which comes last.
func (c *Client) thin(follower *flow) {
	held := follower.update(unchanged)
	refs := held.references()
	if c == nil || len(refs) <= maxReferences {
		return
	}
	reference := refer(c.spill(refer(refs...)))
	follower.update(func(t Token) Token {
		if !slices.Equal(t.references(), refs) {
			return t
		}
		return tokenOf(t.many.WithoutRefs()).Join(reference)
	})
}

// withFewKeys puts a token of many keys into a chain of notes. Each reference that is joined to it would cost time for every key.
func (c *Client) withFewKeys(t Token) Token {
	if t.keys() <= noteKeys {
		return t
	}
	rest := *c.Narrow(t).many
	for some := range slices.Chunk(rest.Clocks, noteKeys) {
		rest.Clocks = some
		if _, omitted := rest.Fit(clientproto.MaxNoteBytes); omitted > 0 {
			return t
		}
		rest = causal.Refer(c.spill(tokenOf(rest)))
	}
	return tokenOf(rest)
}

// ShortPast is Past for a request's header. If the flow has outgrown that, a note takes
// the keys that it has so far, and later calls give only a reference and what is new.
func (c *Client) ShortPast(ctx context.Context) Token {
	f, past := flowOf(ctx), c.Past(ctx)
	fits := func(t Token) bool {
		if t.keys() <= fewKeys {
			return true
		}
		_, omitted := t.expand().Fit(c.headerBytes(requestHeaderBytes))
		return omitted == 0
	}
	if c == nil || fits(past) {
		return past
	}
	if f == nil {
		f = &c.strays.work
	}
	short := past
	if last := f.spilled.Load(); last != nil {
		if short = past.Since(last.token).Join(refer(last.reference)); fits(short) {
			return short
		}
	}
	next := &spill{past, c.spill(short)}
	f.spilled.Store(next)
	return refer(next.reference)
}
