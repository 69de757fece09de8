package rovegrpc

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"rove.example/rove/client"
)

// server is what a connection's target says of the other side.
type server struct {
	host     string
	audience client.Audience
}

// serverOf trusts only targets that name a private host. Other resolvers may lead anywhere.
func serverOf(conn *grpc.ClientConn) server {
	target, err := url.Parse(conn.CanonicalTarget())
	if err != nil {
		return server{audience: client.Anyone}
	}
	host := strings.TrimPrefix(target.Path, "/")
	switch target.Scheme {
	case "unix", "unix-abstract":
		return server{host, client.Insiders}
	case "dns", "passthrough":
		return server{host, client.AudienceAt(host)}
	}
	return server{host, client.Anyone}
}

// outgoing returns the request's metadata with the caller's past, which it joins with any token that a gateway has copied there.
func (r *replies) outgoing(ctx context.Context, rove *client.Client, to server) metadata.MD {
	request, ok := metadata.FromOutgoingContext(ctx)
	if !ok {
		request = metadata.MD{}
	}
	past := rove.ShortPast(ctx)
	if copied := request[MetadataKey]; len(copied) > 0 {
		past = client.TokenOf(rove.Import(context.Background(), copied...)).Join(past)
	}
	for _, key := range [...]string{MetadataKey, messagesKey, referenceKey, noteKey} {
		delete(request, key)
	}
	request.Set(libraryKey, "call")
	if text := rove.RequestHeader(past, to.audience); text != "" {
		request.Set(MetadataKey, text)
	}
	if rove.SendsBaggage(to.host) {
		r.baggage = &baggage{rove, past}
		r.baggage.putIn(request)
	}
	return request
}

// replies absorbs each token of a call's headers and trailers once, whichever way it is seen.
type replies struct {
	take func(texts ...string)
	lose func(cause error)

	baggage   *baggage     // nil unless the server is a baggage host
	wireBytes atomic.Int64 // the size of the latest message, uncompressed and with its frame; 0 without DialOptions

	mu   sync.Mutex
	last string
}

type repliesKey struct{}

// sending returns the context for a call with the metadata.
func (r *replies) sending(ctx context.Context, request metadata.MD) context.Context {
	return metadata.NewOutgoingContext(context.WithValue(ctx, repliesKey{}, r), request)
}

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
type attempts struct{}

// TagRPC puts the token in the baggage again, since OpenTelemetry's handler replaces that after all interceptors.
func (attempts) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	if call, ours := ctx.Value(repliesKey{}).(*replies); ours && call.baggage != nil {
		if request, ok := metadata.FromOutgoingContext(ctx); ok {
			call.baggage.putIn(request)
			return metadata.NewOutgoingContext(ctx, request)
		}
	}
	return ctx
}

func (attempts) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (attempts) HandleConn(context.Context, stats.ConnStats)                       {}

// HandleRPC waits for an attempt's end, since a trailer can arrive long before the messages ahead of it are read.
func (attempts) HandleRPC(ctx context.Context, event stats.RPCStats) {
	call, ours := ctx.Value(repliesKey{}).(*replies)
	if message, received := event.(*stats.InPayload); ours && received {
		call.wireBytes.Store(int64(frameHeaderBytes + message.Length))
	}
	if end, ended := event.(*stats.End); ours && ended && !abandoned(ctx, end.Error) {
		if call.absorb(end.Trailer); len(end.Trailer["content-type"]) > 0 { // so it has had no header, and may be retried
			call.doubtIfPlain(end.Trailer)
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
		call := &replies{take: func(texts ...string) { rove.Absorb(ctx, texts...) }, lose: func(cause error) { rove.LoseAt(ctx, conn.Target(), cause) }}
		sent := call.sending(ctx, call.outgoing(ctx, rove, serverOf(conn)))
		var header, trailer metadata.MD
		err := invoke(sent, method, request, response, conn, append([]grpc.CallOption{grpc.Header(&header), grpc.Trailer(&trailer)}, options...)...)
		if !abandoned(ctx, err) {
			call.absorb(header) // a server under the HTTP middleware has its token there
			call.doubtIfPlain(header, trailer)
		}
		call.end(header, trailer, err)
		return err
	}
}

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
