package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/streamtest"
)

// crossing is one way for a payment's answer to reach a caller, which then releases the parcel.
type crossing struct {
	name   string
	answer func(w http.ResponseWriter, r *http.Request, pay func())
	call   func(ctx context.Context, get getter) // nil reads the whole answer
	want   verdict.Outcome
}

// getter returns nil if the call fails.
type getter func(ctx context.Context) io.ReadCloser

func readAll(ctx context.Context, get getter) {
	if body := get(ctx); body != nil {
		_, _ = io.Copy(io.Discard, body)
		body.Close()
	}
}

func write(w http.ResponseWriter, size int) { _, _ = w.Write(make([]byte, size)) }

func payAtOnce(_ http.ResponseWriter, _ *http.Request, pay func()) { pay() }

func payMidStream(w http.ResponseWriter, r *http.Request, pay func()) {
	w.(http.Flusher).Flush()
	pay()
	write(w, 1)
	w.(http.Flusher).Flush()
	<-r.Context().Done()
}

// Both are past net/http's buffers, and a huge document is past the sockets'.
const medium, huge = 1 << 17, 1 << 21

// payMidDocument answers in two writes of one size.
func payMidDocument(size int, sized bool) func(http.ResponseWriter, *http.Request, func()) {
	return func(w http.ResponseWriter, _ *http.Request, pay func()) {
		if sized {
			w.Header().Set("Content-Length", fmt.Sprint(2*size))
		}
		write(w, size)
		pay()
		write(w, size)
	}
}

// readJust stops after so many bytes, as a decoder does, and never asks for the body's end.
func readJust(size int) func(context.Context, getter) {
	return func(ctx context.Context, get getter) {
		body := get(ctx)
		_, _ = io.ReadFull(body, make([]byte, size))
		body.Close()
	}
}

var crossings = []crossing{
	{name: "in a sized document", want: verdict.Satisfied, answer: payMidDocument(medium, true)},
	{name: "in a sized document that is read in part", want: verdict.Inconclusive, answer: payMidDocument(medium, true), call: readJust(medium + 1)},
	{name: "in a document that is read in part", want: verdict.Inconclusive, answer: payMidDocument(medium, false), call: readJust(medium + 1)},
	{name: "in a huge sized document", want: verdict.Satisfied, answer: payMidDocument(huge, true)},
	{name: "in a huge sized document that is read to its length", want: verdict.Inconclusive, answer: payMidDocument(huge, true), call: readJust(2 * huge)},
	{name: "in a huge sized document that is read in part", want: verdict.Inconclusive, answer: payMidDocument(huge, true), call: readJust(huge + 1)},
	{name: "in a huge document that is read in part", want: verdict.Inconclusive, answer: payMidDocument(huge, false), call: readJust(huge + 1)},
	{name: "before one huge write", want: verdict.Satisfied, call: readJust(huge - 1), answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		pay()
		write(w, huge)
	}},
	{name: "never, in a huge sized document", want: verdict.Violated, answer: func(w http.ResponseWriter, r *http.Request, _ func()) {
		payMidDocument(huge, true)(w, r, func() {})
	}},
	{name: "never, in a stream that is abandoned", want: verdict.Violated, call: readJust(1), answer: func(w http.ResponseWriter, r *http.Request, _ func()) {
		payMidStream(w, r, func() {})
	}},
	{name: "after a short answer", want: verdict.Satisfied, answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		write(w, 100)
		pay()
	}},
	{name: "after WriteHeader", want: verdict.Satisfied, answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		w.WriteHeader(http.StatusConflict)
		pay()
	}},
	{name: "between short writes", want: verdict.Satisfied, answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		write(w, 100)
		pay()
		write(w, 100)
	}},
	{name: "after a long write", want: verdict.Satisfied, answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		write(w, 1<<17)
		pay()
		write(w, 100)
	}},
	{name: "after a flush", want: verdict.Satisfied, answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		w.(http.Flusher).Flush()
		pay()
		write(w, 1)
	}},
	{name: "before a panic that is answered", want: verdict.Satisfied, answer: func(_ http.ResponseWriter, _ *http.Request, pay func()) {
		pay()
		panic("a bug")
	}},
	{name: "before a redirect", want: verdict.Satisfied, answer: func(w http.ResponseWriter, r *http.Request, pay func()) {
		if r.URL.Path != "/receipt" {
			pay()
			http.Redirect(w, r, "/receipt", http.StatusSeeOther)
		}
	}},
	{name: "in a long document that is not read to its end", want: verdict.Satisfied, answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		pay()
		write(w, 1<<17)
	}, call: func(ctx context.Context, get getter) {
		body := get(ctx)
		_, _ = body.Read(make([]byte, 1))
		body.Close()
	}},
	{name: "called with no flow", want: verdict.Inconclusive, answer: payAtOnce, call: func(_ context.Context, get getter) {
		readAll(context.Background(), get)
	}},
	{name: "in a stream that is still open", want: verdict.Inconclusive, answer: payMidStream, call: func(ctx context.Context, get getter) {
		_, _ = get(ctx).Read(make([]byte, 1))
	}},
	{name: "in a stream that is abandoned", want: verdict.Inconclusive, answer: payMidStream, call: func(ctx context.Context, get getter) {
		body := get(ctx)
		_, _ = body.Read(make([]byte, 1))
		body.Close()
	}},
	{name: "in a stream of a stated length", want: verdict.Satisfied, answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		w.Header().Set("Content-Length", "1")
		w.(http.Flusher).Flush()
		pay()
		write(w, 1)
	}},
	{name: "in a stream that breaks", want: verdict.Inconclusive, answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		w.(http.Flusher).Flush()
		pay()
		write(w, 1)
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}},
	{name: "in an answer that cannot be read, over HTTP/1.1", want: verdict.Inconclusive, answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		pay()
		conn, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nRove-Cont")
		conn.Close()
	}},
	{name: "with no answer at all", want: verdict.Violated, answer: func(_ http.ResponseWriter, _ *http.Request, pay func()) {
		pay()
		panic(http.ErrAbortHandler)
	}},
}

// answerPanics is the recovery layer that services put outermost.
func answerPanics(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			if cause := recover(); cause == http.ErrAbortHandler { //nolint:errorlint // as net/http compares it
				panic(cause)
			} else if cause != nil {
				w.WriteHeader(http.StatusInternalServerError)
			}
		}()
		next.ServeHTTP(w, r)
	})
}

func TestHTTPCrossings(t *testing.T) {
	t.Parallel()
	fleet := localtest.NewFleet(t, rules, "--pending-timeout=2s")
	wants := map[string]verdict.Outcome{}
	for _, way := range []string{"HTTP/1.1", "HTTP/2", "gateway"} {
		for _, c := range crossings {
			if way != "HTTP/1.1" && strings.HasSuffix(c.name, "over HTTP/1.1") {
				continue
			}
			caller, callee, key := fleet.Client(), fleet.Client(), strings.ReplaceAll(way+" "+c.name, "/", " ")
			server := httptest.NewUnstartedServer(answerPanics(callee.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				c.answer(w, r, func() { callee.Emit(r.Context(), "parcel", key, "paid") })
			}))))
			if server.EnableHTTP2 = way == "HTTP/2"; server.EnableHTTP2 {
				server.StartTLS()
			} else {
				server.Start()
			}
			t.Cleanup(server.Close)
			if way == "gateway" {
				server = gateway(t, fleet.Client(), server.URL)
			}
			get := func(ctx context.Context) io.ReadCloser {
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil)
				response, err := (&http.Client{Transport: caller.Transport(server.Client().Transport)}).Do(request)
				if err != nil {
					return nil
				}
				return response.Body
			}
			ctx := client.Fork(t.Context())
			if c.call == nil {
				c.call = readAll
			}
			c.call(ctx, get)
			caller.Emit(ctx, "parcel", key, "released")
			wants[key] = c.want
		}
	}
	for key, want := range wants {
		fleet.Want(key, want, "paid-first")
	}
}

func gateway(t *testing.T, rove *client.Client, origin string) *httptest.Server {
	target, _ := url.Parse(origin)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = rove.Transport(nil)
	server := httptest.NewServer(rove.Middleware(proxy))
	t.Cleanup(server.Close)
	return server
}

// Emit writes beside a large flow's token while another goroutine replaces that token.
func TestSharedFlowKeepsEveryEdge(t *testing.T) {
	node := streamtest.Start(t, 1)
	a, b := start(t, client.Options{}, node), start(t, client.Options{}, node)
	const keys = 500
	ctx := client.Fork(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		for i := range keys {
			a.Absorb(ctx, b.Export(b.Emit(t.Context(), "parcel", fmt.Sprint(i), "paid")))
		}
	})
	wg.Go(func() {
		for i := range 4 * keys {
			a.Emit(ctx, "parcel", fmt.Sprint(i/4), "scanned")
		}
	})
	wg.Wait()
	last := start(t, client.Options{}, node)
	ctx = last.Import(t.Context(), a.Export(ctx))
	for i := range keys {
		last.Emit(ctx, "parcel", fmt.Sprint(i), "released")
	}
	flush(a, b, last)
	for i := range keys {
		wantPast(t, node, fmt.Sprint(i), "released", "paid", "scanned", "scanned", "scanned", "scanned")
	}
}
