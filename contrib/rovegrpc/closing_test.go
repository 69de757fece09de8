package rovegrpc_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rove.example/rove/client"
	"rove.example/rove/contrib/rovegrpc"
	"rove.example/rove/internal/verify/known"
)

// depot serves uploads of keys, and releases each once its upload has ended. It answers with the keys that it got.
func (c *conversation) depot(options ...grpc.ServerOption) string {
	_, address := c.depotServer(options...)
	return address
}

func (c *conversation) depotServer(options ...grpc.ServerOption) (_ *grpc.Server, address string) {
	server := grpc.NewServer(options...)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Parcels", Streams: []grpc.StreamDesc{{
		StreamName: "Upload", ClientStreams: true,
		Handler: func(_ any, stream grpc.ServerStream) error {
			var keys []string
			for key := new(wrapperspb.StringValue); stream.RecvMsg(key) == nil; {
				keys = append(keys, key.GetValue())
			}
			for _, key := range keys {
				c.callee.Emit(stream.Context(), "parcel", key, "released")
			}
			return stream.SendMsg(wrapperspb.String(strings.Join(keys, ",")))
		},
	}}}, nil)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(server.Stop)
	return server, listener.Addr().String()
}

// dial takes turns among the servers.
func (c *conversation) dial(options []grpc.DialOption, addresses ...string) *grpc.ClientConn {
	var state resolver.State
	for _, address := range addresses {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: address})
	}
	servers := manual.NewBuilderWithScheme("depots")
	servers.InitialState(state)
	conn := must(grpc.NewClient("depots:///", append(options, grpc.WithResolvers(servers), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"round_robin": {}}]}`))...))
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// upload pays after its last message, and returns the past of the release.
func (c *conversation) upload(conn *grpc.ClientConn, key string) string {
	return c.uploadAnd(conn, key, func(ctx context.Context, key string) { c.caller.Emit(ctx, "parcel", key, "paid") })
}

func (c *conversation) uploadAnd(conn *grpc.ClientConn, key string, beforeClosing func(ctx context.Context, key string)) string {
	ctx, got := client.Fork(c.ctx), new(wrapperspb.StringValue)
	stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
	must(0, stream.SendMsg(wrapperspb.String(key)))
	beforeClosing(ctx, key)
	if err := errors.Join(stream.CloseSend(), stream.RecvMsg(got), c.caller.Flush(ctx), c.callee.Flush(ctx)); err != nil || got.GetValue() != key {
		c.t.Fatalf("the handler got %q: %v", got.GetValue(), err)
	}
	return strings.Join(c.node.Past(key, "released"), " ")
}

func TestAHalfCloseFindsItsServer(t *testing.T) {
	c := converse(t, nil)
	addresses := []string{c.depot(rovegrpc.ServerOptions(c.callee)...), c.depot(), c.depot()}
	conn, carried := c.dial(rovegrpc.DialOptions(c.caller), addresses...), 0
	for i := 0; carried < 5; i++ {
		reports := c.caller.Stats().Forgotten
		switch past := c.upload(conn, fmt.Sprint("P", i)); {
		case past == "paid" && c.caller.Stats().Forgotten == reports:
			carried++
		case past != "" || c.caller.Stats().Forgotten == reports || i == 1000:
			t.Fatalf("upload %d follows %q, after %d reports", i, past, reports)
		}
		_ = conn.Invoke(c.ctx, "/Parcels/Turn", wrapperspb.String(""), nil) // so that the next server has its turn
	}
}

// retriedDepot fails the first attempt of each upload at its half-close.
func (c *conversation) retriedDepot(options ...grpc.ServerOption) *grpc.ClientConn {
	var attempts atomic.Int32
	failsFirst := grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if attempts.Add(1)%2 == 0 {
			return handler(service, stream)
		}
		for err := error(nil); err == nil; {
			err = stream.RecvMsg(new(wrapperspb.StringValue))
		}
		return status.Error(codes.Unavailable, "try again")
	})
	conn := must(grpc.NewClient(c.depot(append(rovegrpc.ServerOptions(c.callee), append(options, failsFirst)...)...), append(rovegrpc.DialOptions(c.caller),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(retries))...))
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// gRPC sends a stream's messages and its half-close again, but not the call that went ahead of that.
func TestARetryRepeatsAHalfClosesToken(t *testing.T) {
	c := converse(t, nil)
	conn := c.retriedDepot()
	for _, key := range []string{"P1", "P2"} {
		if past := c.upload(conn, key); past != "paid" {
			t.Errorf("the release of %s follows %q", key, past)
		}
	}
	if past := c.uploadAnd(conn, "P3", func(context.Context, string) {}); past != "" {
		t.Errorf("with no news, the release follows %q", past)
	}
}

func TestARetrysTwoTokensFitWhereOneDoes(t *testing.T) {
	c := converse(t, nil)
	conn := c.retriedDepot(grpc.MaxHeaderListSize(8 << 10))
	fill := func(ctx context.Context) {
		for range 500 {
			c.caller.Emit(ctx, "parcel", rand.Text(), "seen")
		}
	}
	c.ctx = client.Fork(c.ctx)
	fill(c.ctx)
	past := c.uploadAnd(conn, "P1", func(ctx context.Context, key string) {
		fill(ctx)
		c.caller.Emit(ctx, "parcel", key, "paid")
	})
	if !strings.Contains(past, "paid") && !strings.Contains(past, "missing") {
		t.Errorf("the release follows %q", past)
	}
}

func TestAHalfCloseWithNoNewsMakesNoCall(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		err := paysInSecondMessage(c, stream)
		_ = stream.RecvMsg(&wrapperspb.StringValue{}) // the end
		return err
	})
	var calls atomic.Int32
	c.conn = c.dial(append(rovegrpc.DialOptions(c.caller), counting(&calls)), c.conn.Target())
	stream := c.open()
	c.receive(stream, 2)
	must(0, stream.CloseSend())
	if err := stream.RecvMsg(nil); !errors.Is(err, io.EOF) || calls.Load() != 1 || c.caller.Stats().Forgotten > 0 {
		t.Errorf("%d calls and %d reports: %v", calls.Load(), c.caller.Stats().Forgotten, err)
	}
}

// balancer passes each call on to the next of the connections, unless it answers the call itself.
func (c *conversation) balancer(passes func(method string) bool, depots ...*grpc.ClientConn) *grpc.ClientConn {
	var turns atomic.Int64
	balancer := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, in grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(in)
		if !passes(method) {
			return nil
		}
		out, err := depots[int(turns.Add(1))%len(depots)].NewStream(forwarded(in.Context()), &grpc.StreamDesc{ClientStreams: true}, method)
		if err != nil {
			return err
		}
		message := new(wrapperspb.StringValue)
		for in.RecvMsg(message) == nil {
			_ = out.SendMsg(message) // RecvMsg gives the error
		}
		if err := errors.Join(out.CloseSend(), out.RecvMsg(message)); err != nil {
			return err
		}
		in.SetTrailer(out.Trailer())
		return in.SendMsg(message)
	}))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = balancer.Serve(listener) }()
	c.t.Cleanup(balancer.Stop)
	return c.dial(rovegrpc.DialOptions(c.caller), listener.Addr().String())
}

func TestAHalfCloseCarriesOrderThroughABalancer(t *testing.T) {
	c := converse(t, nil)
	var depots []*grpc.ClientConn
	for range 3 {
		depots = append(depots, c.dial(nil, c.depot(rovegrpc.ServerOptions(c.callee)...)))
	}
	conn := c.balancer(func(string) bool { return true }, depots...)
	for i := range 5 {
		if past := c.upload(conn, fmt.Sprint("P", i)); past != "paid" || c.caller.Stats().Forgotten > 0 {
			t.Fatalf("upload %d follows %q, after %d reports", i, past, c.caller.Stats().Forgotten)
		}
	}
}

func TestAProxyThatWithholdsAHalfClosesTokenIsReported(t *testing.T) {
	c := converse(t, nil)
	depot := c.dial(nil, c.depot(rovegrpc.ServerOptions(c.callee)...))
	c.upload(c.balancer(func(method string) bool { return method == "/Parcels/Upload" }, depot), "P1")
	if reports := c.caller.Stats().Forgotten; reports != 1 {
		t.Errorf("there were %d reports", reports)
	}
}

func TestAHalfCloseSeeksNoStreamThatHasEnded(t *testing.T) {
	c := converse(t, func(*conversation, grpc.ServerStream) error { return nil })
	var calls atomic.Int32
	c.conn = c.dial(append(rovegrpc.DialOptions(c.caller), counting(&calls)), c.conn.Target())
	stream := c.open()
	_, _ = stream.Header() // it waits for the trailer, since no header comes
	c.caller.Emit(c.ctx, "parcel", "P1", "paid")
	must(0, stream.CloseSend())
	if calls.Load() > 50 {
		t.Errorf("there were %d calls", calls.Load())
	}
}

// beginStop returns once the caller knows that the server is stopping. gRPC can serve calls before it says that it is ready.
func (c *conversation) beginStop(server *grpc.Server, conn *grpc.ClientConn) {
	for state := conn.GetState(); state != connectivity.Ready; state = conn.GetState() {
		conn.WaitForStateChange(c.ctx, state)
	}
	go server.GracefulStop()
	conn.WaitForStateChange(c.ctx, connectivity.Ready)
}

func TestAServerThatTakesNoMoreCallsMarksItsHandler(t *testing.T) {
	for name, shut := range map[string]func(*conversation, *grpc.Server, *grpc.ClientConn){
		"it is full": func(c *conversation, _ *grpc.Server, conn *grpc.ClientConn) {
			must(conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
		},
		"it is stopping": (*conversation).beginStop,
	} {
		t.Run(name, func(t *testing.T) {
			c := converse(t, nil)
			server, address := c.depotServer(append(rovegrpc.ServerOptions(c.callee), grpc.MaxConcurrentStreams(2))...)
			conn := c.dial(rovegrpc.DialOptions(c.caller), address)
			pay := func(ctx context.Context, key string) { c.caller.Emit(ctx, "parcel", key, "paid") }
			if past := c.upload(conn, "P1"); past != "paid" {
				t.Fatalf("the first release follows %q", past)
			}
			if past := c.uploadAnd(conn, "P2", func(context.Context, string) {}); past != "" {
				t.Errorf("with no news, the release follows %q", past)
			}
			if past := c.uploadAnd(conn, "P3", func(ctx context.Context, key string) { shut(c, server, conn); pay(ctx, key) }); past != "missing" {
				t.Errorf("the release follows %q", past)
			}
		})
	}
}

// readWatch tells of each read of a handler as it begins.
type readWatch struct {
	grpc.ServerStream
	reads func()
}

func (w readWatch) RecvMsg(message any) error {
	w.reads()
	return w.ServerStream.RecvMsg(message)
}

// waitingDepot calls reads before each read, below rove's interceptor.
func (c *conversation) waitingDepot(reads func(), options ...grpc.ServerOption) (*grpc.Server, *grpc.ClientConn) {
	watch := grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		return handler(service, readWatch{stream, reads})
	})
	server, address := c.depotServer(append(rovegrpc.ServerOptions(c.callee), append(options, watch)...)...)
	return server, c.dial(rovegrpc.DialOptions(c.caller), address)
}

// The method has never had such news, so its stream has promised no call.
func TestAHalfCloseCarriesOrderToAServerThatTakesNoMoreCalls(t *testing.T) {
	for _, stops := range []bool{false, true} {
		t.Run(fmt.Sprint("it stops: ", stops), func(t *testing.T) {
			t.Parallel()
			c, reads, limit := converse(t, nil), make(chan struct{}, 2), uint32(1)
			if stops {
				limit = 100
			}
			server, conn := c.waitingDepot(func() { reads <- struct{}{} }, grpc.MaxConcurrentStreams(limit))
			past := c.uploadAnd(conn, "P1", func(ctx context.Context, key string) {
				<-reads
				if <-reads; stops {
					c.beginStop(server, conn)
				}
				c.caller.Emit(ctx, "parcel", key, "paid")
			})
			if past != "missing" {
				t.Errorf("the release follows %q", past)
			}
		})
	}
}

func TestAPauseBeforeAHalfCloseMarksNothingWhereThereIsRoom(t *testing.T) {
	for name, option := range map[string]grpc.ServerOption{
		"below the limit":      grpc.MaxConcurrentStreams(2),
		"on an old connection": grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: 300 * time.Millisecond}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := converse(t, nil)
			_, conn := c.waitingDepot(func() {}, option)
			if past := c.uploadAnd(conn, "P1", func(context.Context, string) { time.Sleep(time.Second) }); past != "" {
				t.Errorf("the release follows %q", past)
			}
		})
	}
}

// Its handler finds the half-close right behind the last message, as if the caller had made no search.
func TestAFirstHalfCloseMarksAHandlerThatIsBehindOnAFullServer(t *testing.T) {
	c, closed := converse(t, nil), make(chan struct{})
	waits := grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		<-closed
		return handler(service, stream)
	})
	conn := c.dial(rovegrpc.DialOptions(c.caller), c.depot(append(rovegrpc.ServerOptions(c.callee), grpc.MaxConcurrentStreams(1), waits)...))
	stream := must(conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
	must(0, stream.SendMsg(wrapperspb.String("P1")))
	c.caller.Emit(c.ctx, "parcel", "P1", "paid")
	must(0, stream.CloseSend())
	close(closed)
	must(0, stream.RecvMsg(new(wrapperspb.StringValue)))
	var broken error
	if c.pastOfRelease() == "" {
		broken = errors.New("the release neither follows the payment nor is marked")
	}
	known.Bug(t, broken)
}

func counting(calls *atomic.Int32) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		calls.Add(1)
		return open(ctx, desc, conn, method, options...)
	})
}

func forwarded(ctx context.Context) context.Context {
	request, _ := metadata.FromIncomingContext(ctx)
	return metadata.NewOutgoingContext(ctx, request)
}

// The server can't tell the pause from a search.
func TestAPauseBeforeAHalfCloseMarksNothingOnAFullServer(t *testing.T) {
	c, reads := converse(t, nil), make(chan struct{}, 2)
	_, conn := c.waitingDepot(func() { reads <- struct{}{} }, grpc.MaxConcurrentStreams(1))
	var broken error
	if c.uploadAnd(conn, "P1", func(context.Context, string) { <-reads; <-reads; time.Sleep(time.Second) }) != "" {
		broken = errors.New("the handler is marked")
	}
	known.Bug(t, broken)
}

// The interceptor stands for a proxy that refuses what it has no route for.
func TestAHalfCloseMarksAHandlerBehindAProxyThatRoutesOnlyItsService(t *testing.T) {
	c := converse(t, nil)
	routes := grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		if !strings.HasPrefix(method, "/Parcels/") {
			return nil, errors.New("no route")
		}
		return open(ctx, desc, conn, method, options...)
	})
	var broken error
	if c.upload(c.dial(append(rovegrpc.DialOptions(c.caller), routes), c.depot(rovegrpc.ServerOptions(c.callee)...)), "P1") == "" {
		broken = errors.New("the release neither follows the payment nor is marked")
	}
	known.Bug(t, broken)
}
