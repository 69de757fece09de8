package client

import (
	"context"
	"errors"
	"strings"
)

// TokenOf returns the causal past that ctx holds now.
func TokenOf(ctx context.Context) Token {
	f := flowOf(ctx)
	return f.doubt(f.update(func(t Token) Token { return t }))
}

// WithToken returns a context with a new flow, which follows both ctx and the token.
func WithToken(ctx context.Context, t Token) context.Context {
	return newFlow(ctx, TokenOf(ctx).Join(t))
}

// Fork returns a context with a new flow, which starts from ctx's past and then
// goes its own way. Use it to begin a unit of work, and for each concurrent branch of one.
func Fork(ctx context.Context) context.Context { return WithToken(ctx, Token{}) }

// Join adds the past of finished branches to ctx's flow. Like Emit, it returns ctx itself if ctx has a flow.
func Join(ctx context.Context, branches ...context.Context) context.Context {
	tokens := make([]Token, len(branches))
	for i, branch := range branches {
		tokens[i] = TokenOf(branch)
	}
	ctx, f := ensureFlow(ctx)
	f.join(Token{}.Join(tokens...))
	return ctx
}

// Past is the token that Export writes: TokenOf, narrowed, and with any replies that came back to no flow.
func (c *Client) Past(ctx context.Context) Token {
	f := flowOf(ctx)
	return f.doubt(c.knownPast(f))
}

// knownPast leaves out the doubt about streams that are still being read.
func (c *Client) knownPast(f *flow) Token {
	return f.update(func(t Token) Token {
		if c == nil {
			return t
		}
		var since uint64
		if f != nil {
			since = f.since
		}
		return c.Narrow(c.strays.addToToken(t, since))
	})
}

// Export returns ctx's past as text, for a message's body or a database row. It leaves nothing out.
func (c *Client) Export(ctx context.Context) string { return c.Past(ctx).String() }

// Import returns a context for handling a message: a new flow, which follows ctx
// and the tokens' texts. Damaged text is reported, and makes what follows inconclusive.
//
// Importing the same texts again, or some of them, keeps the flow, so that a second
// layer of middleware does not hide a handler's events from the first layer's response.
func (c *Client) Import(ctx context.Context, texts ...string) context.Context {
	text := strings.Join(texts, ",")
	if f := flowOf(ctx); f != nil && f.importedFrom(text) {
		return ctx
	}
	f := newFlow(ctx, TokenOf(ctx).Join(c.parse(text)))
	f.imported, f.text = true, text
	return f
}

func (f *flow) importedFrom(text string) bool {
	return f.imported && (f.text == text || text != "" && strings.Contains(","+f.text+",", ","+text+","))
}

var errNoFlow = errors.New("a token came back to a context with no flow, so all work that is under way now follows it; " +
	"pass the work's context to the call, or start one with Fork")

// Absorb adds the tokens of a reply, or of a row that was read, to the flow in ctx, so that its next events follow them.
// If ctx has no flow, that is reported, and they are followed by all work that is under way or has no flow.
func (c *Client) Absorb(ctx context.Context, texts ...string) {
	c.absorb(ctx, c.parse(strings.Join(texts, ",")))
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
		f.join(t)
	case c != nil:
		c.strays.add(t)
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
