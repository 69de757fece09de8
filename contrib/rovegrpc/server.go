package rovegrpc

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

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
		s := &serverStream{ServerStream: stream, served: serve(stream.Context(), rove), info: info}
		request, _ := metadata.FromIncomingContext(s.ctx)
		s.messages = messages{rove: rove, ctx: s.ctx, to: s.caller}
		s.inMessages, s.protobuf = len(request[messagesKey]) > 0, isProtobuf(request)
		if s.inMessages {
			_ = stream.SetHeader(metadata.Pairs(messagesKey, "1")) // fails only if the caller is gone
		}
		defer func() { stream.SetTrailer(s.reply(s.messages.news())) }()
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
	stamped    bool
}

func (s *serverStream) Context() context.Context { return s.ctx }

// stamp puts the flow in the header, for a caller that takes no tokens from messages. If the header has left, the trailer has it.
func (s *serverStream) stamp() {
	if !s.stamped && !s.inMessages {
		_ = s.SetHeader(s.reply(s.rove.Past(s.ctx)))
	}
	s.stamped = true
}

func (s *serverStream) SendHeader(header metadata.MD) error {
	s.stamp()
	return s.ServerStream.SendHeader(header)
}

func (s *serverStream) SendMsg(message any) error {
	s.stamp()
	if s.inMessages && s.protobuf && s.info.IsServerStream {
		return s.messages.send(message, s.ServerStream.SendMsg)
	}
	return s.ServerStream.SendMsg(message)
}

func (s *serverStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if err == nil && s.inMessages && s.info.IsClientStream {
		s.messages.take(message, s.protobuf)
	}
	return err
}
