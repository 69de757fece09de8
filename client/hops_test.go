//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/streamtest"
)

// hops is a caller and the services that it reaches, each a process of its own, all about the parcel P1.
type hops struct {
	t       *testing.T
	node    *streamtest.Node
	caller  *tested
	clients []*tested
}

func newHops(t *testing.T) *hops {
	h := &hops{t: t, node: streamtest.Start(t, 1)}
	h.caller = h.process(client.Options{})
	return h
}

func (h *hops) process(options client.Options) *tested {
	c := start(h.t, options, h.node)
	h.clients = append(h.clients, c)
	return c
}

// plain starts a server with no instrumentation, and returns its URL.
func (h *hops) plain(handler http.Handler) string {
	server := httptest.NewServer(handler)
	h.t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

// served is a request to an instrumented service.
type served struct {
	http.ResponseWriter
	rove    *client.Client
	request *http.Request
}

func (s served) pay()   { s.rove.Emit(s.request.Context(), "parcel", "P1", "paid") }
func (s served) flush() { _ = http.NewResponseController(s.ResponseWriter).Flush() }
func (s served) wait()  { <-s.request.Context().Done() }

// call goes through the service's Transport.
func (s served) call(url string) *http.Response {
	return fetch(s.request.Context(), s.rove.Transport(nil), url, nil)
}

// bypass calls with no Transport, and copies the request's fields.
func (s served) bypass(url string) *http.Response {
	return fetch(s.request.Context(), http.DefaultTransport, url, s.request.Header.Clone())
}

// relay copies a response's header and body.
func (s served) relay(response *http.Response) {
	maps.Copy(s.Header(), response.Header)
	_, _ = io.Copy(s.ResponseWriter, response.Body)
}

func (h *hops) handler(handle func(served)) http.Handler {
	c := h.process(client.Options{})
	return c.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(served{w, c.Client, r}) }))
}

func (h *hops) service(handle func(served)) string { return h.plain(h.handler(handle)) }

// proxy reads a whole response before it answers. It passes the body through rewrite, if that is set.
func (h *hops) proxy(url string, rewrite func([]byte) []byte) string {
	return h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response := fetch(r.Context(), http.DefaultTransport, url, r.Header)
		maps.Copy(w.Header(), response.Header)
		body, err := io.ReadAll(response.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		if rewrite != nil {
			w.Header().Del("Content-Length")
			body = rewrite(body)
		}
		_, _ = w.Write(body)
	}))
}

func fetch(ctx context.Context, transport http.RoundTripper, url string, header http.Header) *http.Response {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	maps.Copy(request.Header, header)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return &http.Response{Body: io.NopCloser(failing{errors.New("the call failed: " + err.Error())})}
	}
	return response
}

type failing struct{ error }

func (f failing) Read([]byte) (int, error) { return 0, f.error }

func (h *hops) get(ctx context.Context, url string) *http.Response {
	return fetch(ctx, h.caller.Transport(nil), url, nil)
}

func (h *hops) drain(response *http.Response) {
	h.t.Helper()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		h.t.Error(err)
	}
	response.Body.Close()
}

// release has the caller release the parcel, and checks that event's past.
func (h *hops) release(ctx context.Context, past ...string) {
	h.t.Helper()
	h.caller.Emit(ctx, "parcel", "P1", "released")
	flush(h.clients...)
	wantPast(h.t, h.node, "P1", "released", past...)
}

func paysMidStream(s served) {
	s.flush()
	s.pay()
	write(s, 1)
}
