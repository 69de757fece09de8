// Package rovegrpc carries rove's causal context through gRPC calls, in both directions.
//
//	server := grpc.NewServer(rovegrpc.ServerOptions(rove)...)
//	conn, err := grpc.NewClient(target, append(rovegrpc.DialOptions(rove), credentials)...)
//
// The caller's past goes in the request's metadata. The handler's comes back in
// the trailer, also with an error, and on a stream in the header too. Metadata
// cannot go with each message of a stream: to order those, put
// [client.Client.Export] in a field of the message.
package rovegrpc

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"rove.example/rove/client"
)

// MetadataKey is the metadata entry that carries a token.
const MetadataKey = "rove-context"

// ServerOptions installs both server interceptors.
func ServerOptions(rove *client.Client) []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(UnaryServer(rove)), grpc.ChainStreamInterceptor(StreamServer(rove))}
}

// DialOptions installs both client interceptors.
func DialOptions(rove *client.Client) []grpc.DialOption {
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(UnaryClient(rove)), grpc.WithChainStreamInterceptor(StreamClient(rove))}
}

func incoming(ctx context.Context, rove *client.Client) context.Context {
	return rove.Import(ctx, metadata.ValueFromIncomingContext(ctx, MetadataKey)...)
}

func outgoing(ctx context.Context, rove *client.Client) context.Context {
	if text := rove.Header(ctx); text != "" {
		return metadata.AppendToOutgoingContext(ctx, MetadataKey, text)
	}
	return ctx
}

func reply(ctx context.Context, rove *client.Client) metadata.MD {
	if text := rove.Header(ctx); text != "" {
		return metadata.Pairs(MetadataKey, text)
	}
	return nil
}

// UnaryServer gives each handler a flow that follows the caller's events.
func UnaryServer(rove *client.Client) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		ctx = incoming(ctx, rove)
		response, err := handler(ctx, request)
		_ = grpc.SetTrailer(ctx, reply(ctx, rove)) // fails only if the caller is gone
		return response, err
	}
}

// UnaryClient sends the caller's past, and adds the handler's to the caller's flow.
func UnaryClient(rove *client.Client) grpc.UnaryClientInterceptor {
	return func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		var trailer metadata.MD
		options = append([]grpc.CallOption{grpc.Trailer(&trailer)}, options...)
		err := invoke(outgoing(ctx, rove), method, request, response, conn, options...)
		rove.Absorb(ctx, trailer.Get(MetadataKey)...)
		return err
	}
}

// StreamServer is UnaryServer for streams.
func StreamServer(rove *client.Client) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		s := &serverStream{ServerStream: stream, ctx: incoming(stream.Context(), rove), rove: rove}
		err := handler(service, s)
		stream.SetTrailer(reply(s.ctx, rove))
		return err
	}
}

type serverStream struct {
	grpc.ServerStream
	ctx    context.Context
	rove   *client.Client
	header sync.Once
}

func (s *serverStream) Context() context.Context { return s.ctx }

// stamp adds the token to the header. If the header has already left, the trailer still has it.
func (s *serverStream) stamp() { s.header.Do(func() { _ = s.SetHeader(reply(s.ctx, s.rove)) }) }

func (s *serverStream) SendHeader(header metadata.MD) error {
	s.stamp()
	return s.ServerStream.SendHeader(header)
}

func (s *serverStream) SendMsg(message any) error {
	s.stamp()
	return s.ServerStream.SendMsg(message)
}

// StreamClient is UnaryClient for streams. The caller's flow grows with the first message received, and at the stream's end.
func StreamClient(rove *client.Client) grpc.StreamClientInterceptor {
	return func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(outgoing(ctx, rove), desc, conn, method, options...)
		if err != nil {
			return nil, err
		}
		return &clientStream{ClientStream: stream, ctx: ctx, rove: rove, oneReply: !desc.ServerStreams}, nil
	}
}

type clientStream struct {
	grpc.ClientStream
	ctx      context.Context
	rove     *client.Client
	oneReply bool
	header   sync.Once
}

func (s *clientStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	s.header.Do(func() {
		header, _ := s.Header() // with an error there is none, and RecvMsg has returned that error
		s.rove.Absorb(s.ctx, header.Get(MetadataKey)...)
	})
	if err != nil || s.oneReply {
		s.rove.Absorb(s.ctx, s.Trailer().Get(MetadataKey)...)
	}
	return err
}
