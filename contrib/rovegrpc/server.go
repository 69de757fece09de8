package rovegrpc

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"rove.example/rove/client"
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
	call := served{rove: rove, ctx: rove.Import(ctx, client.TokensIn(values)...), caller: client.Anyone}
	if from, ok := peer.FromContext(ctx); ok && from.Addr != nil {
		call.caller = client.AudienceBehind(from.Addr.String(), values)
	}
	return call
}

func (call served) reply(past client.Token) metadata.MD {
	if text := call.rove.ReplyHeader(past, call.caller, otherMetadataBytes); text != "" {
		return metadata.Pairs(MetadataKey, text)
	}
	if wantsSign(call.ctx) {
		return metadata.Pairs(libraryKey, "whole")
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

// StreamServer is UnaryServer for streams. Install it first, as ServerOptions does.
func StreamServer(rove *client.Client) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		client.TakeOver(stream.Context())
		s := &serverStream{ServerStream: stream, served: serve(stream.Context(), rove), info: info}
		s.request, _ = metadata.FromIncomingContext(s.ctx)
		s.messages = messages{rove: rove, flows: rove.OpenStream(s.ctx), to: s.caller, protobuf: isProtobuf(s.request)}
		if len(s.request[libraryKey]) > 0 {
			s.ctx = headerWatch{s.ctx, s}
		}
		defer s.messages.flows.Close()
		defer func() { stream.SetTrailer(s.reply(s.messages.news(0))) }()
		return handler(service, s)
	}
}

// isProtobuf reports whether a stream's codec keeps unknown fields.
func isProtobuf(header metadata.MD) bool {
	return !slices.ContainsFunc(header["content-type"], func(kind string) bool {
		return kind != "application/grpc" && kind != "application/grpc+proto"
	})
}

type serverStream struct {
	grpc.ServerStream
	served
	info     *grpc.StreamServerInfo
	request  metadata.MD
	messages messages
	stamping sync.Once
	passedBy bool // the header has left with no stamp, and no loss has been reported
}

// takesFields reports whether the caller finds tokens in messages.
func (s *serverStream) takesFields() bool {
	return s.messages.protobuf && len(s.request[messagesKey]) > 0
}

func (s *serverStream) Context() context.Context { return s.ctx }

// stamp puts the flow in the header as that is about to leave. A header that is
// set any earlier would also go with an error, and gRPC would then not retry the call.
func (s *serverStream) stamp(inMessages bool) {
	s.stamping.Do(func() {
		token, reference, header := s.messages.news(0), s.messages.flows.Reference(), metadata.MD{}
		switch {
		case len(s.request[libraryKey]) == 0:
		case inMessages:
			header.Set(messagesKey, "1")
			header.Set(referenceKey, s.rove.Text(reference, s.caller))
		default:
			token = token.Join(reference)
			header.Set(noteKey, "1")
		}
		s.passedBy = s.SetHeader(metadata.Join(header, s.reply(token))) != nil // the messages and the trailer must then have it all
	})
}

func (s *serverStream) SendHeader(header metadata.MD) error {
	s.stamp(s.takesFields())
	return s.ServerStream.SendHeader(header)
}

func (s *serverStream) SendMsg(message any) error {
	s.stamp(s.takesFields() && (!s.info.IsServerStream || canCarry(message)))
	if !s.takesFields() || !s.info.IsServerStream {
		return s.ServerStream.SendMsg(message)
	}
	err := s.ServerStream.SendMsg(s.messages.stamp(message, outlet{s.ServerStream, s.compressor}))
	if err == nil && s.passedBy && s.messages.hasUntold() {
		s.passedBy = false
		s.rove.Lose(client.Fork(context.Background()), errUntold) // it is the caller's flow that has lost something
	}
	return err
}

func (s *serverStream) compressor() string {
	if stream, ok := grpc.ServerTransportStreamFromContext(s.ServerStream.Context()).(interface{ SendCompress() string }); ok {
		return stream.SendCompress()
	}
	return ""
}

func (s *serverStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	switch reference := referenceIn(s.request); {
	case !s.info.IsClientStream:
	case unreadable(status.Convert(err)):
		s.messages.loseUnread(err)
	case err != nil && !errors.Is(err, io.EOF):
	case err == nil:
		s.messages.take(message, s.request)
	case reference != "":
		s.messages.flows.Ended(s.messages.received, reference)
	}
	return err
}
