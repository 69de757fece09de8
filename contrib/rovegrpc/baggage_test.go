package rovegrpc_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rove.example/rove/contrib/rovegrpc"
)

var kindsOfCall = map[string]func(*conversation){
	"unary": func(c *conversation) {
		_ = c.conn.Invoke(c.ctx, "/Parcels/Pay", wrapperspb.String(""), &wrapperspb.StringValue{}) // an error is an answer too
	},
	"stream": func(c *conversation) { c.receive(c.open(), 1) },
	"stream's header first": func(c *conversation) {
		stream := c.open()
		must(stream.Header())
		c.receive(stream, 1)
	},
}

// forEachAnswer runs a test for each kind of call to a baggage host, with a reply and with an error.
func forEachAnswer(t *testing.T, test func(t *testing.T, call func(*conversation), answer func(grpc.ServerStream) error)) {
	t.Setenv("ROVE_BAGGAGE_HOSTS", "127.0.0.1")
	for kind, call := range kindsOfCall {
		t.Run(kind, func(t *testing.T) {
			test(t, call, func(s grpc.ServerStream) error { return s.SendMsg(wrapperspb.String("")) })
		})
		t.Run(kind+" refused with a header", func(t *testing.T) {
			test(t, call, func(s grpc.ServerStream) error {
				return errors.Join(s.SetHeader(metadata.Pairs("a", "b")), errors.New("no"))
			})
		})
		t.Run(kind+" refused", func(t *testing.T) {
			test(t, call, func(grpc.ServerStream) error { return errors.New("no") })
		})
	}
}

// propagator replaces a call's baggage, as OpenTelemetry's stats handler does.
type propagator struct{}

func (propagator) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	request, _ := metadata.FromOutgoingContext(ctx)
	request.Set("baggage", "tenant=a")
	return metadata.NewOutgoingContext(ctx, request)
}
func (propagator) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (propagator) HandleConn(context.Context, stats.ConnStats)                       {}
func (propagator) HandleRPC(context.Context, stats.RPCStats)                         {}

func TestACallerSendsBaggageToANamedHost(t *testing.T) {
	forEachAnswer(t, func(t *testing.T, call func(*conversation), answer func(grpc.ServerStream) error) {
		for _, alone := range []bool{false, true} {
			c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
				c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
				return stream.SendMsg(wrapperspb.String(""))
			})
			bank := c.dial(nil, c.conn.Target())
			gateway := c.serve(grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				baggage := strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "baggage"), ",")
				if strings.Count(baggage, "rove=") != 1 || !strings.HasSuffix(baggage, ",tenant=a") {
					t.Errorf("the baggage is %q", baggage)
				}
				ctx := metadata.AppendToOutgoingContext(stream.Context(), "baggage", baggage)
				must(0, bank.Invoke(ctx, "/Bank/Pay", wrapperspb.String(""), &wrapperspb.StringValue{}))
				return answer(stream)
			})))
			options := append([]grpc.DialOption{grpc.WithStatsHandler(propagator{})}, rovegrpc.DialOptions(c.caller)...)
			if alone {
				options = []grpc.DialOption{grpc.WithUnaryInterceptor(rovegrpc.UnaryClient(c.caller)), grpc.WithStreamInterceptor(rovegrpc.StreamClient(c.caller))}
			}
			c.conn.Close()
			c.conn, c.ctx = c.dial(options, gateway), metadata.AppendToOutgoingContext(c.ctx, "baggage", "tenant=a")
			c.caller.Emit(c.ctx, "parcel", "P1", "cleared")
			c.callee.Emit(t.Context(), "parcel", "P2", "cleared")
			c.pastOfRelease() // both now have the cluster's secret
			call(c)
			c.caller.Emit(c.ctx, "parcel", "P1", "released")
			c.wantReleaseAfter("cleared missing")
			if past := fmt.Sprint(c.node.Past("P1", "paid")); past != "[cleared missing]" {
				t.Errorf("the payment follows %s", past)
			}
		}
	})
}

func TestANamedHostWithTheInterceptorsLeavesItsCallerSure(t *testing.T) {
	forEachAnswer(t, func(t *testing.T, call func(*conversation), answer func(grpc.ServerStream) error) {
		for _, past := range []string{"", "paid"} {
			c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
				if past != "" {
					c.callee.Emit(stream.Context(), "parcel", "P1", past)
				}
				return answer(stream)
			})
			call(c)
			c.caller.Emit(c.ctx, "parcel", "P1", "released")
			c.wantReleaseAfter(past)
		}
	})
}

func TestAPlainHostsHeaderAloneLeavesItsCallerUnsure(t *testing.T) {
	t.Setenv("ROVE_BAGGAGE_HOSTS", "127.0.0.1")
	for messages := range 2 {
		for reads := range 3 {
			c := converse(t, nil)
			c.conn.Close()
			c.conn = c.dial(rovegrpc.DialOptions(c.caller), c.serve(grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
				if must(0, s.SetHeader(metadata.Pairs("a", "b"))); messages == 0 {
					return nil
				}
				return s.SendMsg(wrapperspb.String(""))
			}))))
			ctx, cancel := context.WithCancel(c.ctx)
			stream := must(c.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/Parcels/List"))
			must(stream.Header())
			c.caller.Emit(c.ctx, "parcel", "P1", "released")
			c.receive(stream, reads)
			cancel()
			c.receive(stream, 1)
			c.wantReleaseAfter("missing")
		}
	}
}
