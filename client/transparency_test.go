//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
)

// download is a program that runs with and without the middleware.
type download struct {
	outer   func(http.Handler) http.Handler // nil if no layer is outside the middleware
	handler http.HandlerFunc
	http2   bool
	tls     bool

	// These are what the caller reads with no middleware.
	size int64
	err  error
}

// check fails if the middleware changes anything for the caller, whether or not that has a client library.
func (d download) check(t *testing.T) {
	t.Helper()
	h := newHops(t)
	plain := func(base http.RoundTripper) http.RoundTripper { return base }
	if size, err := d.read(t, d.handler, plain); size != d.size || !errors.Is(err, d.err) {
		t.Fatalf("with no middleware, the caller read %d bytes: %v", size, err)
	}
	for name, transport := range map[string]func(http.RoundTripper) http.RoundTripper{"a plain caller": plain, "a client": h.caller.Transport} {
		if size, err := d.read(t, h.caller.Middleware(d.handler), transport); size != d.size || !errors.Is(err, d.err) {
			t.Errorf("under the middleware, %s read %d bytes: %v", name, size, err)
		}
	}
}

func (d download) read(t *testing.T, handler http.Handler, transport func(http.RoundTripper) http.RoundTripper) (int64, error) {
	if d.outer != nil {
		handler = d.outer(handler)
	}
	server := httptest.NewUnstartedServer(handler)
	defer server.Close()
	if server.EnableHTTP2 = d.http2; d.http2 || d.tls {
		server.StartTLS()
	} else {
		server.Start()
	}
	ctx, cancel := context.WithTimeout(client.Fork(t.Context()), patience)
	defer cancel()
	response := fetch(ctx, transport(server.Client().Transport), server.URL, nil)
	defer response.Body.Close()
	return io.Copy(io.Discard, response.Body)
}

// copyZeros hides its source's WriteTo, so that it uses the writer's ReadFrom if there is one.
func copyZeros(w io.Writer, size int) (int64, error) {
	return io.Copy(w, struct{ io.Reader }{bytes.NewReader(make([]byte, size))})
}

// A file that grows while it is sent does this. Over plain HTTP/1.1, net/http's ReadFrom does not hold it to the length.
func TestACopyPastTheStatedLengthFillsIt(t *testing.T) {
	for _, length := range []int{1000, 100_000, 1_200_000} {
		download{size: int64(length), handler: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(length))
			if n, err := copyZeros(w, length+100); errors.Is(err, http.ErrContentLength) || int(n) < length { // the caller may leave after that
				t.Errorf("the handler copied %d bytes: %v", n, err)
			}
		}}.check(t)
	}
}

func TestACopyPastTheStatedLengthFailsOverTLS(t *testing.T) {
	download{tls: true, err: io.ErrUnexpectedEOF, handler: func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "1000")
		_, _ = copyZeros(w, 1100)
	}}.check(t)
}

// http.Error deletes the length, which still counts under a layer that sends the header at the end.
func TestAnErrorAfterAWriteDropsTheLengthUnderALayerThatBuffers(t *testing.T) {
	download{
		outer: func(next http.Handler) http.Handler { return http.TimeoutHandler(next, time.Hour, "") },
		handler: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "1000")
			_, _ = copyZeros(w, 500)
			http.Error(w, "failed", http.StatusInternalServerError)
		},
		size: int64(500 + len("failed\n")),
	}.check(t)
}

// flushingRewriter is like chi's compression, which deletes the length at WriteHeader or Write, but not at a flush.
type flushingRewriter struct{ rewriter }

func (w flushingRewriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

func TestADownloadThatIsOnlyFlushedFailsUnderCompression(t *testing.T) {
	download{
		outer: func(next http.Handler) http.Handler {
			return layered(next, func(w http.ResponseWriter) http.ResponseWriter { return flushingRewriter{rewriter{w, w}} })
		},
		handler: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "1000")
			w.(http.Flusher).Flush()
		},
		err: io.ErrUnexpectedEOF,
	}.check(t)
}

// copyingRewriter is like gorilla's compression, whose ReadFrom leaves the length. It has one only if the next writer does.
type copyingRewriter struct{ rewriter }

func (w copyingRewriter) ReadFrom(from io.Reader) (int64, error) { return io.Copy(w.to, from) }

func compressesACopy(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Encoding", "gzip")
	zipped := gzip.NewWriter(w)
	defer zipped.Close()
	var layer http.ResponseWriter = rewriter{w, zipped}
	if _, copies := w.(io.ReaderFrom); copies {
		layer = copyingRewriter{rewriter{w, zipped}}
	}
	layer.Header().Set("Content-Length", "1000")
	_, _ = copyZeros(layer, 1000)
}

func TestALayerInsideTheMiddlewareMayCompressACopyOverHTTP2(t *testing.T) {
	download{http2: true, size: 1000, handler: compressesACopy}.check(t)
}

func TestALayerInsideTheMiddlewareMayCompressACopyUnderAnother(t *testing.T) {
	download{outer: logged, size: 1000, handler: compressesACopy}.check(t)
}

// Such a caller gets ReadFrom in any case, or else each long file would mark it.
func TestALayerMayCompressACopyForACallerThatTakesNoTrailer(t *testing.T) {
	h := newHops(t)
	response := fetch(t.Context(), http.DefaultTransport, h.plain(logged(h.caller.Middleware(http.HandlerFunc(compressesACopy)))), http.Header{"Rove-Stream": {"call"}})
	defer response.Body.Close()
	_, err := io.Copy(io.Discard, response.Body)
	known.Bug(t, err)
}

func TestAFileKeepsItsOrderUnderALayerBehindAProxy(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	h.drain(h.get(ctx, h.proxy(h.plain(logged(h.handler(func(s served) { s.pay(); serveZeros(s, huge+100) }))), nil)))
	h.release(ctx, "paid")
}

func serveZeros(s served, size int) {
	http.ServeContent(s.ResponseWriter, s.request, "zeros.txt", time.Time{}, bytes.NewReader(make([]byte, size)))
}

// callLog is a layer that notes each call, and the fields that it could act on.
type callLog struct {
	http.ResponseWriter
	calls *[]string
}

func (w callLog) note(call string, value int) {
	*w.calls = append(*w.calls, fmt.Sprint(call, value, w.Header()["Content-Length"], w.Header()["Content-Type"]))
}

func (w callLog) WriteHeader(status int)      { w.note("WriteHeader", status) }
func (w callLog) Write(b []byte) (int, error) { w.note("Write", len(b)); return len(b), nil }
func (w callLog) Flush()                      { w.note("Flush", 0) }

func TestALayerGetsTheHandlersOwnCalls(t *testing.T) {
	h := newHops(t)
	for name, handler := range map[string]func(served){
		"an empty write":      func(s served) { write(s, 0) },
		"a short first write": func(s served) { write(s, 1); write(s, 1000); write(s, 1000) },
		"a flush":             func(s served) { s.flush(); write(s, 1) },
		"a second status":     func(s served) { s.WriteHeader(http.StatusOK); s.WriteHeader(http.StatusConflict); write(s, 1) },
		"a late length":       func(s served) { s.WriteHeader(http.StatusOK); s.Header().Set("Content-Length", "1"); write(s, 1) },
		"a late error": func(s served) {
			s.Header().Set("Content-Length", "1000")
			write(s, 500)
			http.Error(s, "failed", http.StatusInternalServerError)
		},
	} {
		var want, got []string
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		plain := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler(served{w, nil, r}) })
		plain.ServeHTTP(callLog{httptest.NewRecorder(), &want}, request)
		h.caller.Middleware(plain).ServeHTTP(callLog{httptest.NewRecorder(), &got}, request)
		if !slices.Equal(got, want) {
			t.Errorf("for %s the layer got %q, want %q", name, got, want)
		}
	}
}

// ownHeader is a layer that streams, and copies its header to the next writer before each write.
type ownHeader struct {
	http.ResponseWriter
	header http.Header
}

func (w ownHeader) Header() http.Header { return w.header }

func (w ownHeader) Write(b []byte) (int, error) {
	maps.Copy(w.ResponseWriter.Header(), w.header)
	return w.ResponseWriter.Write(b)
}

func TestAStreamEndsOverHTTP2UnderALayerWithItsOwnHeader(t *testing.T) {
	download{
		outer: func(next http.Handler) http.Handler {
			return layered(next, func(w http.ResponseWriter) http.ResponseWriter { return ownHeader{w, http.Header{}} })
		},
		handler: func(w http.ResponseWriter, _ *http.Request) { write(w, huge); write(w, huge) },
		http2:   true,
		size:    2 * huge,
	}.check(t)
}

// enclosed is a layer that keeps the next writer in no field.
type enclosed func() http.ResponseWriter

func (next enclosed) Header() http.Header         { return next().Header() }
func (next enclosed) WriteHeader(status int)      { next().WriteHeader(status) }
func (next enclosed) Write(b []byte) (int, error) { return next().Write(b) }

func TestADownloadKeepsItsOrderUnderALayerThatHidesNetHTTP(t *testing.T) {
	for name, wrap := range map[string]func(http.ResponseWriter) http.ResponseWriter{
		"with its own header": func(w http.ResponseWriter) http.ResponseWriter { return ownHeader{w, http.Header{}} },
		"with a closure": func(w http.ResponseWriter) http.ResponseWriter {
			return enclosed(func() http.ResponseWriter { return w })
		},
		"with both": func(w http.ResponseWriter) http.ResponseWriter {
			return ownHeader{enclosed(func() http.ResponseWriter { return w }), http.Header{}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHops(t), client.Fork(t.Context())
			response := h.get(ctx, h.plain(layered(h.handler(longDownload), wrap)))
			defer response.Body.Close()
			if h.drain(response); response.ContentLength != 2*huge {
				t.Errorf("the length is %d", response.ContentLength)
			}
			h.release(ctx, "paid")
		})
	}
}
