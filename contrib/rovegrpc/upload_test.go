package rovegrpc_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rove.example/rove/contrib/rovegrpc"
)

// underMiddleware has the caller reach a handler under the HTTP middleware.
func (c *conversation) underMiddleware(handler http.Handler) {
	server := &http.Server{Protocols: plainHTTP2(), Handler: c.callee.Middleware(handler)}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(func() { server.Close() })
	c.conn = c.dial(rovegrpc.DialOptions(c.caller), listener.Addr().String())
}

func (c *conversation) serve(server *grpc.Server) (address string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func (c *conversation) dial(options []grpc.DialOption, address string) *grpc.ClientConn {
	conn := must(grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// releasesAfter reads so many messages as connect-go does, or all if that is 0, and then releases the parcel.
func (c *conversation) releasesAfter(messages int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for head, read := make([]byte, 5), 0; messages == 0 || read < messages; read++ {
			if _, err := io.ReadFull(r.Body, head); err != nil {
				break
			}
			must(io.CopyN(io.Discard, r.Body, int64(binary.BigEndian.Uint32(head[1:]))))
		}
		c.callee.Emit(r.Context(), "parcel", "P1", "released")
		c.answersUpload(w, r)
	}
}

func (c *conversation) answersUpload(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	w.Header().Set("Content-Type", "application/grpc")
	_, _ = w.Write(emptyMessage)
	w.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
}

// sendTwo sends two messages, and pays after so many of them.
func (c *conversation) sendTwo(paysAfter int, options ...grpc.CallOption) {
	stream := must(c.conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload", options...))
	for sent := 1; sent <= 2; sent++ {
		must(0, stream.SendMsg(wrapperspb.String(strings.Repeat("P1", 50_000))))
		if sent == paysAfter {
			c.caller.Emit(c.ctx, "parcel", "P1", "paid")
		}
	}
	must(0, errors.Join(stream.CloseSend(), stream.RecvMsg(&wrapperspb.StringValue{})))
}

// grpcServer reads so many messages, or all if that is 0, and then emits an event.
func (c *conversation) grpcServer(messages int, event string, options ...grpc.ServerOption) *grpc.Server {
	server := grpc.NewServer(options...)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Parcels", Streams: []grpc.StreamDesc{{StreamName: "Upload", ClientStreams: true,
		Handler: func(_ any, stream grpc.ServerStream) error {
			for read := 0; (messages == 0 || read < messages) && stream.RecvMsg(&wrapperspb.StringValue{}) == nil; {
				read++
			}
			if event != "" {
				c.callee.Emit(stream.Context(), "parcel", "P1", event)
			}
			for stream.RecvMsg(&wrapperspb.StringValue{}) == nil { //nolint:revive // it only drains
			}
			return stream.SendMsg(wrapperspb.String(""))
		}}}}, nil)
	return server
}

// The caller pays after so many of two messages, and the handler releases once it has read so many, or all if that is 0.
func TestAnUploadCarriesOrderOrMakesItsKeysUnsure(t *testing.T) {
	for _, test := range []struct {
		paysAfter, reads int
		with, without    string // the release's past, by whether the server has the interceptors
	}{{1, 2, "paid", "missing"}, {2, 0, "paid", "missing"}, {0, 0, "", ""}, {0, 1, "", ""}} {
		for name, want := range map[string]string{"alone": test.with, "under the middleware": test.with, "with no interceptors": test.without, "as connect-go": test.without} {
			c := converse(t, nil)
			switch name {
			case "alone":
				c.conn = c.dial(rovegrpc.DialOptions(c.caller), c.serve(c.grpcServer(test.reads, "released", rovegrpc.ServerOptions(c.callee)...)))
			case "under the middleware":
				c.underMiddleware(c.grpcServer(test.reads, "released", rovegrpc.ServerOptions(c.callee)...))
			case "with no interceptors":
				c.underMiddleware(c.grpcServer(test.reads, "released"))
			default:
				c.underMiddleware(c.releasesAfter(test.reads))
			}
			c.sendTwo(test.paysAfter)
			if past := c.pastOfRelease(); past != want {
				t.Errorf("%s, with %+v, the release follows %q", name, test, past)
			}
		}
	}
}

func TestAHandlerDoesNotFollowAMessageThatItHasNotRead(t *testing.T) {
	c := converse(t, nil)
	c.underMiddleware(c.grpcServer(1, "released", rovegrpc.ServerOptions(c.callee)...))
	c.sendTwo(1)
	c.wantReleaseAfter("")
}

// The server takes one stream at a time, and is stopping. A call beside the upload could only wait or fail.
func TestAHalfCloseNeedsNoOtherCall(t *testing.T) {
	c, calls := converse(t, nil), make(chan string, 10)
	server := c.grpcServer(0, "released", append(rovegrpc.ServerOptions(c.callee), grpc.MaxConcurrentStreams(1),
		grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
			calls <- info.FullMethodName
			return ctx, nil
		}))...)
	stream := must(c.dial(rovegrpc.DialOptions(c.caller), c.serve(server)).NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
	must(0, stream.SendMsg(wrapperspb.String("P1")))
	<-calls
	go server.GracefulStop()
	c.caller.Emit(c.ctx, "parcel", "P1", "paid")
	must(0, errors.Join(stream.CloseSend(), stream.RecvMsg(&wrapperspb.StringValue{})))
	if c.wantReleaseAfter("paid"); len(calls) > 0 {
		t.Errorf("the server also got %s", <-calls)
	}
}

func TestARetryRepeatsAHalfClose(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		for stream.RecvMsg(&wrapperspb.StringValue{}) == nil { //nolint:revive // it only drains
		}
		if len(metadata.ValueFromIncomingContext(stream.Context(), "grpc-previous-rpc-attempts")) == 0 {
			return status.Error(codes.Unavailable, "busy")
		}
		c.callee.Emit(stream.Context(), "parcel", "P1", "released")
		return stream.SendMsg(wrapperspb.String(""))
	})
	c.sendTwo(2)
	c.wantReleaseAfter("paid")
}

// A proxy passes on only the first of two messages, and then ends the upload.
func TestAnUploadThatIsCutInventsNoEdge(t *testing.T) {
	c := converse(t, nil)
	origin := c.dial(nil, c.serve(c.grpcServer(0, "released", rovegrpc.ServerOptions(c.callee)...)))
	c.conn = c.dial(rovegrpc.DialOptions(c.caller), c.serve(grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, in grpc.ServerStream) error {
		request, _ := metadata.FromIncomingContext(in.Context())
		out := must(origin.NewStream(metadata.NewOutgoingContext(in.Context(), request), &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
		var first, other wrapperspb.StringValue
		must(0, errors.Join(in.RecvMsg(&first), in.RecvMsg(&other), out.SendMsg(&first), out.CloseSend(), out.RecvMsg(&other)))
		return in.SendMsg(&other)
	}))))
	c.sendTwo(1)
	c.wantReleaseAfter("missing")
}

// A server with no interceptors keeps the field among a message's unknown ones, and its size counts against the limit.
func TestTheFieldIsAllThatAMessageGains(t *testing.T) {
	c, message := converse(t, nil), wrapperspb.String("P1")
	for room, want := range map[int]codes.Code{5: codes.ResourceExhausted, 6: codes.OK} {
		conn := c.dial(rovegrpc.DialOptions(c.caller), c.serve(c.grpcServer(0, "", grpc.MaxRecvMsgSize(proto.Size(message)+room))))
		stream := must(conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
		must(0, errors.Join(stream.SendMsg(message), stream.CloseSend()))
		if err := stream.RecvMsg(&wrapperspb.StringValue{}); status.Code(err) != want {
			t.Errorf("with room for %d more bytes: %v", room, err)
		}
	}
}

func TestAServerWithNoInterceptorsDoesNotMarkItsCaller(t *testing.T) {
	c := converse(t, nil)
	c.underMiddleware(c.grpcServer(0, ""))
	c.sendTwo(1)
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	c.wantReleaseAfter("paid")
}

func TestAHalfCloseCarriesOrderThroughABalancer(t *testing.T) {
	c := converse(t, nil)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.serve(c.grpcServer(0, "released", rovegrpc.ServerOptions(c.callee)...))})
	proxy.Transport = &http.Transport{Protocols: plainHTTP2()}
	c.underMiddleware(proxy)
	c.sendTwo(2, grpc.UseCompressor(gzip.Name))
	c.wantReleaseAfter("paid")
}
