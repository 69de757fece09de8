package rovegrpc

import (
	"context"
	"net/url"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"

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
	if text := rove.RequestHeader(past, to); text != "" {
		return metadata.AppendToOutgoingContext(ctx, MetadataKey, text)
	}
	return ctx
}

// replies absorbs each token of a call's headers and trailers once, whichever way it is seen.
type replies struct {
	rove *client.Client
	ctx  context.Context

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
		r.rove.Absorb(r.ctx, text)
	}
}

// attempts sees the trailer of every attempt of a call. Interceptors see only the last one's.
type attempts struct{}

func (attempts) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (attempts) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (attempts) HandleConn(context.Context, stats.ConnStats)                       {}

// HandleRPC waits for an attempt's end, since a trailer can arrive long before the messages ahead of it are read.
func (attempts) HandleRPC(ctx context.Context, event stats.RPCStats) {
	end, ended := event.(*stats.End)
	call, ours := ctx.Value(repliesKey{}).(*replies)
	if ended && ours {
		call.absorb(end.Trailer)
	}
}

// UnaryClient sends the caller's past, and adds the handler's to the caller's flow.
func UnaryClient(rove *client.Client) grpc.UnaryClientInterceptor {
	return func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		call := &replies{rove: rove, ctx: ctx}
		ctx = outgoing(context.WithValue(ctx, repliesKey{}, call), rove, rove.Past(ctx), serverOf(conn))
		var trailer metadata.MD
		err := invoke(ctx, method, request, response, conn, append([]grpc.CallOption{grpc.Trailer(&trailer)}, options...)...)
		call.absorb(trailer)
		return err
	}
}

// StreamClient is UnaryClient for streams. The caller's flow grows with each message received, and at the stream's end.
func StreamClient(rove *client.Client) grpc.StreamClientInterceptor {
	return func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		past, to := rove.Past(ctx), serverOf(conn)
		s := &clientStream{desc: desc, replies: replies{rove: rove, ctx: ctx}, messages: messages{rove: rove, ctx: ctx, to: to, sent: past}}
		ctx = outgoing(context.WithValue(ctx, repliesKey{}, &s.replies), rove, past, to)
		var err error
		s.ClientStream, err = open(metadata.AppendToOutgoingContext(ctx, messagesKey, "1"), desc, conn, method, options...)
		if err != nil {
			return nil, err
		}
		return s, nil
	}
}

type clientStream struct {
	grpc.ClientStream
	desc     *grpc.StreamDesc
	replies  replies
	messages messages

	header     sync.Once
	inMessages bool // the server knows of tokens in messages
	protobuf   bool
}

func (s *clientStream) SendMsg(message any) error {
	if s.desc.ClientStreams {
		return s.messages.send(message, s.ClientStream.SendMsg)
	}
	return s.ClientStream.SendMsg(message)
}

func (s *clientStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	s.header.Do(func() {
		header, _ := s.Header() // with an error there is none, and RecvMsg has returned that error
		s.inMessages, s.protobuf = len(header[messagesKey]) > 0, isProtobuf(header)
		s.replies.absorb(header)
	})
	if err == nil && s.inMessages && s.desc.ServerStreams {
		s.messages.take(message, s.protobuf)
	}
	if err != nil || !s.desc.ServerStreams {
		s.replies.absorb(s.Trailer())
	}
	return err
}
