package rovegrpc_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rove.example/rove/client"
	"rove.example/rove/contrib/rovegrpc"
	"rove.example/rove/internal/model/halfclose"
)

// foreign is a compressor that the middleware knows only from gRPC.
type foreign struct{ encoding.Compressor }

func (foreign) Name() string { return "foreign" }

func init() { encoding.RegisterCompressor(foreign{encoding.GetCompressor(gzip.Name)}) }

// underMiddleware has the caller reach a handler that has only the HTTP middleware. Refused calls do not get that far.
func (c *conversation) underMiddleware(handler http.Handler, refusals ...func(*http.Request) bool) {
	server := &http.Server{Protocols: plainHTTP2(), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.ContainsFunc(refusals, func(refuses func(*http.Request) bool) bool { return refuses(r) }) {
			http.NotFound(w, r)
		} else {
			c.callee.Middleware(handler).ServeHTTP(w, r)
		}
	})}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(func() { server.Close() })
	c.conn = c.dial(rovegrpc.DialOptions(c.caller), listener.Addr().String())
}

// releasesAfter reads so many messages as connect-go does, or all if that is 0, and then releases the parcel.
func (c *conversation) releasesAfter(messages int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/Parcels/Upload" {
			http.NotFound(w, r)
			return
		}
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

func TestAHandlerUnderTheMiddlewareFollowsTheMessagesThatItHasRead(t *testing.T) {
	for _, test := range []struct {
		messages         int
		compressor, past string
	}{{2, "", "paid"}, {1, "", ""}, {2, gzip.Name, "paid"}, {1, gzip.Name, ""}, {2, "foreign", "paid"}, {1, "foreign", ""}} {
		c := converse(t, nil)
		c.underMiddleware(c.releasesAfter(test.messages))
		c.sendTwo(1, grpc.UseCompressor(test.compressor))
		if past := c.pastOfRelease(); past != test.past {
			t.Errorf("with %+v, the release follows %q", test, past)
		}
	}
}

func TestAProxyUnderTheMiddlewareIsNotMarkedByAnUpload(t *testing.T) {
	c := converse(t, func(_ *conversation, stream grpc.ServerStream) error {
		for stream.RecvMsg(&wrapperspb.StringValue{}) == nil { //nolint:revive // it only drains
		}
		return stream.SendMsg(wrapperspb.String(""))
	})
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.conn.Target()})
	proxy.Transport = &http.Transport{Protocols: plainHTTP2()}
	c.underMiddleware(proxy)
	c.sendTwo(1, grpc.UseCompressor("foreign"))
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	if past := c.pastOfRelease(); past != "paid" {
		t.Errorf("the release follows %q", past)
	}
}

func TestAHalfCloseCarriesOrderToAHandlerUnderTheMiddleware(t *testing.T) {
	for messages, want := range map[int]string{0: "paid", 2: ""} {
		c := converse(t, nil)
		c.underMiddleware(c.releasesAfter(messages))
		c.sendTwo(2)
		if past := c.pastOfRelease(); past != want {
			t.Errorf("after %d messages, the release follows %q", messages, past)
		}
	}
}

func TestAHandlerUnderTheMiddlewareIsMarkedIfAPromisedCallDoesNotCome(t *testing.T) {
	c := converse(t, nil)
	var refusing atomic.Bool
	c.underMiddleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusing.Load() || r.URL.Path != "/Parcels/Upload" {
			c.releasesAfter(0)(w, r)
		} else {
			c.answersUpload(w, r)
		}
	}), func(r *http.Request) bool { return refusing.Load() && r.URL.Path != "/Parcels/Upload" })
	c.sendTwo(2)
	refusing.Store(true)
	c.sendTwo(2)
	if past := c.pastOfRelease(); !strings.Contains(past, "missing") {
		t.Errorf("the release follows %q", past)
	}
}

func TestAHandlerUnderTheMiddlewareFollowsTheHalfCloseThatARetryRepeats(t *testing.T) {
	c := converse(t, nil)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/Parcels/Upload", strings.NewReader(""))
	request.Header = http.Header{"Rove-Messages": {"1"}, "Rove-Stream-Id": {"first"},
		"Rove-Closed-With": {"first " + c.caller.Export(c.caller.Emit(c.ctx, "parcel", "P1", "paid"))}}
	c.callee.Middleware(c.releasesAfter(0)).ServeHTTP(httptest.NewRecorder(), request)
	if past := c.pastOfRelease(); past != "paid" {
		t.Errorf("the release follows %q", past)
	}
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
				c.callee.Emit(client.Fork(stream.Context()), "parcel", "P1", event)
			}
			for stream.RecvMsg(&wrapperspb.StringValue{}) == nil { //nolint:revive // it only drains
			}
			return stream.SendMsg(wrapperspb.String(""))
		}}}}, nil)
	return server
}

func TestAnUploadMarksAServerWithNoInterceptors(t *testing.T) {
	for _, test := range []struct {
		messages, paysAfter int
		compressor, past    string
	}{{2, 1, "", "missing"}, {2, 1, gzip.Name, "missing"}, {2, 1, "foreign", "missing"}, {0, 2, "", "missing"}, {0, 0, "", ""}} {
		c := converse(t, nil)
		c.underMiddleware(c.grpcServer(test.messages, "released"))
		c.sendTwo(test.paysAfter, grpc.UseCompressor(test.compressor))
		if past := c.pastOfRelease(); past != test.past {
			t.Errorf("with %+v, the release follows %q", test, past)
		}
	}
}

func TestAnUnknownCompressorMarksNothingIfTheCallerEmitsNothingWhileItUploads(t *testing.T) {
	c := converse(t, nil)
	c.underMiddleware(c.grpcServer(2, "released"))
	c.sendTwo(0, grpc.UseCompressor("foreign"))
	c.wantReleaseAfter("")
}

func TestAnEarlierInterceptorsCallMarksNobody(t *testing.T) {
	for _, compressor := range []string{"", "foreign"} {
		c := converse(t, nil)
		guard := httptest.NewServer(c.callee.Middleware(http.NotFoundHandler()))
		defer guard.Close()
		read := make(chan struct{})
		asks := grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			<-read
			request := must(http.NewRequestWithContext(stream.Context(), http.MethodGet, guard.URL, nil))
			must(c.callee.Transport(nil).RoundTrip(request)).Body.Close() //nolint:bodyclose // it is closed here
			return handler(service, stream)
		})
		server := c.grpcServer(0, "", append(rovegrpc.ServerOptions(c.callee), asks)...)
		c.underMiddleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Body = endWatch{r.Body, sync.OnceFunc(func() { close(read) })}
			server.ServeHTTP(w, r)
		}))
		c.sendTwo(1, grpc.UseCompressor(compressor))
		c.caller.Emit(c.ctx, "parcel", "P1", "released")
		c.wantReleaseAfter("paid")
		c.caller.Emit(c.ctx, "parcel", "P2", "released")
		if must(0, c.caller.Flush(c.ctx)); len(c.node.Past("P2", "released")) > 0 {
			t.Errorf("with the compressor %q, the caller is marked for another key", compressor)
		}
	}
}

// endWatch tells when a body has been read to its end.
type endWatch struct {
	io.ReadCloser
	ended func()
}

func (w endWatch) Read(p []byte) (int, error) {
	n, err := w.ReadCloser.Read(p)
	if err != nil {
		w.ended()
	}
	return n, err
}

func TestAServerWithNoInterceptorsDoesNotMarkItsCaller(t *testing.T) {
	c := converse(t, nil)
	c.underMiddleware(c.grpcServer(0, ""))
	c.sendTwo(1)
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	c.wantReleaseAfter("paid")
}

func TestInterceptorsUnderTheMiddlewareTakeAnUploadOver(t *testing.T) {
	late := grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		time.Sleep(50 * time.Millisecond) // the server reads ahead
		return handler(service, stream)
	})
	for messages, want := range map[int]string{1: "", 2: "paid"} {
		c := converse(t, nil)
		c.underMiddleware(c.grpcServer(messages, "released", append(rovegrpc.ServerOptions(c.callee), late)...))
		c.sendTwo(1, grpc.UseCompressor(gzip.Name))
		c.wantReleaseAfter(want)
	}
}

func TestAHalfCloseFindsItsServerAmongSomeWithNoInterceptors(t *testing.T) {
	c := converse(t, nil)
	server, start := c.callee.Middleware(c.grpcServer(0, "")), time.Now()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, halfclose.Method, strings.NewReader(""))
	request.ProtoMajor, request.Header = 2, http.Header{"Rove-Messages": {"1"}, "Rove-Stream-Id": {"elsewhere"}, "Content-Type": {"application/grpc"}}
	server.ServeHTTP(httptest.NewRecorder(), request)
	if time.Since(start) < halfclose.SearchTime {
		t.Error("a server that lacks the stream has refused the call at once, so its caller tries no other")
	}
}

// refusedUpload returns a stream that its server has refused with no gRPC status, and a count of the other calls that reach that server.
func (c *conversation) refusedUpload() (grpc.ClientStream, *atomic.Int32) {
	calls, ended := new(atomic.Int32), make(chan struct{})
	c.underMiddleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/Parcels/Upload" {
			context.AfterFunc(r.Context(), func() { close(ended) })
		} else {
			calls.Add(1)
		}
		w.WriteHeader(http.StatusUnauthorized)
	}))
	stream := must(c.conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
	<-ended
	return stream, calls
}

func TestAnUploadWhoseSendHasFailedClosesAtOnce(t *testing.T) {
	c := converse(t, nil)
	stream, calls := c.refusedUpload()
	for stream.SendMsg(wrapperspb.String("P1")) == nil { //nolint:revive // it waits for the refusal
	}
	c.caller.Emit(c.ctx, "parcel", "P1", "paid")
	if must(0, stream.CloseSend()); calls.Load() > 0 {
		t.Errorf("CloseSend made %d calls", calls.Load())
	}
}

// closesAfter ends an upload in some way once it has begun, and returns how many calls its CloseSend makes.
func closesAfter(t *testing.T, end func(http.ResponseWriter)) int32 {
	c := converse(t, nil)
	var calls atomic.Int32
	c.underMiddleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/Parcels/Upload" {
			end(w)
		} else {
			calls.Add(1)
		}
	}))
	stream := must(c.conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Upload"))
	for deadline := time.Now().Add(time.Minute); !rovegrpc.HasEnded(stream) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	c.caller.Emit(c.ctx, "parcel", "P1", "paid")
	must(0, stream.CloseSend())
	return calls.Load()
}

func TestAnUploadThatWasRefusedUnnoticedClosesAtOnce(t *testing.T) {
	for name, end := range map[string]func(http.ResponseWriter){
		"a plain 401": func(w http.ResponseWriter) { w.WriteHeader(http.StatusUnauthorized) },
		"a reset":     func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"a reset after the header": func(w http.ResponseWriter) {
			w.Header().Set("Content-Type", "application/grpc")
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		},
	} {
		if calls := closesAfter(t, end); calls > 0 {
			t.Errorf("after %s, CloseSend made %d calls", name, calls)
		}
	}
}
