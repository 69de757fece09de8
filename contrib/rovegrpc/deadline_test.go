package rovegrpc_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rove.example/rove/client"
	"rove.example/rove/contrib/rovegrpc"
	"rove.example/rove/internal/verify/known"
)

// timedUpload has news between its last message and CloseSend.
type timedUpload struct {
	servers int
	stops   bool
	streams uint32 // 0 for no limit
	timeout time.Duration
}

// run returns the handler's token after the half-close. The clock is a fake one, so that load can't use up the deadline.
func (u timedUpload) run(t *testing.T) (token string, err error) {
	c := converse(t, nil)
	c.caller.Emit(c.ctx, "parcel", "P1", "paid")
	news, reply := c.caller.Export(c.ctx), new(wrapperspb.StringValue)
	handler := grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		for err := error(nil); err == nil; {
			err = stream.RecvMsg(new(wrapperspb.StringValue))
		}
		return stream.SendMsg(wrapperspb.String(c.callee.Export(stream.Context())))
	})
	synctest.Test(t, func(t *testing.T) {
		var server *grpc.Server
		listeners := map[string]*bufconn.Listener{}
		for i := range u.servers {
			listener := bufconn.Listen(1 << 16)
			listeners[fmt.Sprint("depot", i)] = listener
			server = grpc.NewServer(append(rovegrpc.ServerOptions(c.callee), grpc.MaxConcurrentStreams(u.streams), handler)...)
			go func(server *grpc.Server) { _ = server.Serve(listener) }(server)
			defer server.GracefulStop()
		}
		// A dial starts timers that are due at once, and Go's race detector crashes if the fake clock runs two of those together.
		var dialing sync.Mutex
		c.t = t // the connection must be closed under the fake clock
		conn := c.dial(append(rovegrpc.DialOptions(c.caller), grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			dialing.Lock()
			defer dialing.Unlock()
			return listeners[address].DialContext(ctx)
		})), slices.Collect(maps.Keys(listeners))...)
		conn.Connect()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(client.Fork(t.Context()), u.timeout)
		defer cancel()
		stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
		must(0, stream.SendMsg(wrapperspb.String("P1")))
		if synctest.Wait(); u.stops {
			go server.GracefulStop()
			synctest.Wait()
		}
		c.caller.Absorb(ctx, news)
		err = errors.Join(stream.CloseSend(), stream.RecvMsg(reply), ctx.Err())
	})
	return reply.GetValue(), err
}

func TestAHalfCloseWithAShortDeadlineIsCarriedOrMarked(t *testing.T) {
	for name, upload := range map[string]timedUpload{
		"3 servers":         {servers: 3, timeout: 150 * time.Millisecond},
		"10 servers":        {servers: 10, timeout: 400 * time.Millisecond},
		"30 servers":        {servers: 30, timeout: time.Second},
		"a stopping server": {servers: 1, stops: true, timeout: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			if token, err := upload.run(t); token == "" || err != nil {
				t.Errorf("the handler's token is %q: %v", token, err)
			}
		})
	}
}

// Only the time that the search takes tells such a server that it has missed news.
func TestAHalfCloseLeavesAnUploadSomeOfItsTime(t *testing.T) {
	for name, upload := range map[string]timedUpload{
		"a full server":     {servers: 1, streams: 1, timeout: 800 * time.Millisecond},
		"a stopping server": {servers: 1, stops: true, timeout: 800 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := upload.run(t)
			known.Bug(t, err)
		})
	}
}
