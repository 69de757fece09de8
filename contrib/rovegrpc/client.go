package rovegrpc

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"rove.example/rove/client"
)

// serverOf trusts only targets that name a private host. Other resolvers may lead anywhere.
func serverOf(conn *grpc.ClientConn) client.Audience {
	target, err := url.Parse(conn.CanonicalTarget())
	if err != nil {
		return client.Anyone
	}
	switch target.Scheme {
	case "unix", "unix-abstract":
		return client.Insiders
	case "dns", "passthrough":
		return client.AudienceAt(strings.TrimPrefix(target.Path, "/"))
	}
	return client.Anyone
}

// outgoing puts the caller's past in the metadata, in place of any token that a gateway has copied there.
func outgoing(ctx context.Context, rove *client.Client, past client.Token, to client.Audience) context.Context {
	request, _ := metadata.FromOutgoingContext(ctx)
	if copied := request[MetadataKey]; len(copied) > 0 {
		past = client.TokenOf(rove.Import(context.Background(), copied...)).Join(past)
		delete(request, MetadataKey)
		ctx = metadata.NewOutgoingContext(ctx, request)
	}
	if len(request[callKey]) == 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, callKey, "call")
	}
	if text := rove.RequestHeader(past, to); text != "" {
		return metadata.AppendToOutgoingContext(ctx, MetadataKey, text)
	}
	return ctx
}

// replies absorbs each token of a call's headers and trailers once, whichever way it is seen.
type replies struct {
	take    func(text string)
	lose    func(cause error)
	server  atomic.Value // the address of the latest attempt's
	trailed atomic.Bool  // that attempt's trailer has arrived

	closedWith atomic.Pointer[func() string] // gives the value of retriedKey, from the half-close on

	mu   sync.Mutex
	last string
}

type repliesKey struct{}

func (r *replies) absorb(from metadata.MD) {
	text := strings.Join(from[MetadataKey], ",")
	r.mu.Lock()
	defer r.mu.Unlock()
	if text != "" && text != r.last {
		r.last = text
		r.take(text)
	}
}

// attempts sees the trailer of every attempt of a call. Interceptors see only the last one's.
type attempts struct{ quiet }

// quiet is a stats handler that does nothing.
type quiet struct{}

func (quiet) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (quiet) HandleRPC(context.Context, stats.RPCStats)                         {}
func (quiet) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (quiet) HandleConn(context.Context, stats.ConnStats)                       {}

// TagRPC gives a retry the token of the half-close, since gRPC does not repeat the call that brought it.
func (attempts) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	if call, ours := ctx.Value(repliesKey{}).(*replies); ours {
		call.server.Store("") // this attempt may reach none
		if value := call.closedWith.Load(); value != nil {
			return metadata.AppendToOutgoingContext(ctx, retriedKey, (*value)())
		}
	}
	return ctx
}

// HandleRPC waits for an attempt's end, since a trailer can arrive long before the messages ahead of it are read.
func (attempts) HandleRPC(ctx context.Context, event stats.RPCStats) {
	call, ours := ctx.Value(repliesKey{}).(*replies)
	if !ours {
		return
	}
	switch event := event.(type) {
	case *stats.OutHeader:
		call.server.Store(fmt.Sprint(event.RemoteAddr))
		call.trailed.Store(false)
	case *stats.InTrailer:
		call.trailed.Store(true)
	case *stats.End:
		if !abandoned(ctx, event.Error) {
			call.absorb(event.Trailer)
		}
	}
}

// abandoned reports whether the caller has ended a call. It has then heard nothing of a trailer that may have arrived.
func abandoned(ctx context.Context, err error) bool {
	code := status.Code(err)
	return ctx.Err() != nil && (code == codes.Canceled || code == codes.DeadlineExceeded) ||
		errors.Is(err, grpc.ErrClientConnClosing) //nolint:staticcheck // its code alone could be a handler's
}

// UnaryClient sends the caller's past, and adds the handler's to the caller's flow.
func UnaryClient(rove *client.Client) grpc.UnaryClientInterceptor {
	return func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		call := &replies{take: func(text string) { rove.Absorb(ctx, text) }, lose: func(cause error) { rove.Lose(ctx, cause) }}
		sent := outgoing(context.WithValue(ctx, repliesKey{}, call), rove, rove.Past(ctx), serverOf(conn))
		var header, trailer metadata.MD
		err := invoke(sent, method, request, response, conn, append([]grpc.CallOption{grpc.Header(&header), grpc.Trailer(&trailer)}, options...)...)
		if !abandoned(ctx, err) {
			call.absorb(header) // a server under the HTTP middleware has its token there
			if isOpen(header) && !isEnd(trailer) {
				call.lose(errNoTrailer)
			}
		}
		call.end(header, trailer, err)
		return err
	}
}

var errNoTrailer = errors.New("a reply ended without the trailer that its header had announced")

func isOpen(header metadata.MD) bool {
	return slices.Contains(header[callKey], "open") && len(header[messagesKey]) == 0
}
func isEnd(trailer metadata.MD) bool { return slices.Contains(trailer[callKey], "end") }

// end takes the trailer of a call with one reply. If gRPC can't read that reply, it does not wait for the trailer.
func (r *replies) end(header, trailer metadata.MD, err error) {
	r.absorb(trailer)
	if len(header) > 0 && len(trailer) == 0 && unreadable(status.Convert(err)) {
		r.lose(fmt.Errorf("a reply could not be read: %w", err))
	}
}

// unreadable tells gRPC's own errors about a message from a handler's with the same codes.
func unreadable(s *status.Status) bool {
	return (s.Code() == codes.ResourceExhausted || s.Code() == codes.Internal) && strings.HasPrefix(s.Message(), "grpc: ")
}

// sendsProtobuf reports whether a call's options leave it with a protobuf codec.
func sendsProtobuf(options []grpc.CallOption) bool {
	subtype, forced := "", ""
	for _, option := range options {
		switch o := option.(type) {
		case grpc.ContentSubtypeCallOption:
			subtype = o.ContentSubtype
		case grpc.ForceCodecCallOption:
			forced = o.Codec.Name()
		case grpc.ForceCodecV2CallOption:
			forced = o.CodecV2.Name()
		}
	}
	return strings.EqualFold(cmp.Or(subtype, forced, "proto"), "proto")
}

// StreamClient is UnaryClient for streams. The caller's flow grows with each message received, and at the stream's end.
func StreamClient(rove *client.Client) grpc.StreamClientInterceptor {
	return func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		past, to := rove.Past(ctx), serverOf(conn)
		flows := rove.OpenStream(ctx)
		s := &clientStream{desc: desc, protobuf: sendsProtobuf(options), messages: messages{rove: rove, flows: flows, to: to, sent: past}}
		s.replies.take, s.replies.lose = func(text string) { s.messages.heard(flows.Absorb(text)) }, flows.Lose
		ctx = metadata.AppendToOutgoingContext(outgoing(context.WithValue(ctx, repliesKey{}, &s.replies), rove, past, to), messagesKey, "1")
		if desc.ClientStreams {
			name := rand.Text()
			ctx = metadata.AppendToOutgoingContext(ctx, streamKey, name)
			s.habit = habit{weak.Make(rove), conn.Target(), method}
			if s.promised = s.protobuf && habits.has(s.habit); s.promised {
				ctx = metadata.AppendToOutgoingContext(ctx, promiseKey, name)
			}
		}
		var err error
		s.ClientStream, err = open(ctx, desc, conn, method, options...)
		if err != nil {
			flows.Close()
			return nil, err
		}
		s.closer, s.stopWatching = closer{ctx, conn, open, s.ClientStream, s.promised}, context.AfterFunc(ctx, flows.Close)
		return s, nil
	}
}

type clientStream struct {
	grpc.ClientStream
	desc     *grpc.StreamDesc
	protobuf bool
	replies  replies
	messages messages

	closer       closer
	habit        habit
	promised     bool        // the server expects a call ahead of the half-close
	closed       atomic.Bool // it can send no more
	ended        atomic.Bool // it can receive no more
	owesNews     atomic.Bool // news went ahead of its half-close, and the trailer has yet to confirm that
	stopWatching func() bool

	taking     sync.Once
	header     metadata.MD
	inMessages bool // the server has said that it puts tokens in messages
}

func (s *clientStream) SendMsg(message any) error {
	if s.desc.ClientStreams && s.protobuf {
		err := s.messages.send(s.ClientStream, message)
		if errors.Is(err, io.EOF) { // the stream has ended, so no server waits for its half-close
			s.closed.Store(true)
		}
		return err
	}
	return s.ClientStream.SendMsg(message)
}

func (s *clientStream) CloseSend() error {
	if s.desc.ClientStreams && s.protobuf && !s.closed.Swap(true) {
		news := s.messages.news()
		if text := s.messages.rove.RequestHeader(news, s.messages.to); text != "" || s.promised {
			s.owesNews.Store(text != "")
			s.replies.closedWith.Store(new(func() string { return s.forRetry(news) }))
			s.closer.send(cmp.Or(text, noNews), &s.replies)
		}
	}
	return s.ClientStream.CloseSend()
}

// forRetry returns the value of retriedKey. It shares a header with the request's own token, so it gets only a reply's room.
func (s *clientStream) forRetry(news client.Token) string {
	request, _ := metadata.FromOutgoingContext(s.closer.ctx)
	text := s.messages.rove.ReplyHeader(news, s.messages.to, len(strings.Join(request[MetadataKey], "")))
	names := request[streamKey]
	return names[len(names)-1] + " " + cmp.Or(text, noNews)
}

// end runs once no more messages can come.
func (s *clientStream) end(err error) {
	s.closed.Store(true)
	s.ended.Store(true)
	s.stopWatching()
	s.messages.flows.Close()
	if !s.owesNews.Swap(false) || err != nil && !errors.Is(err, io.EOF) {
		return
	}
	if len(s.Trailer()[closedKey]) > 0 {
		habits.add(s.habit)
	} else {
		s.messages.rove.Lose(client.Fork(context.Background()), errHalfClose) // only reports it, since the caller has lost nothing
	}
}

func (s *clientStream) Header() (metadata.MD, error) {
	header, err := s.ClientStream.Header()
	s.takeHeader(false)
	return header, err
}

// takeHeader leaves the header's token, which may have been cut to fit, if a message has brought a whole one.
func (s *clientStream) takeHeader(withMessage bool) {
	s.taking.Do(func() {
		s.header, _ = s.ClientStream.Header() // with an error there is none, and the caller gets that error
		s.inMessages = len(s.header[messagesKey]) > 0
		if !withMessage || !s.inMessages || !s.protobuf {
			s.replies.absorb(s.header)
		}
		if isOpen(s.header) && len(s.header[doubtKey]) > 0 {
			s.messages.flows.Doubt()
		}
	})
}

func (s *clientStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	s.takeHeader(err == nil && s.desc.ServerStreams)
	left := abandoned(s.closer.ctx, err)
	if isOpen(s.header) && !left && !s.ended.Load() {
		s.messages.flows.Doubt()
	}
	switch {
	case left:
	case !s.desc.ServerStreams:
		s.replies.end(s.header, s.Trailer(), err)
	case err != nil:
		s.replies.absorb(s.Trailer())
	case isOpen(s.header):
		return nil
	default:
		s.messages.heard(s.messages.take(message, s.protobuf, s.inMessages))
		return nil
	}
	if !left && isEnd(s.Trailer()) {
		s.messages.flows.EndDoubt()
	}
	s.end(err)
	return err
}
