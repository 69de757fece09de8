//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/fstest"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
)

// noise returns bytes that do not compress.
func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func serveNoise(s served, size int) {
	http.ServeFileFS(s.ResponseWriter, s.request, fstest.MapFS{"noise.txt": {Data: noise(size)}}, "noise.txt")
}

func writeNoise(s served, size int) {
	s.Header().Set("Content-Length", strconv.Itoa(size))
	_, _ = s.Write(noise(size))
}

func TestACopyArrivesThoughItsHandlerPanics(t *testing.T) {
	for _, size := range []int{512, 1000, 2500, 3500, 4500, 20_000, 33_000} {
		download{size: int64(size), handler: func(w http.ResponseWriter, r *http.Request) {
			serveNoise(served{w, nil, r}, size)
			panic(http.ErrAbortHandler)
		}}.check(t)
		download{size: int64(size), err: io.ErrUnexpectedEOF, handler: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(size+1))
			_, _ = copyZeros(w, size)
			panic(http.ErrAbortHandler)
		}}.check(t)
	}
}

// getWithNoReadFrom calls a handler whose next writer has no ReadFrom.
func (h *hops) getWithNoReadFrom(ctx context.Context, http2 bool, handle func(served)) *http.Response {
	if !http2 {
		return h.get(ctx, h.plain(logged(h.handler(handle))))
	}
	server := h.serveHTTP2(h.handler(handle))
	return fetch(ctx, h.caller.Transport(server.Client().Transport), server.URL, nil)
}

func (h *hops) serveHTTP2(handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	h.t.Cleanup(server.Close)
	return server
}

func (h *hops) readSome(response *http.Response) {
	h.t.Helper()
	if _, err := io.CopyN(io.Discard, response.Body, 1000); err != nil {
		h.t.Error(err)
	}
}

func TestALongFileIsNoStreamWithoutReadFrom(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		h, ctx := newHops(t), client.Fork(t.Context())
		response := h.getWithNoReadFrom(ctx, http2, func(s served) { s.pay(); serveNoise(s, huge) })
		h.readSome(response)
		response.Body.Close()
		h.release(ctx, "paid")
	}
}

func TestACallerThatWaitsForTheEndOfALongFileFollowsItsHandler(t *testing.T) {
	for _, c := range []struct {
		http2 bool
		size  int
	}{{false, huge + 100}, {true, huge + 100}, {true, huge}} {
		h, ctx := newHops(t), client.Fork(t.Context())
		h.drain(h.getWithNoReadFrom(ctx, c.http2, func(s served) { serveNoise(s, c.size); s.pay() }))
		h.release(ctx, "paid")
	}
}

// The last write is a short boundary, which net/http keeps back.
func TestACallerOfSeveralRangesFollowsItsHandler(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	url := h.plain(logged(h.handler(func(s served) { serveNoise(s, 2_000_000); s.pay() })))
	h.drain(fetch(ctx, h.caller.Transport(http.DefaultTransport), url, http.Header{"Range": {"bytes=0-700000,1000000-1700000"}}))
	h.release(ctx, "paid")
}

func TestALongCompressedFileMarksItsCallerIfAProxyDropsTheTrailerOfHTTP2(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	origin := h.serveHTTP2(compressedOnWrite(h.handler(func(s served) { serveNoise(s, huge); s.pay() })))
	h.drain(h.get(ctx, h.dropTrailers(origin.Client().Transport, origin.URL, func() {})))
	h.release(ctx, "missing")
}

// The gate exists only for HTTP/1.
func TestACallerFollowsACompressedAnswerIfAProxyDropsTheTrailerOfHTTP2(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	origin := h.serveHTTP2(compressedOnWrite(h.handler(func(s served) { writeNoise(s, 220_000); s.pay() })))
	h.drain(h.get(ctx, h.dropTrailers(origin.Client().Transport, origin.URL, func() {})))
	known.Bug(t, h.lostOrder(ctx))
}

func (h *hops) lostOrder(ctx context.Context) error {
	if len(h.pastOfRelease(ctx)) == 0 {
		return errors.New("the release neither follows the payment nor is marked")
	}
	return nil
}

// dropTrailers starts a proxy that asks for no trailer, and passes none on.
func (h *hops) dropTrailers(transport http.RoundTripper, origin string, gotHeader func()) string {
	return h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response := fetch(r.Context(), transport, origin, http.Header{"Rove-Stream": r.Header["Rove-Stream"]})
		gotHeader()
		maps.Copy(w.Header(), response.Header)
		_, _ = io.Copy(w, response.Body)
	}))
}

// The middleware sees only writes, and their source might be a reader that emits.
func TestLongStoredContentIsNoStreamWithoutReadFrom(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	response := h.getWithNoReadFrom(ctx, true, func(s served) { serveZeros(s, huge) })
	h.readSome(response)
	response.Body.Close()
	var broken error
	if len(h.pastOfRelease(ctx)) > 0 {
		broken = errors.New("the caller is marked")
	}
	known.Bug(t, broken)
}

func (h *hops) pastOfRelease(ctx context.Context) []string {
	h.caller.Emit(ctx, "parcel", "P1", "released")
	flush(h.clients...)
	return h.node.Past("P1", "released")
}

// lateCompressor names its encoding only once the answer begins, as chi's does.
type lateCompressor struct{ rewriter }

func (c lateCompressor) WriteHeader(status int) {
	c.Header().Set("Content-Encoding", "gzip")
	c.rewriter.WriteHeader(status)
}

func (c lateCompressor) Write(b []byte) (int, error) {
	c.Header().Set("Content-Encoding", "gzip")
	return c.rewriter.Write(b)
}

func compressedOnWrite(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		zipped := gzip.NewWriter(w)
		defer zipped.Close()
		next.ServeHTTP(lateCompressor{rewriter{w, zipped}}, r)
	})
}

// With its length gone, such a response ends only with its handler.
func TestACallerBehindAProxyFollowsAHandlerWhoseLengthALayerRemoves(t *testing.T) {
	for name, c := range map[string]struct {
		outer  func(http.Handler) http.Handler
		answer func(served, int)
		size   int
	}{
		"a write":         {compressedEarly, writeNoise, 220_000},
		"a huge write":    {compressedEarly, writeNoise, huge},
		"a file":          {compressedOnWrite, serveNoise, 220_000},
		"a late encoding": {compressedOnWrite, writeNoise, 220_000},
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHops(t), client.Fork(t.Context())
			response := h.get(ctx, h.proxy(h.plain(c.outer(h.handler(func(s served) { c.answer(s, c.size); s.pay() }))), nil))
			if body, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(body, noise(c.size)) {
				t.Errorf("the caller read %d other bytes: %v", len(body), err)
			}
			h.release(ctx, "paid")
		})
	}
}

func TestAHandlerUnderALayerMayWaitForACallerThatTakesNoTrailer(t *testing.T) {
	for _, outer := range []func(http.Handler) http.Handler{compressedEarly, logged} {
		h := newHops(t)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		read := make(chan struct{})
		url := h.plain(outer(h.handler(func(s served) { writeNoise(s, 220_000); <-read })))
		response := fetch(ctx, http.DefaultTransport, url, http.Header{"Rove-Stream": {"call"}})
		h.readSome(response)
		close(read)
		if h.drain(response); response.Header.Get("Rove-Stream") != "whole" {
			t.Errorf("the response is %q, want whole", response.Header.Get("Rove-Stream"))
		}
	}
}

// flushedWrites removes the length, and flushes after each write.
type flushedWrites struct{ http.ResponseWriter }

func (w flushedWrites) Write(b []byte) (int, error) {
	w.Header().Del("Content-Length")
	defer w.ResponseWriter.(http.Flusher).Flush()
	return w.ResponseWriter.Write(b)
}

func TestALayerThatRemovesTheLengthMayFlush(t *testing.T) {
	h, read := newHops(t), make(chan struct{})
	defer close(read)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	url := h.plain(layered(h.handler(func(s served) { writeNoise(s, 220_000); <-read }),
		func(w http.ResponseWriter) http.ResponseWriter { return flushedWrites{w} }))
	response := fetch(ctx, http.DefaultTransport, url, http.Header{"Rove-Stream": {"call"}})
	if body, err := io.ReadAll(io.LimitReader(response.Body, 220_000)); err != nil || !bytes.Equal(body, noise(220_000)) {
		t.Errorf("the caller read %d other bytes: %v", len(body), err)
	}
	if got, want := response.Header.Get("Content-Type"), http.DetectContentType(noise(220_000)); got != want {
		t.Errorf("the type is %q, want %q", got, want)
	}
}

// stalledWrites returns from no write until it is told to.
type stalledWrites struct {
	io.Writer
	until <-chan struct{}
}

func (w stalledWrites) Write(b []byte) (int, error) {
	defer func() { <-w.until }()
	return w.Writer.Write(b)
}

func TestAVeryLongWriteIsNotHeldBelowALayerThatRemovesItsLength(t *testing.T) {
	h := newHops(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	url := h.plain(layered(h.handler(func(s served) { writeNoise(s, 5_000_000) }),
		func(w http.ResponseWriter) http.ResponseWriter { return rewriter{w, stalledWrites{w, ctx.Done()}} }))
	h.readSome(fetch(ctx, http.DefaultTransport, url, http.Header{"Rove-Stream": {"call"}}))
}

// The header has to leave by then, and a mark would hit the callers of all such handlers that emit nothing more.
func TestACallerBehindAProxyFollowsAHandlerWhoseCompressedBodyHasLeft(t *testing.T) {
	for name, answer := range map[string]func(s served, left <-chan struct{}){
		"a flush":           func(s served, _ <-chan struct{}) { writeNoise(s, 220_000); s.flush() },
		"a very long write": func(s served, _ <-chan struct{}) { writeNoise(s, 5_000_000) },
		"long work":         func(s served, left <-chan struct{}) { writeNoise(s, 220_000); <-left },
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx, left := newHops(t), client.Fork(t.Context()), make(chan struct{})
			origin := h.plain(compressedEarly(h.handler(func(s served) { answer(s, left); s.pay() })))
			h.drain(h.get(ctx, h.dropTrailers(http.DefaultTransport, origin, func() { close(left) })))
			known.Bug(t, h.lostOrder(ctx))
		})
	}
}

// Node.js 26.10's fetch drops what it has not yet read of a body when a trailer comes over HTTP/2.
// This looks only for the trailer, so that it does not depend on the version of Node.js.
func TestACallerOverHTTP2GetsNoTrailerUnlessItAsks(t *testing.T) {
	h := newHops(t)
	server := h.serveHTTP2(h.handler(paysMidStream))
	response := fetch(t.Context(), server.Client().Transport, server.URL, nil)
	var broken error
	if h.drain(response); len(response.Trailer) > 0 {
		broken = errors.New("the response has a trailer")
	}
	known.Bug(t, broken)
}
