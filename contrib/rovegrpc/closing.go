package rovegrpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
)

// A half-close has no room for a token, and a server with no interceptor would take one more message for data.
// So a caller that has news sends it just before, in a call to a method that no server has.
const (
	closingMethod = "/rove.Streams/Closing"
	// streamKey names a stream, in its request and in that call.
	streamKey = "rove-stream-id"
	// closedKey, in a stream's trailer, says that the news came.
	closedKey = "rove-closed"

	// closingTries and closingTime bound the search for the stream's server among those that a connection takes turns with.
	closingTries = 64
	closingTime  = time.Second
	// A server keeps news for so many streams that it does not know, and for so long, since one may be just about to start.
	maxUnclaimed      = 1024
	maxUnclaimedBytes = 16 << 10
	unclaimedTime     = 10 * time.Second
)

var errHalfClose = errors.New("a stream's handler did not get the events that its caller emitted between its last message and CloseSend")

// closer sends a stream's last news.
type closer struct {
	ctx  context.Context // has the stream's metadata, by which a balancer may choose its server
	conn *grpc.ClientConn
	open grpc.Streamer
}

func (c closer) send(text string, stream *replies) {
	request, _ := metadata.FromOutgoingContext(c.ctx)
	request.Set(MetadataKey, text)
	ctx, cancel := context.WithTimeout(metadata.NewOutgoingContext(c.ctx, request), closingTime)
	defer cancel()
	for range closingTries {
		call := &replies{take: func(string) {}}
		s, err := c.open(context.WithValue(ctx, repliesKey{}, call), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, c.conn, closingMethod)
		if err != nil {
			return
		}
		_ = s.CloseSend()
		_ = s.RecvMsg(&encoded{}) // any answer shows that the server has seen the call
		if call.server.Load() == stream.server.Load() || ctx.Err() != nil {
			return
		}
	}
}

// closings has the last news of the streams that this process serves, by their names.
var closings = closingTable{streams: map[string]*closing{}}

type closingTable struct {
	mu        sync.Mutex
	streams   map[string]*closing
	unclaimed int
}

type closing struct {
	claimed bool // guarded by the table
	text    atomic.Pointer[string]
}

// streamName takes the last value, since a gateway may have copied its caller's.
func streamName(ctx context.Context) string {
	names := metadata.ValueFromIncomingContext(ctx, streamKey)
	if len(names) == 0 {
		return ""
	}
	return names[len(names)-1]
}

// claim returns the place where a stream's news arrives, until release is called.
func (t *closingTable) claim(name string) (_ *closing, release func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.streams[name]
	if c == nil {
		c = &closing{}
		t.streams[name] = c
	}
	c.claimed = true
	return c, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.streams[name] == c {
			delete(t.streams, name)
		}
	}
}

func (t *closingTable) deliver(name, text string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.streams[name]
	if c == nil {
		if t.unclaimed == maxUnclaimed || len(name)+len(text) > maxUnclaimedBytes {
			return
		}
		c = &closing{}
		t.streams[name] = c
		t.unclaimed++
		time.AfterFunc(unclaimedTime, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.unclaimed--
			if !c.claimed {
				delete(t.streams, name)
			}
		})
	}
	c.text.Store(&text)
}

// closingCalls sees the calls to closingMethod. Interceptors don't, since gRPC refuses an unknown method first.
type closingCalls struct{ quiet }

func (closingCalls) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	if info.FullMethodName == closingMethod {
		if texts := metadata.ValueFromIncomingContext(ctx, MetadataKey); len(texts) > 0 {
			closings.deliver(streamName(ctx), texts[0])
		}
	}
	return ctx
}
