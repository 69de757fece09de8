package rovegrpc_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rove.example/rove/client"
	"rove.example/rove/contrib/rovegrpc"
	"rove.example/rove/internal/verify/streamtest"
)

// conversation is one call between two processes, about the parcel P1.
type conversation struct {
	t              *testing.T
	node           *streamtest.Node
	caller, callee *client.Client
	ctx            context.Context
	conn           *grpc.ClientConn
}

func converse(t *testing.T, handle func(c *conversation, stream grpc.ServerStream) error) *conversation {
	c := &conversation{t: t, node: streamtest.Start(t, 1), ctx: client.Fork(t.Context())}
	for _, rove := range []**client.Client{&c.caller, &c.callee} {
		*rove = must(client.New(client.Options{Nodes: []string{c.node.URL}, OnError: func(error) {}}))
		t.Cleanup(func() { _ = (*rove).Close(t.Context()) })
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := grpc.NewServer(append(rovegrpc.ServerOptions(c.callee),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return handle(c, stream) }))...)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	c.conn = must(grpc.NewClient(listener.Addr().String(), append(rovegrpc.DialOptions(c.caller),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(retries))...))
	t.Cleanup(func() { c.conn.Close() })
	return c
}

func (c *conversation) open() grpc.ClientStream {
	return must(c.conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/Parcels/Talk"))
}

func (c *conversation) pastOfRelease() string {
	if err := errors.Join(c.caller.Flush(c.ctx), c.callee.Flush(c.ctx)); err != nil {
		c.t.Fatal(err)
	}
	return strings.Join(c.node.Past("P1", "released"), " ")
}

func (c *conversation) wantReleaseAfter(want string) {
	c.t.Helper()
	if past := c.pastOfRelease(); past != want {
		c.t.Errorf("the release follows %q, and not %q", past, want)
	}
}

// gogoMessage has a field that protobuf's own reflection panics on, and encodes itself.
type gogoMessage struct {
	Inner            uint16 `protobuf:"varint,1,opt,name=inner,casttype=uint16"`
	XXX_unrecognized []byte //nolint:revive // the generator's name
}

func (m *gogoMessage) Reset()       { *m = gogoMessage{} }
func (*gogoMessage) String() string { return "" }
func (*gogoMessage) ProtoMessage()  {}
func (m *gogoMessage) Marshal() ([]byte, error) {
	return append([]byte{10, 0}, m.XXX_unrecognized...), nil
}
func (m *gogoMessage) Unmarshal(b []byte) error {
	m.XXX_unrecognized = append([]byte(nil), b[2+b[1]:]...)
	return nil
}

type gogoCodec struct{}

func (gogoCodec) Name() string { return "proto" }
func (gogoCodec) Marshal(m any) ([]byte, error) {
	return m.(interface{ Marshal() ([]byte, error) }).Marshal()
}
func (gogoCodec) Unmarshal(b []byte, m any) error { return m.(*gogoMessage).Unmarshal(b) }

func TestGogoMessages(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		var request wrapperspb.StringValue
		err := stream.RecvMsg(&request)
		c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
		return errors.Join(err, stream.SendMsg(wrapperspb.String("paid")))
	})
	stream := must(c.conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/Parcels/Talk", grpc.ForceCodec(gogoCodec{})))
	c.caller.Emit(c.ctx, "parcel", "P1", "cleared")
	var reply gogoMessage
	if err := errors.Join(stream.SendMsg(&gogoMessage{}), stream.RecvMsg(&reply)); err != nil || len(reply.XXX_unrecognized) > 0 {
		t.Fatalf("%q, %v", reply.XXX_unrecognized, err)
	}
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	if past, there := c.pastOfRelease(), c.node.Past("P1", "paid"); past != "cleared paid" || len(there) != 1 {
		t.Errorf("the release follows %q, and the payment %q", past, there)
	}
}

func prepared(stream interface {
	Context() context.Context
	SendMsg(any) error
	RecvMsg(any) error
}) *grpc.PreparedMsg {
	var message grpc.PreparedMsg
	return must(&message, message.Encode(stream, wrapperspb.String("news")))
}

func TestPreparedMessagesCarryOrder(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		err := stream.RecvMsg(&wrapperspb.StringValue{})
		c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
		return errors.Join(err, stream.SendMsg(prepared(stream)), stream.RecvMsg(&wrapperspb.StringValue{}))
	})
	stream := c.open()
	c.caller.Emit(c.ctx, "parcel", "P1", "cleared")
	var reply wrapperspb.StringValue
	if err := errors.Join(stream.SendMsg(prepared(stream)), stream.RecvMsg(&reply)); err != nil || reply.String() != wrapperspb.String("news").String() {
		t.Fatal(&reply, err)
	}
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	if past, there := c.pastOfRelease(), c.node.Past("P1", "paid"); past != "cleared paid" || strings.Join(there, " ") != "cleared" {
		t.Errorf("the release follows %q, and the payment %q", past, there)
	}
}

func TestAHeaderCarriesOrder(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
		return errors.Join(stream.SendHeader(nil), stream.RecvMsg(&wrapperspb.StringValue{}))
	})
	must(c.open().Header())
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	c.wantReleaseAfter("paid")
}

func TestStreamsAreRetried(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		if len(metadata.ValueFromIncomingContext(stream.Context(), "grpc-previous-rpc-attempts")) > 0 {
			return stream.SendMsg(wrapperspb.String("done"))
		}
		c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
		must(0, grpc.SetTrailer(stream.Context(), metadata.Pairs("load", "high"))) // looks the stream up, as grpc.SendHeader does
		return status.Error(codes.Unavailable, "busy")
	})
	if err := c.open().RecvMsg(&wrapperspb.StringValue{}); err != nil {
		t.Fatal(err)
	}
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	c.wantReleaseAfter("paid")
}

func TestAReplyThatCannotBeReadMarksItsCaller(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		err := stream.SendHeader(nil)
		c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
		defer func() { <-stream.Context().Done() }()
		return errors.Join(err, stream.SendMsg(wrapperspb.String("paid")))
	})
	err := c.conn.Invoke(c.ctx, "/Parcels/Pay", wrapperspb.String(""), &wrapperspb.StringValue{}, grpc.MaxCallRecvMsgSize(1))
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	if past := c.pastOfRelease(); status.Code(err) != codes.ResourceExhausted || past != "missing" {
		t.Errorf("after %v, the release follows %q", err, past)
	}
}

func TestAHalfCloseCarriesOrder(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		_ = stream.RecvMsg(&wrapperspb.StringValue{}) // the end
		c.callee.Emit(stream.Context(), "parcel", "P1", "released")
		return stream.SendMsg(wrapperspb.String("released"))
	})
	stream := c.open()
	c.caller.Emit(c.ctx, "parcel", "P1", "paid")
	if err := errors.Join(stream.CloseSend(), stream.RecvMsg(&wrapperspb.StringValue{})); err != nil {
		t.Fatal(err)
	}
	c.wantReleaseAfter("paid")
}

func TestACancelledStreamLeavesItsUnreadTrailer(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		defer c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
		return stream.SendMsg(wrapperspb.String("accepted"))
	})
	arrived, ended := watch[*stats.InTrailer]{make(chan struct{})}, watch[*stats.End]{make(chan struct{})}
	conn := c.dial(append(rovegrpc.DialOptions(c.caller), grpc.WithStatsHandler(arrived), grpc.WithStatsHandler(ended)), c.conn.Target())
	ctx, cancel := context.WithCancel(c.ctx)
	c.receive(must(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/Parcels/Pay")), 1)
	<-arrived.seen
	cancel()
	<-ended.seen
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	c.wantReleaseAfter("")
}

// watch is a stats handler that tells of one event of a kind.
type watch[Event stats.RPCStats] struct{ seen chan struct{} }

func (watch[_]) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (watch[_]) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (watch[_]) HandleConn(context.Context, stats.ConnStats)                       {}
func (w watch[Event]) HandleRPC(_ context.Context, event stats.RPCStats) {
	if _, ok := event.(Event); ok {
		close(w.seen)
	}
}

func TestAPreparedMessageAfterAHeaderSentByItsContextKeepsItsEdge(t *testing.T) {
	for name, test := range map[string]struct {
		message func(grpc.ServerStream) any
		into    any
		past    string
	}{
		"prepared":                  {func(s grpc.ServerStream) any { return prepared(s) }, &wrapperspb.StringValue{}, "paid"},
		"sent with no unknowns":     {func(grpc.ServerStream) any { return &bareMessage{} }, &wrapperspb.StringValue{}, "paid"},
		"received with no unknowns": {func(grpc.ServerStream) any { return wrapperspb.String("news") }, &bareMessage{}, "paid"},
	} {
		t.Run(name, func(t *testing.T) {
			c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
				err := grpc.SendHeader(stream.Context(), nil)
				c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
				return errors.Join(err, stream.SendMsg(test.message(stream)), stream.RecvMsg(&wrapperspb.StringValue{}))
			})
			must(0, c.open().RecvMsg(test.into))
			c.caller.Emit(c.ctx, "parcel", "P1", "released")
			c.wantReleaseAfter(test.past)
		})
	}
}
