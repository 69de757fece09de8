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

// A medium document is past what is held of a stream, and a huge one is past what is held of a document.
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
	{name: "in a sized document that is read in part", want: verdict.Satisfied, answer: payMidDocument(medium, true), call: readJust(medium + 1)},
	{name: "in a document that is read in part", want: verdict.Satisfied, answer: payMidDocument(medium, false), call: readJust(medium + 1)},
	{name: "in a huge sized document", want: verdict.Satisfied, answer: payMidDocument(huge, true)},
	{name: "in a huge sized document that is read to its length", want: verdict.Satisfied, answer: payMidDocument(huge, true), call: readJust(2 * huge)},
	{name: "in a huge sized document that is read in part", want: verdict.Inconclusive, answer: payMidDocument(huge, true), call: readJust(huge + 1)},
	{name: "in a huge document that is read in part", want: verdict.Inconclusive, answer: payMidDocument(huge, false), call: readJust(huge + 1)},
	{name: "before one huge write, over HTTP/1.1", want: verdict.Satisfied, call: readJust(huge - 1), answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
		pay()
		write(w, huge)
	}},
	{name: "never, in a huge sized document", want: verdict.Violated, answer: func(w http.ResponseWriter, r *http.Request, _ func()) {
		payMidDocument(huge, true)(w, r, func() {})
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
	{name: "in a stream of a stated length, over HTTP/1.1", want: verdict.Inconclusive, answer: func(w http.ResponseWriter, _ *http.Request, pay func()) {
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

// A client of the first release puts a token in a stream's header, and does not say that it is a stream.
func TestGatewayHoldsOnlyFinishedResponses(t *testing.T) {
	c := start(t, client.Options{}, streamtest.Start(t, 1))
	token := c.Export(c.Emit(t.Context(), "parcel", "P1", "paid"))
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.HeaderName, token)
		payMidStream(w, r, func() {})
	}))
	defer origin.Close()
	response, err := http.Get(gateway(t, c.Client, origin.URL).URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if _, err := io.ReadFull(response.Body, make([]byte, 1)); err != nil || response.Header.Get("Rove-Stream") != "open" {
		t.Errorf("got %v with the header %v", err, response.Header)
	}
}

func TestGatewayKeepsTheTrailersOfAHeldResponse(t *testing.T) {
	c := start(t, client.Options{}, streamtest.Start(t, 1))
	origin := httptest.NewServer(c.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(http.TrailerPrefix+"Sum", "1")
		write(w, 1)
	})))
	defer origin.Close()
	response, err := http.Get(gateway(t, c.Client, origin.URL).URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if _, err := io.ReadAll(response.Body); err != nil || response.Trailer.Get("Sum") != "1" {
		t.Errorf("got %v with the trailer %v", err, response.Trailer)
	}
}

func TestHeldResponsesReadTheSame(t *testing.T) {
	handler := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Trailer", "Sum")
		w.Header().Set("Early", "1")
		w.WriteHeader(http.StatusCreated)
		w.Header().Set("Late", "1")
		_, _ = io.WriteString(w, "<html>")
		w.Header().Set("Sum", "6")
	})
	read := func(handler http.Handler) string {
		server := httptest.NewServer(handler)
		defer server.Close()
		response, err := http.Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		response.Header.Del("Date")
		return fmt.Sprint(response.Status, response.Header, string(body), err, response.Trailer)
	}
	c := start(t, client.Options{}, streamtest.Start(t, 1))
	if plain, wrapped := read(handler), read(c.Middleware(handler)); plain != wrapped {
		t.Errorf("the answer was\n%s\nand became\n%s", plain, wrapped)
	}
}

func TestHugeDocumentsKeepTheirLength(t *testing.T) {
	c := start(t, client.Options{}, streamtest.Start(t, 1))
	for name, second := range map[string]int{"whole": huge, "short": 1, "long": huge + 1} {
		handler := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", fmt.Sprint(2*huge))
			write(w, huge)
			write(w, second)
		})
		read := func(handler http.Handler, transport http.RoundTripper, method string) string {
			server := httptest.NewServer(handler)
			defer server.Close()
			request, _ := http.NewRequestWithContext(client.Fork(t.Context()), method, server.URL, nil)
			response, err := (&http.Client{Transport: transport}).Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			n, err := io.Copy(io.Discard, response.Body)
			return fmt.Sprint(response.ContentLength, response.Header["Content-Length"], response.TransferEncoding, n, err)
		}
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			for _, transport := range []http.RoundTripper{http.DefaultTransport, c.Transport(nil)} {
				if plain, wrapped := read(handler, nil, method), read(c.Middleware(handler), transport, method); plain != wrapped {
					t.Errorf("%s of a %s document through %T gave %s, and now gives %s", method, name, transport, plain, wrapped)
				}
			}
		}
	}
}

func TestRepliesWithNoFlow(t *testing.T) {
	node := streamtest.Start(t, 1)
	depot, bank, hub := start(t, client.Options{}, node), start(t, client.Options{}, node), start(t, client.Options{}, node)
	reply := func(key string) {
		depot.Absorb(t.Context(), bank.Export(bank.Emit(t.Context(), "parcel", key, "paid")))
	}
	underWay := client.Fork(t.Context())
	reply("first")
	hub.Emit(hub.Import(t.Context(), depot.Export(t.Context())), "parcel", "first", "sorted")
	hub.Emit(hub.Import(t.Context(), depot.Export(underWay)), "parcel", "first", "loaded")
	for i := range 200 {
		reply(fmt.Sprint(i))
	}
	depot.Emit(underWay, "parcel", "0", "released")
	depot.Emit(client.Fork(t.Context()), "parcel", "later", "released")
	flush(depot, bank, hub)
	wantPast(t, node, "first", "sorted", "paid")
	wantPast(t, node, "first", "loaded", "missing", "paid", "sorted")
	wantPast(t, node, "0", "released", "missing")
	wantPast(t, node, "later", "released")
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

func TestADroppedJoinLeavesAGap(t *testing.T) {
	node := streamtest.Start(t, 1)
	full, last, ctx := start(t, client.Options{BufferBytes: 1}, node), start(t, client.Options{}, node), client.Fork(t.Context())
	for range 20 {
		scanner := start(t, client.Options{}, node)
		client.Join(ctx, scanner.Emit(t.Context(), "parcel", "P1", "scanned"))
		flush(scanner)
	}
	last.Emit(last.Import(t.Context(), full.Export(ctx)), "parcel", "P1", "delivered")
	flush(full, last)
	wantPast(t, node, "P1", "delivered", "missing")
}
