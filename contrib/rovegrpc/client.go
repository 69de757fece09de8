package rovegrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"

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
		var header, trailer metadata.MD
		err := invoke(ctx, method, request, response, conn, append([]grpc.CallOption{grpc.Header(&header), grpc.Trailer(&trailer)}, options...)...)
		call.end(header, trailer, err)
		return err
	}
}

// end takes the trailer of a call with one reply. If gRPC can't read that reply, it does not wait for the trailer.
func (r *replies) end(header, trailer metadata.MD, err error) {
	r.absorb(trailer)
	if code := status.Code(err); len(header) > 0 && len(trailer) == 0 && (code == codes.ResourceExhausted || code == codes.Internal) {
		r.rove.Lose(r.ctx, fmt.Errorf("a reply could not be read: %w", err))
	}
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
		s := &clientStream{desc: desc, protobuf: sendsProtobuf(options), replies: replies{rove: rove, ctx: ctx}, messages: messages{rove: rove, ctx: ctx, to: to, sent: past}}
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
	protobuf bool
	replies  replies
	messages messages

	taking     sync.Once
	header     metadata.MD
	inMessages bool // the server has said that it puts tokens in messages
}

func (s *clientStream) SendMsg(message any) error {
	if s.desc.ClientStreams && s.protobuf {
		return s.messages.send(s.ClientStream, message)
	}
	return s.ClientStream.SendMsg(message)
}

var errHalfClose = errors.New("a stream's caller has events that followed its last message, and CloseSend can carry no token")

func (s *clientStream) CloseSend() error {
	if s.desc.ClientStreams && s.protobuf && s.messages.news().String() != "" {
		s.messages.rove.Lose(client.Fork(s.messages.ctx), errHalfClose) // only reports it, since the caller has lost nothing
	}
	return s.ClientStream.CloseSend()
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
	})
}

func (s *clientStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	s.takeHeader(err == nil && s.desc.ServerStreams)
	switch {
	case !s.desc.ServerStreams:
		s.replies.end(s.header, s.Trailer(), err)
	case err != nil:
		s.replies.absorb(s.Trailer())
	default:
		s.messages.take(message, s.protobuf, s.inMessages)
	}
	return err
}
