package rovegrpc_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/apipb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rove.example/rove/client"
	"rove.example/rove/contrib/rovegrpc"
	"rove.example/rove/internal/verify/known"
)

// keySpy learns the key of a look-up.
type keySpy struct {
	context.Context
	key any
}

func (s *keySpy) Value(key any) any { s.key = key; return nil }

// sendBareHeader sends the header on gRPC's own stream, as an outer interceptor would.
func sendBareHeader(stream grpc.ServerStream) error {
	var spy keySpy
	grpc.ServerTransportStreamFromContext(&spy)
	return stream.Context().Value(spy.key).(grpc.ServerTransportStream).SendHeader(nil)
}

// paysAfterABareHeader sends a header that passes the interceptor by, pays, and sends a message.
func paysAfterABareHeader(message func(grpc.ServerStream) any) func(*conversation, grpc.ServerStream) error {
	return func(c *conversation, stream grpc.ServerStream) error {
		err := sendBareHeader(stream)
		c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
		return errors.Join(err, stream.SendMsg(message(stream)), stream.RecvMsg(&wrapperspb.StringValue{}))
	}
}

// reconnect has the caller talk to a server with these options alone.
func (c *conversation) reconnect(handle func(*conversation, grpc.ServerStream) error, options ...grpc.ServerOption) {
	options = append(options, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return handle(c, stream) }))
	c.conn.Close()
	c.conn = c.dial(rovegrpc.DialOptions(c.caller), c.serve(grpc.NewServer(options...)))
}

func TestAPreparedMessageAfterAHeaderThatPassesTheInterceptorByKeepsItsEdge(t *testing.T) {
	for _, compressor := range []string{"", gzip.Name} {
		c := converse(t, paysAfterABareHeader(func(s grpc.ServerStream) any { return prepared(s) }))
		stream := must(c.conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/Parcels/Talk", grpc.UseCompressor(compressor)))
		var reply wrapperspb.StringValue
		if err := stream.RecvMsg(&reply); err != nil || !proto.Equal(&reply, wrapperspb.String("news")) {
			t.Fatal(&reply, err)
		}
		c.caller.Emit(c.ctx, "parcel", "P1", "released")
		c.wantReleaseAfter("paid")
	}
}

func TestATypeWithNoUnknownFieldsAfterAHeaderThatPassesTheInterceptorBy(t *testing.T) {
	for name, test := range map[string]struct {
		message, into any
		plain         bool
		past          string
	}{
		"sent":                         {&bareMessage{}, &wrapperspb.StringValue{}, false, "paid"},
		"received":                     {&wrapperspb.StringValue{}, &bareMessage{}, false, "paid"},
		"both":                         {&bareMessage{}, &bareMessage{}, false, "paid"},
		"received from a plain server": {&bareMessage{}, &bareMessage{}, true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			handle := paysAfterABareHeader(func(grpc.ServerStream) any { return test.message })
			c := converse(t, handle)
			if test.plain {
				c.reconnect(handle)
			}
			must(0, c.open().RecvMsg(test.into))
			c.caller.Emit(c.ctx, "parcel", "P1", "released")
			c.wantReleaseAfter(test.past)
		})
	}
}

// stringCodec takes one type, under protobuf's name.
type stringCodec struct{ gogoCodec }

func (stringCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(*wrapperspb.StringValue)) }

func TestAPreparedMessageThatItsCodecCannotExtendMakesItsKeysUnsure(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		err := stream.RecvMsg(&wrapperspb.StringValue{})
		c.callee.Emit(stream.Context(), "parcel", "P1", "released")
		return err
	})
	stream := must(c.conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/Parcels/Talk", grpc.ForceCodec(stringCodec{})))
	c.caller.Emit(c.ctx, "parcel", "P1", "paid")
	must(0, stream.SendMsg(prepared(stream)))
	c.receive(stream, 1)
	c.wantReleaseAfter("missing")
}

// pastBehindAnInterceptor returns the past of a release after a header, a payment, and a message that can get no token.
// The server must report a loss just if that is empty.
func pastBehindAnInterceptor(t *testing.T, sendHeader func(grpc.ServerStream) error, options func(*client.Client, grpc.StreamServerInterceptor) []grpc.ServerOption) string {
	c := converse(t, nil)
	wrapping := func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		return next(service, struct{ grpc.ServerStream }{stream})
	}
	c.reconnect(func(c *conversation, stream grpc.ServerStream) error {
		err := sendHeader(stream)
		c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
		return errors.Join(err, stream.SendMsg(&bareMessage{}), stream.RecvMsg(&wrapperspb.StringValue{}))
	}, options(c.callee, wrapping)...)
	stream := c.open()
	c.receive(stream, 1)
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	past := c.pastOfRelease()
	must(0, stream.CloseSend())
	c.receive(stream, 1) // the end
	if reported := c.callee.Stats().Forgotten > 0; reported != (past == "") {
		t.Errorf("the release follows %q, and the server has reported a loss: %v", past, reported)
	}
	return past
}

func installedSecond(rove *client.Client, other grpc.StreamServerInterceptor) []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainStreamInterceptor(other, rovegrpc.StreamServer(rove))}
}

func TestATypeWithNoUnknownFieldsKeepsItsEdgeThroughAnotherInterceptor(t *testing.T) {
	if past := pastBehindAnInterceptor(t, func(stream grpc.ServerStream) error {
		return grpc.ServerTransportStreamFromContext(stream.Context()).SendHeader(nil)
	}, installedSecond); past != "missing" {
		t.Errorf("the release follows %q", past)
	}
}

func TestAMessageWithNoTokenKeepsItsEdgeAfterAnOuterInterceptorsHeader(t *testing.T) {
	listedFirst := func(rove *client.Client, other grpc.StreamServerInterceptor) []grpc.ServerOption {
		return append([]grpc.ServerOption{grpc.ChainStreamInterceptor(other)}, rovegrpc.ServerOptions(rove)...)
	}
	if past := pastBehindAnInterceptor(t, sendBareHeader, listedFirst); past != "paid" {
		t.Errorf("the release follows %q", past)
	}
	pastBehindAnInterceptor(t, sendBareHeader, installedSecond) // which is reported
}

var laterInterceptor = grpc.WithChainStreamInterceptor(
	func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		return open(ctx, desc, conn, method, options...)
	})

func TestATokenThatItsTypeDropsIsNoticedHoweverTheCallerIsSetUp(t *testing.T) {
	for _, alone := range []bool{false, true} {
		for past, later := range map[string]grpc.DialOption{"paid": grpc.EmptyDialOption{}, "missing": laterInterceptor} {
			t.Run(fmt.Sprint(past, alone), func(t *testing.T) {
				c := converse(t, paysAfterABareHeader(func(stream grpc.ServerStream) any {
					if kind := metadata.ValueFromIncomingContext(stream.Context(), "content-type"); kind[0] != "application/grpc" {
						t.Errorf("the content type is %q", kind)
					}
					return &wrapperspb.StringValue{}
				}))
				options := rovegrpc.DialOptions(c.caller)
				if alone {
					options = []grpc.DialOption{grpc.WithStreamInterceptor(rovegrpc.StreamClient(c.caller))}
				}
				c.conn.Close()
				c.conn = c.dial(append(options, later), c.conn.Target())
				must(0, c.open().RecvMsg(&bareMessage{}))
				c.caller.Emit(c.ctx, "parcel", "P1", "released")
				c.wantReleaseAfter(past)
			})
		}
	}
}

func pastAfterANewerField(t *testing.T, more ...grpc.DialOption) string {
	c := converse(t, nil)
	c.reconnect(func(_ *conversation, stream grpc.ServerStream) error {
		return stream.SendMsg(&apipb.Api{Version: "a field that the caller's type lacks"})
	})
	c.conn.Close()
	c.conn = c.dial(append(rovegrpc.DialOptions(c.caller), more...), c.conn.Target())
	must(0, c.open().RecvMsg(&bareMessage{}))
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	return c.pastOfRelease()
}

func TestAPlainServersNewerFieldLeavesATypeWithNoUnknownFieldsSure(t *testing.T) {
	if past := pastAfterANewerField(t); past != "" {
		t.Errorf("the release follows %q", past)
	}
}

func TestAPlainServersNewerFieldLeavesACallerWithALaterInterceptorSure(t *testing.T) {
	var broken error
	if pastAfterANewerField(t, laterInterceptor) != "" {
		broken = errors.New("the release is unsure, though no token was sent")
	}
	known.Bug(t, broken, "the release is unsure")
}
