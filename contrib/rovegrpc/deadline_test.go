package rovegrpc_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rove.example/rove/client"
	"rove.example/rove/contrib/rovegrpc"
	"rove.example/rove/internal/verify/known"
)

// The clock is a fake one, so that load can't use up the deadline.
func TestAHalfCloseLeavesAnUploadMostOfItsTime(t *testing.T) {
	for name, test := range map[string]struct {
		stops         bool
		limit         uint32
		timeout, work time.Duration
	}{
		"a full server":                   {false, 1, 800 * time.Millisecond, 690 * time.Millisecond},
		"a stopping server":               {true, 100, 800 * time.Millisecond, 790 * time.Millisecond},
		"a stopping server and more time": {true, 100, 5 * time.Second, 4300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := converse(t, nil)
			c.caller.Emit(c.ctx, "parcel", "P1", "paid")
			news := c.caller.Export(c.ctx)
			synctest.Test(t, func(t *testing.T) {
				listener := bufconn.Listen(1 << 16)
				server := grpc.NewServer(grpc.MaxConcurrentStreams(test.limit), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
					for err := error(nil); err == nil; {
						err = stream.RecvMsg(new(wrapperspb.StringValue))
					}
					time.Sleep(test.work)
					return stream.SendMsg(wrapperspb.String("done"))
				}))
				go func() { _ = server.Serve(listener) }()
				defer server.GracefulStop()
				conn := must(grpc.NewClient("passthrough:///localhost", append(rovegrpc.DialOptions(c.caller), grpc.WithTransportCredentials(insecure.NewCredentials()),
					grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))...))
				defer conn.Close()
				ctx, cancel := context.WithTimeout(client.Fork(t.Context()), test.timeout)
				defer cancel()
				stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
				must(0, stream.SendMsg(wrapperspb.String("P1")))
				if synctest.Wait(); test.stops {
					go server.GracefulStop()
					synctest.Wait()
				}
				c.caller.Absorb(ctx, news)
				if err := errors.Join(stream.CloseSend(), stream.RecvMsg(new(wrapperspb.StringValue))); err != nil {
					t.Error(err)
					time.Sleep(test.work)
				}
			})
		})
	}
}

// Its handlers see no wait that is long enough to mark them.
func TestAMethodWhoseHalfCloseWasShutOutPromisesTheNext(t *testing.T) {
	c, closed := converse(t, nil), make(chan struct{}, 1)
	waits := grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		<-closed
		return handler(service, stream)
	})
	conn := c.dial(rovegrpc.DialOptions(c.caller), c.depot(append(rovegrpc.ServerOptions(c.callee), grpc.MaxConcurrentStreams(1), waits)...))
	for _, key := range []string{"P0", "P1"} {
		ctx := client.Fork(c.ctx)
		stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
		must(0, stream.SendMsg(wrapperspb.String(key)))
		c.caller.Emit(ctx, "parcel", key, "paid")
		must(0, stream.CloseSend())
		closed <- struct{}{}
		must(0, stream.RecvMsg(new(wrapperspb.StringValue)))
	}
	c.wantReleaseAfter("missing")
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
