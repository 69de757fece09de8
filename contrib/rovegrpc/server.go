package rovegrpc

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/halfclose"
)

// otherMetadataBytes is a guess at the metadata that a reply has beside the token, since an interceptor cannot read it.
const otherMetadataBytes = 500

// served is a call on the server's side.
type served struct {
	rove   *client.Client
	ctx    context.Context
	caller client.Audience
}

func serve(ctx context.Context, rove *client.Client) served {
	values := func(name string) []string { return metadata.ValueFromIncomingContext(ctx, name) }
	call := served{rove: rove, ctx: rove.Import(ctx, values(MetadataKey)...), caller: client.Anyone}
	if from, ok := peer.FromContext(ctx); ok && from.Addr != nil {
		call.caller = client.AudienceBehind(from.Addr.String(), values)
	}
	return call
}

func (call served) reply(past client.Token) metadata.MD {
	if text := call.rove.ReplyHeader(past, call.caller, otherMetadataBytes); text != "" {
		return metadata.Pairs(MetadataKey, text)
	}
	return nil
}

// UnaryServer gives each handler a flow that follows the caller's events.
func UnaryServer(rove *client.Client) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		call := serve(ctx, rove)
		defer func() { // also after a panic, which an outer interceptor may answer
			_ = grpc.SetTrailer(ctx, call.reply(rove.Past(call.ctx))) // fails only if the caller is gone
		}()
		return handler(call.ctx, request)
	}
}

// StreamServer is UnaryServer for streams.
func StreamServer(rove *client.Client) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if info.FullMethod == closingMethod { // a handler of unknown services must not see it
			return nil
		}
		halfclose.TakeOver(stream.Context())
		s := &serverStream{ServerStream: stream, served: serve(stream.Context(), rove), info: info}
		request, _ := metadata.FromIncomingContext(s.ctx)
		s.messages = messages{rove: rove, flows: rove.OpenStream(s.ctx), to: s.caller}
		defer s.messages.flows.Close()
		if info.IsClientStream {
			var release func()
			s.closing, release = claimClosing(s.ctx)
			defer release()
			s.retried = retriedNews(s.ctx)
			if s.closing != nil {
				s.room = roomFor(s.ctx)
			}
			s.promised = slices.Contains(metadata.ValueFromIncomingContext(s.ctx, promiseKey), streamName(s.ctx))
		}
		s.inMessages, s.protobuf = len(request[messagesKey]) > 0, isProtobuf(request)
		s.watched = &headerWatch{s.ctx, s.stamp}
		s.received = client.TokenOf(s.ctx)
		defer func() { stream.SetTrailer(s.trailer()) }()
		return handler(service, s)
	}
}

type serverStream struct {
	grpc.ServerStream
	served
	info       *grpc.StreamServerInfo
	messages   messages
	inMessages bool // the caller knows of tokens in messages
	protobuf   bool
	received   client.Token // what the caller knew
	stamping   sync.Once
	watched    context.Context
	closing    *halfclose.News // nil unless the caller may send news with its half-close
	retried    *string         // that news, if it came with the request
	promised   bool            // the caller is sure to, and the half-close has not come
	room       *room           // nil unless news may come
}

// lastNews returns nil unless a token has come ahead of the half-close.
func (s *serverStream) lastNews() *string {
	if s.retried != nil || s.closing == nil {
		return s.retried
	}
	return s.closing.Text.Load()
}

// waitsForTrailer reports whether the caller is a rove client that takes no tokens from messages, as one over HTTP is.
func (s *serverStream) waitsForTrailer() bool {
	return !s.inMessages && len(metadata.ValueFromIncomingContext(s.ctx, callKey)) > 0
}

func (s *serverStream) trailer() metadata.MD {
	trailer := s.reply(s.messages.news())
	if s.waitsForTrailer() {
		trailer = metadata.Join(trailer, metadata.Pairs(callKey, "end"))
	}
	if s.lastNews() != nil {
		return metadata.Join(trailer, metadata.Pairs(closedKey, "1"))
	}
	return trailer
}

func (s *serverStream) Context() context.Context { return s.watched }

// stamp puts the flow in the header as that is about to leave. A header that is
// set any earlier would also go with an error, and gRPC would then not retry the call.
func (s *serverStream) stamp() {
	s.stamping.Do(func() {
		header := s.reply(s.messages.flows.Past().Since(s.received))
		if s.inMessages {
			header = metadata.Join(header, metadata.Pairs(messagesKey, "1"))
		} else if s.waitsForTrailer() {
			header = metadata.Join(header, metadata.Pairs(callKey, "open"))
		}
		_ = s.SetHeader(header) // if the header has left, the messages and the trailer have it all
	})
}

func (s *serverStream) SendHeader(header metadata.MD) error {
	s.stamp()
	return s.ServerStream.SendHeader(header)
}

func (s *serverStream) SendMsg(message any) error {
	s.stamp()
	if s.inMessages && s.protobuf && s.info.IsServerStream {
		return s.messages.send(s.ServerStream, message)
	}
	return s.ServerStream.SendMsg(message)
}

func (s *serverStream) RecvMsg(message any) error {
	start := time.Now()
	err := s.ServerStream.RecvMsg(message)
	if err == nil && s.inMessages && s.info.IsClientStream {
		s.messages.take(message, s.protobuf, true)
	} else if text := s.lastNews(); text != nil && errors.Is(err, io.EOF) {
		s.messages.flows.Absorb(*text)
	} else if s.promised && errors.Is(err, io.EOF) {
		s.promised = false
		s.messages.flows.Lose(errNoClosing)
	} else if errors.Is(err, io.EOF) && s.protobuf && s.room.mayHaveShutOut(s.ctx, start) {
		s.messages.flows.Lose(errNoRoom)
	}
	return err
}
