package client

import (
	"context"
	"errors"
	"slices"
	"strings"
)

// TokenOf returns the causal past that ctx holds now.
func TokenOf(ctx context.Context) Token {
	return lostIf(withHanded(flowOf(ctx).known(unchanged)))
}

func unchanged(t Token) Token { return t }

// WithToken returns a context with a new flow, which follows both ctx and the token.
func WithToken(ctx context.Context, t Token) context.Context {
	outer := flowOf(ctx)
	past, streams := outer.branchOff(outer.known(unchanged))
	f := newFlow(ctx, past.Join(t))
	f.streams = streams
	if outer == nil {
		f.origin.forked, f.origin.trail = true, trails.inherited()
		if trail := f.origin.trail; trail != nil {
			f.base = lostIf(f.base, trail.heard.lossy())
			for _, s := range trail.streams {
				f.streams = append(f.streams, heldStream{openResponse: s})
			}
		}
	} else {
		f.gathers = outer.gathers
	}
	return f
}

// Fork returns a context with a new flow, which starts from ctx's past and then
// goes its own way. Use it to begin a unit of work, and for each concurrent branch of one.
func Fork(ctx context.Context) context.Context { return WithToken(ctx, Token{}) }

// Join adds the past of finished branches to ctx's flow. Like Emit, it returns ctx itself if ctx has a flow.
func Join(ctx context.Context, branches ...context.Context) context.Context {
	ctx, f := ensureFlow(ctx)
	tokens := make([]Token, len(branches))
	for i, branch := range branches {
		var streams []heldStream
		tokens[i], streams = flowOf(branch).known(unchanged)
		f.hold(streams, flowOf(branch).takenNames())
		for _, s := range streams {
			s.passTo(f)
		}
	}
	f.join(Token{}.Join(tokens...))
	return ctx
}

// Past is the token that Export writes: TokenOf, narrowed, and with any replies that came back to no flow.
func (c *Client) Past(ctx context.Context) Token {
	return lostIf(c.knownPast(flowOf(ctx)))
}

// knownPast gives the doubt about streams that are still being read apart, since it may pass.
func (c *Client) knownPast(f *flow) (t Token, doubt bool) {
	t, streams := f.known(c.Narrow)
	return c.pastWith(f, t, streams)
}

// pastForCaller is knownPast for a handler's reply. Its caller needs no marks for what it has uploaded itself.
func (c *Client) pastForCaller(f *flow) (t Token, doubt bool) {
	t, streams := f.known(c.Narrow)
	return c.pastWith(f, t, slices.DeleteFunc(slices.Clone(streams), heldStream.isReadAhead))
}

func (c *Client) pastWith(f *flow, t Token, streams []heldStream) (_ Token, doubt bool) {
	t, doubt = withHanded(t, streams)
	if c == nil {
		return t, doubt
	}
	var from origin
	if f != nil {
		from = f.origin
	}
	t, fit := c.strays.addToToken(t, from)
	if !fit {
		c.forgot(errManyStrays)
	}
	return c.Narrow(t), doubt
}

var errManyStrays = errors.New("tokens for many keys came back to a context with no flow, so the token of a flow that this work " +
	"forks makes all other keys inconclusive; pass the work's context to each call")

// Export returns ctx's past as text, for a message's body or a database row. It leaves nothing out.
func (c *Client) Export(ctx context.Context) string { return c.Past(ctx).String() }

// Import returns a context for handling a message: a new flow, which follows ctx
// and the tokens' texts. Damaged text is reported, and makes what follows inconclusive.
//
// If ctx was itself imported, as a handler's is, or is a branch of such a flow, it goes on to follow all that the new flow
// does, so that the handler's response has those events. The flows of two messages stay concurrent.
func (c *Client) Import(ctx context.Context, texts ...string) context.Context {
	return importToken(ctx, c.receive(texts...))
}

func importToken(ctx context.Context, message Token) context.Context {
	outer := flowOf(ctx)
	streams := outer.settle()
	past, streams := outer.branchOff(outer.own(), streams)
	f := newFlow(ctx, past.Join(message))
	f.streams, f.gathers = streams, true
	if outer != nil && outer.gathers {
		f.importers = append(slices.Clip(outer.importers[:min(len(outer.importers), maxImporters-1)]), outer)
	}
	for _, importer := range f.importers {
		importer.gather(message)
	}
	return f
}

var errNoFlow = errors.New("a token came back to a context with no flow, so work that has one is inconclusive for its keys; " +
	"pass the work's context to the call, or start one with Fork")

// Absorb adds the tokens of a reply, or of a row that was read, to the flow in ctx, so that its next events follow them.
// If ctx has no flow, that is reported. They are then followed by all work that has no flow, and make
// any flow that may have made the call inconclusive for their keys.
func (c *Client) Absorb(ctx context.Context, texts ...string) {
	if flowOf(ctx) == nil { // the marks for a stray need its keys
		c.absorb(ctx, c.parse(strings.Join(texts, ",")))
	} else {
		c.absorb(ctx, c.receive(texts...))
	}
}

// Lose records that ctx's work has heard from another process, but did not get its token.
// The flow's later events are inconclusive. It is for adapters to other transports.
func (c *Client) Lose(ctx context.Context, cause error) {
	c.forgot(cause)
	c.absorb(ctx, lostToken)
}

func (c *Client) absorb(ctx context.Context, t Token) {
	switch f := flowOf(ctx); {
	case t.empty():
	case f != nil:
		f.join(f.withoutEcho(t))
	case c != nil:
		trails.add(t)
		c.strays.add(t)
		c.forgot(errNoFlow)
	}
}

// readWithNoFlow notes that work with no flow has read a part of a stream. Only its forks can wait for the trailer.
func (c *Client) readWithNoFlow(stream *openResponse) {
	if c != nil {
		trails.add(Token{}, stream)
		c.strays.add(lostToken)
		c.forgot(errNoFlow)
	}
}

func (c *Client) parse(text string) Token {
	t, err := c.sealer().Parse(text)
	if err != nil {
		c.forgot(err)
	}
	return tokenOf(t)
}
