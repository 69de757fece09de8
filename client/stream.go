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
// The flow that opened it, and any that joins that one, send and receive its messages. A branch follows them
// on the goroutine that reads them. Elsewhere it is marked for their keys, except those of a message for which
// the reader has begun a worker of its own. So call Receive and Absorb on the reader's goroutine.
type Stream struct {
	client *Client
	ctx    context.Context
	state  *openResponse
}

// messageNews is what a stream of messages has brought, for the flows other than its opener's.
type messageNews struct {
	opener *flow
	begun  atomic.Bool // a message has come
	shared atomic.Bool // another flow holds the stream
	heard  atomic.Pointer[Token]

	readAhead bool // nobody knows which of them a flow has got

	unclaimed atomic.Pointer[unclaimed] // written under mu

	reader  atomic.Uint64 // the goroutine that got the first message, or the latest token
	readers atomic.Uint64 // how often that has changed

	mu    sync.Mutex
	heirs []*flow // have joined the opener; never changed in place
}

// OpenStream returns a stream of ctx's flow. Call Close when no more messages can come.
func (c *Client) OpenStream(ctx context.Context) *Stream {
	s := &Stream{c, ctx, &openResponse{messages: &messageNews{opener: flowOf(ctx)}}}
	if f := flowOf(ctx); f != nil {
		f.hold([]heldStream{{openResponse: s.state, sure: true}}, nil)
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
	m := s.state.messages
	first := !m.begun.Load()
	if first {
		m.noteReader()
		m.begun.Store(true)
	}
	t := s.client.parse(strings.Join(texts, ","))
	m.noteMessage(t, first)
	return s.take(t)
}

// Absorb is [Client.Absorb] for the tokens of the stream's header or trailer. It returns what the other side is sure to know.
func (s *Stream) Absorb(texts ...string) Token {
	return s.take(s.client.parse(strings.Join(texts, ",")))
}

func (s *Stream) take(t Token) Token {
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
	if t.empty() {
		return
	}
	m := s.state.messages
	m.noteReader()
	s.client.absorb(s.ctx, t)
	if m.shared.Load() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.addHeard(t)
	}
}

// addHeard needs mu.
func (m *messageNews) addHeard(t Token) {
	if earlier := m.heard.Load(); earlier != nil {
		t = earlier.Join(t)
	}
	m.heard.Store(&t)
}

func (m *messageNews) noteReader() {
	if g := uint64(thisGoroutine()); m.reader.Swap(g) != g {
		m.readers.Add(1)
	}
}

// Close lets the flows forget the stream.
func (s *Stream) Close() {
	if s.state.told.Load() {
		s.Lose(errNoTrailer)
		s.EndDoubt()
	}
	s.state.trailer.Store(&Token{})
}

// Doubt takes the place of Receive for a sender that keeps its token for the trailer, as [Client.Middleware] does.
// The stream's flows are marked until EndDoubt, and for good if Close comes first.
func (s *Stream) Doubt() {
	if !s.state.told.Swap(true) && flowOf(s.ctx) == nil {
		s.client.readWithNoFlow(s.state)
	}
	if s.state.trailer.Load() != nil { // it was cancelled meanwhile
		s.Close()
	}
}

// EndDoubt says that Absorb has had that trailer.
func (s *Stream) EndDoubt() { s.state.told.Store(false) }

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
