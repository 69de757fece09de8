package rovegrpc

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"rove.example/rove/internal/model/halfclose"
)

// Package halfclose describes the call that brings a stream's last token.
const (
	closingMethod = halfclose.Method
	streamKey     = halfclose.StreamKey
	promiseKey    = halfclose.PromiseKey
	retriedKey    = halfclose.RetriedKey
	closedKey     = halfclose.ClosedKey
	closingTime   = halfclose.SearchTime

	// noNews is a text that is not empty, for a token that is.
	noNews = ","
	// firstWave is how long the first call goes alone. Each later wave of calls lasts twice as long, and is up to four times as wide.
	firstWave = 20 * time.Millisecond
	// widestWave leaves most of a connection's streams to the program.
	widestWave = 32
)

var errHalfClose = errors.New("a stream's handler did not get the events that its caller emitted between its last message and CloseSend")

var errNoClosing = errors.New("the call that a stream's caller makes ahead of CloseSend did not come, so the handler may lack its last events")

// closer sends a stream's last news.
type closer struct {
	ctx  context.Context // has the stream's metadata, by which a balancer may choose its server
	conn *grpc.ClientConn
	open grpc.Streamer

	stream   grpc.ClientStream
	promised bool // its server expects the call, and marks the handler if none comes
}

// send returns once the stream's server has the text. Other servers hold the call, so while there is
// no answer it calls again, in the hope that a balancer chooses the right one.
func (c closer) send(text string, stream *replies) {
	if c.ended(stream) {
		return
	}
	request, _ := metadata.FromOutgoingContext(c.ctx)
	request.Set(MetadataKey, text)
	search, end := context.WithTimeout(metadata.NewOutgoingContext(c.ctx, request), closingTime)
	defer end()
	call := func(ctx context.Context) {
		if c.call(ctx, stream) {
			end()
		}
	}
	go call(search)
	for width, length := 0, firstWave; search.Err() == nil && !c.ended(stream); length *= 2 {
		wave, endWave := context.WithCancel(search) // a server would answer at a deadline
		for range width {
			go call(wave)
		}
		select {
		case <-time.After(length):
		case <-search.Done():
		}
		endWave()
		width = min(4*max(width, 1), widestWave)
	}
}

// ended reports whether the stream's attempt needs no news. A retry has them in its request.
func (c closer) ended(stream *replies) bool {
	if ended, known := attemptEnded(c.stream); known {
		return ended
	}
	return stream.trailed.Load()
}

// call reports whether the stream's server has answered, as far as the caller can tell.
func (c closer) call(ctx context.Context, stream *replies) bool {
	call := &replies{take: func(string) {}}
	s, err := c.open(context.WithValue(ctx, repliesKey{}, call), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, c.conn, closingMethod)
	if err != nil { // a server that is stopping knows of a search only by the time that it takes
		return ctx.Err() == nil && (c.promised || status.Code(err) != codes.Unavailable)
	}
	_ = s.CloseSend()
	_ = s.RecvMsg(&encoded{}) // any answer shows that the server has seen the call
	return ctx.Err() == nil && call.server.Load() == stream.server.Load()
}

// closings has the last news of the streams that one server serves, by their names. It is the stats
// handler that sees the calls to closingMethod. Interceptors don't, since gRPC refuses an unknown method first.
type closings struct {
	quiet
	table halfclose.Table
}

type closingsKey struct{}

func streamName(ctx context.Context) string {
	return halfclose.Name(metadata.ValueFromIncomingContext(ctx, streamKey))
}

// retriedNews returns the token of the half-close that a retried stream repeats, or nil.
func retriedNews(ctx context.Context) *string {
	return halfclose.Retried(streamName(ctx), metadata.ValueFromIncomingContext(ctx, retriedKey))
}

// claimClosing returns nil if no news can come.
func claimClosing(ctx context.Context) (_ *halfclose.News, release func()) {
	t, _ := ctx.Value(closingsKey{}).(*closings)
	name := streamName(ctx)
	if t == nil || name == "" {
		return nil, func() {}
	}
	return t.table.Claim(name)
}

func (*closings) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return context.WithValue(ctx, roomKey{}, &room{opened: time.Now()})
}

func (*closings) HandleRPC(ctx context.Context, event stats.RPCStats) {
	switch event.(type) {
	case *stats.Begin:
		countCall(ctx, 1)
	case *stats.End:
		countCall(ctx, -1)
	}
}

// TagRPC holds a call to closingMethod unless its stream is here. A stats handler has no other way to say no.
func (t *closings) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	if info.FullMethodName != closingMethod {
		halfclose.TakeOver(ctx) // before an earlier interceptor can pass a mark on
		return context.WithValue(ctx, closingsKey{}, t)
	}
	if texts := metadata.ValueFromIncomingContext(ctx, MetadataKey); len(texts) > 0 {
		news, release := t.table.Use(streamName(ctx))
		defer release()
		news.Text.Store(&texts[0])
		news.AwaitStream(ctx)
	}
	return ctx
}
