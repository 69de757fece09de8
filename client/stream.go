package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Stream ties a stream of messages that carry tokens to the flows that may use it. It is for adapters to other transports.
//
// The flow that opened it, and any that joins that one, send and receive its messages. A branch that begins before the
// first message comes may be their reader, so it is marked for their keys. A later one is taken to handle what has come.
type Stream struct {
	client *Client
	ctx    context.Context
	state  *openResponse
}

// messageNews is what a stream of messages has brought, for the flows other than its opener's.
type messageNews struct {
	begun  atomic.Bool // a message has come
	shared atomic.Bool // another flow holds the stream
	heard  atomic.Pointer[Token]

	mu    sync.Mutex
	heirs []*flow // have joined the opener; never changed in place
}

// OpenStream returns a stream of ctx's flow. Call Close when no more messages can come.
func (c *Client) OpenStream(ctx context.Context) *Stream {
	s := &Stream{c, ctx, &openResponse{messages: &messageNews{}}}
	if f := flowOf(ctx); f != nil {
		f.hold([]heldStream{{s.state, true}}, nil)
	}
	return s
}

// Past returns the token that the next message follows.
func (s *Stream) Past() Token {
	m := s.state.messages
	m.mu.Lock()
	heirs := m.heirs
	m.mu.Unlock()
	past := s.client.Past(s.ctx)
	for _, heir := range heirs {
		past = past.Join(s.client.Past(heir))
	}
	return past
}

// Receive is Absorb for the tokens of a message. It must hear of every message, also one with no token.
func (s *Stream) Receive(texts ...string) Token {
	s.state.messages.begun.Store(true)
	return s.Absorb(texts...)
}

// Absorb is [Client.Absorb] for the tokens of the stream's header or trailer. It returns what the other side is sure to know.
func (s *Stream) Absorb(texts ...string) Token {
	t := s.client.parse(strings.Join(texts, ","))
	s.absorb(t)
	if t.lossy() { // it may have been cut or damaged on the way
		return Token{}
	}
	return t
}

// Lose is [Client.Lose] for the stream's readers.
func (s *Stream) Lose(cause error) {
	s.client.forgot(cause)
	s.absorb(lostToken)
}

func (s *Stream) absorb(t Token) {
	s.client.absorb(s.ctx, t)
	if m := s.state.messages; m.shared.Load() && !t.empty() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if earlier := m.heard.Load(); earlier != nil {
			t = earlier.Join(t)
		}
		m.heard.Store(&t)
	}
}

// Close lets the flows forget the stream.
func (s *Stream) Close() { s.state.trailer.Store(&Token{}) }

// passTo notes that a flow has joined one that holds the stream.
func (s heldStream) passTo(f *flow) {
	if m := s.messages; m != nil {
		m.shared.Store(true)
		m.mu.Lock()
		defer m.mu.Unlock()
		if s.sure && !slices.Contains(m.heirs, f) {
			m.heirs = append(slices.Clip(m.heirs), f)
		}
	}
}
