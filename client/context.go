package client

import (
	"cmp"
	"context"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
)

// TokenOf returns the causal past that ctx holds now.
func TokenOf(ctx context.Context) Token { return flowOf(ctx).past(unchanged) }

// WithToken returns a context with a new flow, which follows both ctx and the token.
func WithToken(ctx context.Context, t Token) context.Context {
	outer := flowOf(ctx)
	if outer == nil {
		return &flow{Context: orBackground(ctx), base: t, origin: origin{started: true}}
	}
	shared := shareStreams(outer.openStreams()) // first, so that no message falls between these and the past
	past, readings := outer.known(unchanged)
	f := outer.branch(ctx, past.Join(t), withReadings(readings, shared))
	f.gathers = outer.gathers
	return f
}

// branch returns a new flow, which may be the one that reads what f can.
func (f *flow) branch(ctx context.Context, past Token, readings []heldReading) *flow {
	b := &flow{Context: ctx, base: past, origin: f.origin}
	for _, h := range readings {
		b.readings = append(b.readings, heldReading{reading: h.reading})
		if h.stream != nil {
			b.setFollower(&h.stream.branches, true)
		}
	}
	return b
}

// Fork returns a context with a new flow, which starts from ctx's past and then
// goes its own way. Use it to begin a unit of work, and for each concurrent branch of one.
func Fork(ctx context.Context) context.Context { return WithToken(ctx, Token{}) }

// Join adds the past of finished branches to ctx's flow. Like Emit, it returns ctx itself if ctx has a flow.
func Join(ctx context.Context, branches ...context.Context) context.Context {
	ctx, f := ensureFlow(ctx)
	tokens := make([]Token, len(branches))
	for i, branch := range branches {
		for _, s := range flowOf(branch).openStreams() {
			s.passTo(f)
		}
		var readings []heldReading
		tokens[i], readings = flowOf(branch).known(unchanged)
		for _, h := range readings {
			if h.stream == nil || !h.stream.reaches(f) {
				f.hold(h)
			}
		}
	}
	for _, s := range f.openStreams() {
		s.senders.noteJoin()
	}
	f.join(Token{}.Join(tokens...))
	return ctx
}

// Past is the token that Export writes: TokenOf, narrowed, and with any replies that came back to no flow.
func (c *Client) Past(ctx context.Context) Token {
	f := flowOf(ctx)
	return c.narrowWithStrays(f.past(c.Narrow), originOf(f))
}

func (c *Client) narrowWithStrays(t Token, from origin) Token {
	if c == nil {
		return t
	}
	return c.Narrow(c.strays.addToToken(t, from))
}

// Export returns ctx's past as text, for a message's body or a database row. It leaves nothing out.
func (c *Client) Export(ctx context.Context) string { return c.Past(ctx).String() }

// Import returns a context for handling a message: a new flow, which follows ctx
// and the tokens' texts. Damaged text is reported, and makes what follows unsure.
//
// If ctx was itself imported, as a handler's is, or is a branch of such a flow, it goes on to follow all that the new flow
// does, so that the handler's response has those events. The flows of two messages stay concurrent.
func (c *Client) Import(ctx context.Context, texts ...string) context.Context {
	return importToken(ctx, c.receiveAlone(texts...))
}

func importToken(ctx context.Context, message Token) *flow {
	outer := flowOf(ctx)
	if outer == nil {
		return &flow{Context: orBackground(ctx), base: message, gathers: true, origin: origin{started: true, since: strayCount.Load()}}
	}
	readings, unopened := outer.settle(), shareStreams(outer.silentStreams())
	f := outer.branch(ctx, outer.update(unchanged), readings)
	if f.gathers = true; outer.gathers {
		f.readings = withReadings(f.readings, unopened) // it is no message's worker, so it may be their reader
		f.importUnder(outer)
	} else {
		for _, s := range outer.openStreams() {
			f.setFollower(&s.branches, true)
		}
	}
	f.join(message)
	return f
}

// Absorb adds the tokens of a reply, or of a row that was read, to the flow in ctx, so that its next events follow them.
// If ctx has no flow, that is reported. They are then followed by all work that has no flow, and make
// any flow that may have made the call unsure for their keys.
func (c *Client) Absorb(ctx context.Context, texts ...string) {
	c.absorb(flowOf(ctx), c.receive(texts...), nil)
}

// Lose records that ctx's work has heard from another process, but did not get its token.
// The flow's later events are unsure. It is for adapters to other transports.
func (c *Client) Lose(ctx context.Context, cause error) {
	c.forgot(cause)
	c.absorb(flowOf(ctx), lostToken, nil)
}

// LoseAt is Lose for an answer from a host. Verdicts name that host, beside this service.
func (c *Client) LoseAt(ctx context.Context, host string, cause error) {
	c.forgot(cause)
	c.absorb(flowOf(ctx), c.lostAt(host), nil)
}

func (c *Client) lostAt(host string) Token {
	service := "unnamed"
	if c != nil {
		service = cmp.Or(c.options.Name, service)
	}
	return tokenOf(causal.Token{Lossy: true, Refs: []ID{event.CauseOf(service + " -> " + host)}})
}

// absorb keeps the token from one of the flow's followers, unless that is nil.
func (c *Client) absorb(f *flow, t Token, except *flow) {
	switch {
	case t.empty():
	case f != nil:
		if f.joinExcept(t, except); len(t.references()) > 0 {
			f.update(c.withFewReferences)
			for follower := range f.eachFollower {
				c.thin(follower)
			}
		}
	case c != nil:
		c.addStray(t)
		c.forgot(errNoFlow)
	}
}
