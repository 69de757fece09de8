package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"rove.example/rove/internal/model/causal"
)

// maxFlowKeys bounds the keys that Emit adds to one flow.
const maxFlowKeys = 10_000

// flow is a context that carries the causal past of one unit of work. It grows
// in place, which is how a response's past gets back to the caller.
type flow struct {
	context.Context
	mu    sync.Mutex
	token Token
	owned bool // nothing else shares token.many

	imported bool // Import made it, from text
	text     string
}

type flowKey struct{}

// Value implements [context.Context].
func (f *flow) Value(key any) any {
	if key == (flowKey{}) {
		return f
	}
	return f.Context.Value(key)
}

// flowOf returns nil if ctx has no flow.
func flowOf(ctx context.Context) *flow {
	if ctx == nil {
		return nil
	}
	f, _ := ctx.Value(flowKey{}).(*flow)
	return f
}

func newFlow(parent context.Context, token Token) *flow {
	if parent == nil {
		parent = context.Background()
	}
	return &flow{Context: parent, token: token}
}

func ensureFlow(ctx context.Context) (context.Context, *flow) {
	if f := flowOf(ctx); f != nil {
		return ctx, f
	}
	f := newFlow(ctx, Token{})
	return f, f
}

// advance records a key's latest event. It returns false if that made the flow lossy. The caller holds mu.
func (f *flow) advance(entity, key string, latest ID, hint uint32) bool {
	switch many := f.token.many; {
	case many != nil && len(many.Clocks) >= maxFlowKeys && !many.Has(entity, key):
		f.token.many = &causal.Token{Clocks: many.Clocks, Lossy: true}
		return many.Lossy
	case many != nil && f.owned:
		many.Set(causal.Clock{Entity: entity, Key: key, Latest: []ID{latest}, Hint: hint})
	default:
		f.token, f.owned = f.token.with(entity, key, latest, hint), true
	}
	return true
}

// update replaces the flow's token with a function of it, and returns the result.
func (f *flow) update(change func(Token) Token) Token {
	if f == nil {
		return Token{}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.token, f.owned = change(f.token), false
	return f.token
}

func (f *flow) join(other Token) { f.update(func(t Token) Token { return t.Join(other) }) }

// TokenOf returns the causal past that ctx holds now.
func TokenOf(ctx context.Context) Token {
	return flowOf(ctx).update(func(t Token) Token { return t })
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

// Export returns ctx's past as text, for a message's body or a database row. It leaves nothing out.
func (c *Client) Export(ctx context.Context) string { return flowOf(ctx).update(c.Narrow).String() }

// Header is Export within [Options.HeaderBytes]. If keys have to be left out,
// the receiver's events are inconclusive for every key that is not listed.
func (c *Client) Header(ctx context.Context) string {
	if c == nil {
		text, _ := TokenOf(ctx).fit(defaultHeaderBytes)
		return text
	}
	text, omitted := flowOf(ctx).update(c.Narrow).fit(c.options.HeaderBytes)
	if omitted > 0 {
		c.forgot(fmt.Errorf("%d keys do not fit a header of %d bytes; raise HeaderBytes, or send the token in the body", omitted, c.options.HeaderBytes))
	}
	return text
}

// Import returns a context for handling a message: a new flow, which follows ctx
// and the tokens' texts. Damaged text is reported, and makes what follows inconclusive.
//
// Importing the same texts again keeps the flow, so that a second layer of
// middleware does not hide a handler's events from the first layer's response.
func (c *Client) Import(ctx context.Context, texts ...string) context.Context {
	text := strings.Join(texts, ",")
	if f := flowOf(ctx); f != nil && f.imported && f.text == text {
		return ctx
	}
	f := newFlow(ctx, TokenOf(ctx).Join(c.parse(text)))
	f.imported, f.text = true, text
	return f
}

var errNoFlow = errors.New("a token came back, but the context has no flow to hold it; start one with Fork")

// Absorb adds the tokens of a reply, or of a row that was read, to the flow in ctx, so that its next events follow them.
func (c *Client) Absorb(ctx context.Context, texts ...string) {
	t := c.parse(strings.Join(texts, ","))
	if t.empty() {
		return
	}
	if f := flowOf(ctx); f != nil {
		f.join(t)
	} else {
		c.forgot(errNoFlow)
	}
}

func (c *Client) parse(text string) Token {
	t, err := ParseToken(text)
	if err != nil {
		c.forgot(err)
	}
	return t
}
