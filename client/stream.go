package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/event"
)

// Stream carries order through a stream whose messages have tokens, in both directions. It is for adapters to other transports.
//
// The flow that opened it, and any that joins that one, send and receive its messages. A branch that begins meanwhile may do
// so too, which nothing shows. So the branch is unsure for the keys that later messages bring, and the other side for the branch's.
// A message from an unrelated goroutine may be any flow's, so it makes the other side unsure.
type Stream struct {
	client   *Client
	ctx      context.Context
	sending  *call
	branches flow                 // what they have gained since the last message
	heard    atomic.Pointer[flow] // what has come since the first of them began, or nil
	spoke    atomic.Bool          // a message or the trailer has come
	senders  senders

	mu       sync.Mutex
	flows    []*flow
	expected *call // what the other side's header left out
	closed   bool
}

// OpenStream returns a stream of ctx's flow. Take the token for its header afterwards, and call Close when no more messages can come.
func (c *Client) OpenStream(ctx context.Context) *Stream {
	f := flowOf(ctx)
	s := &Stream{client: c, ctx: ctx, sending: c.openCall(f), flows: []*flow{f}}
	s.senders.opener, _ = goroutine()
	f.setStream(s, true)
	return s
}

// Reference stands for all that this side sends after its header. The other
// side needs it for a message that can't have a token, and for the end of the messages.
func (s *Stream) Reference() Token { return s.sending.token() }

// News returns what the flow has gained since the last call. Call it before each message, with 1, or before a header, with 0.
func (s *Stream) News(messages int) Token {
	if s.sending == nil {
		return s.client.Past(s.ctx)
	}
	if messages > 0 && s.senders.meetStranger() {
		s.sending.later.gather(s.client.lostAt("another goroutine's stream"))
	}
	if branched := s.branches.drain(); !branched.empty() {
		s.sending.later.gather(TokenOf(s.ctx).Doubts(branched))
	}
	return s.client.Narrow(s.sending.wrote(messages).Join(tokenOfReadings(s.sending.later.settle())))
}

// CloseSend says that this side has sent its last message. The note then has what the flow has gained since.
func (s *Stream) CloseSend() {
	s.News(0)
	s.sending.end()
}

// Absorb is [Client.Absorb] for the tokens of a message, a header or a trailer.
func (s *Stream) Absorb(texts ...string) { s.absorb(s.client.receive(texts...)) }

// Unread takes the other side's header or Reference, for a message that came with no token.
func (s *Stream) Unread(texts ...string) {
	t := s.client.receive(texts...)
	s.absorb(lostIf(refer(t.references()...), t.lossy()))
}

// Ended takes the other side's Reference, once that has ended cleanly after so many messages.
func (s *Stream) Ended(messages int, text string) {
	t := s.client.parse(text)
	if references := t.references(); len(references) == 1 {
		t = refer(ID{Source: references[0].Source, Seq: event.Counted(uint64(messages))})
	}
	s.absorb(t)
}

// Lose is [Client.Lose] for the stream's flows.
func (s *Stream) Lose(cause error) {
	s.client.forgot(cause)
	s.absorb(lostToken)
}

// Expect says that a header has come which may have left a token out. Until Expected, the flow's events are unsure.
func (s *Stream) Expect() {
	if s.client == nil {
		return
	}
	k := s.client.newCall()
	k.later.gather(lostToken)
	s.absorb(k.token())
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		k.end()
	} else {
		s.expected = k
	}
}

// Expected takes the tokens of the first message or the trailer, which have all that the header left out.
func (s *Stream) Expected(texts ...string) {
	s.spoke.Store(true)
	s.mu.Lock()
	k := s.expected
	s.expected = nil
	s.mu.Unlock()
	if k != nil {
		k.written.gather(s.client.receive(texts...))
		k.later.drain()
		k.end()
		s.absorb(refer(s.client.reference(k.number, event.Counted(0))))
	}
}

func (s *Stream) absorb(t Token) {
	if t.empty() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var sender *flow // needs no echo
	if s.sending != nil {
		sender = &s.sending.later
	}
	for _, f := range s.flows {
		if f == nil || !t.onlyLists() {
			s.client.absorb(f, t, sender)
		} else if !f.addKeysExcept(t, sender) {
			s.client.noteLoss(tooWide)
		}
	}
	if heard := s.heard.Load(); heard != nil {
		heard.gather(t)
	}
}

// Close lets the flows forget the stream.
func (s *Stream) Close() {
	s.sending.end()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for _, f := range s.flows {
		f.setStream(s, false)
	}
	s.expected.end()
	s.expected = nil
}

// reaches reports whether the flow surely follows the stream's messages.
func (s *Stream) reaches(f *flow) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.flows, f)
}

// passTo adds a flow that has joined one of the stream's.
func (s *Stream) passTo(f *flow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || slices.Contains(s.flows, f) {
		return
	}
	s.flows = append(s.flows, f)
	f.setStream(s, true)
	if s.sending != nil {
		s.sending.follow(f)
		s.sending.later.gather(f.past(unchanged))
	}
}

// silentStreams returns the flow's streams that have brought no message yet.
func (f *flow) silentStreams() []*Stream {
	return slices.DeleteFunc(slices.Clone(f.openStreams()), func(s *Stream) bool { return s.spoke.Load() })
}

// shareStreams returns the readings by which a new branch holds streams.
func shareStreams(streams []*Stream) (readings []heldReading) {
	for _, s := range streams {
		s.mu.Lock()
		s.heard.CompareAndSwap(nil, &flow{})
		readings = append(readings, heldReading{reading: &reading{stream: s, known: s.heard.Load().update(unchanged)}})
		s.mu.Unlock()
	}
	return readings
}

func (f *flow) openStreams() []*Stream {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.streams
}

func (f *flow) setStream(s *Stream, open bool) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.streams = without(f.streams, s); open {
		f.streams = append(f.streams, s)
	}
}
