package client_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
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

	// These are what the caller reads with no middleware.
	size int64
	err  error
}

// difference says what the middleware changes for the caller, and is nil if it changes nothing.
func (d download) difference(t *testing.T) error {
	t.Helper()
	if size, err := d.read(t, d.handler); size != d.size || !errors.Is(err, d.err) {
		t.Fatalf("with no middleware, the caller read %d bytes: %v", size, err)
	}
	if size, err := d.read(t, newHops(t).caller.Middleware(d.handler)); size != d.size || !errors.Is(err, d.err) {
		return errors.Join(fmt.Errorf("the middleware changed the download, which had %d bytes", size), err)
	}
	return nil
}

func (d download) read(t *testing.T, handler http.Handler) (int64, error) {
	if d.outer != nil {
		handler = d.outer(handler)
	}
	server := httptest.NewUnstartedServer(handler)
	defer server.Close()
	if server.EnableHTTP2 = d.http2; d.http2 {
		server.StartTLS()
	} else {
		server.Start()
	}
	response := fetch(t.Context(), server.Client().Transport, server.URL, nil)
	defer response.Body.Close()
	return io.Copy(io.Discard, response.Body)
}

// copyZeros hides its source's WriteTo, so that it uses the writer's ReadFrom if there is one.
func copyZeros(w io.Writer, size int) {
	_, _ = io.Copy(w, struct{ io.Reader }{bytes.NewReader(make([]byte, size))})
}

// A file that grows while it is sent does this. Over plain HTTP/1.1, net/http's ReadFrom does not hold it to the length.
func TestACopyPastTheStatedLengthFillsIt(t *testing.T) {
	known.Bug(t, download{size: 1_200_000, handler: func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "1200000")
		copyZeros(w, 1_200_100)
	}}.difference(t))
}

// http.Error deletes the length, which still counts under a layer that sends the header at the end.
func TestAnErrorAfterAWriteDropsTheLengthUnderALayerThatBuffers(t *testing.T) {
	known.Bug(t, download{
		outer: func(next http.Handler) http.Handler { return http.TimeoutHandler(next, time.Hour, "") },
		handler: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "1000")
			copyZeros(w, 500)
			http.Error(w, "failed", http.StatusInternalServerError)
		},
		size: int64(500 + len("failed\n")),
	}.difference(t))
}

// flushingRewriter is like chi's compression, which deletes the length at WriteHeader or Write, but not at a flush.
type flushingRewriter struct{ rewriter }

func (w flushingRewriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

func TestADownloadThatIsOnlyFlushedFailsUnderCompression(t *testing.T) {
	known.Bug(t, download{
		outer: func(next http.Handler) http.Handler {
			return layered(next, func(w http.ResponseWriter) http.ResponseWriter { return flushingRewriter{rewriter{w, w}} })
		},
		handler: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "1000")
			w.(http.Flusher).Flush()
		},
		err: io.ErrUnexpectedEOF,
	}.difference(t))
}

// copyingRewriter is like gorilla's compression, whose ReadFrom leaves the length. It has one only if the next writer does.
type copyingRewriter struct{ rewriter }

func (w copyingRewriter) ReadFrom(from io.Reader) (int64, error) { return io.Copy(w.to, from) }

func TestALayerInsideTheMiddlewareMayCompressACopyOverHTTP2(t *testing.T) {
	known.Bug(t, download{http2: true, size: 1000, handler: func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		zipped := gzip.NewWriter(w)
		defer zipped.Close()
		var layer http.ResponseWriter = rewriter{w, zipped}
		if _, copies := w.(io.ReaderFrom); copies {
			layer = copyingRewriter{rewriter{w, zipped}}
		}
		layer.Header().Set("Content-Length", "1000")
		copyZeros(layer, 1000)
	}}.difference(t))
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
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHops(t), client.Fork(t.Context())
			response := h.get(ctx, h.plain(layered(h.handler(longDownload), wrap)))
			defer response.Body.Close()
			h.drain(response)
			h.caller.Emit(ctx, "parcel", "P1", "released")
			flush(h.clients...)
			var broken error
			if past := h.node.Past("P1", "released"); slices.Equal(past, []string{"missing"}) {
				broken = errors.New("the release is marked, and does not follow the payment")
			} else {
				wantPast(t, h.node, "P1", "released", "paid")
			}
			known.Bug(t, broken)
		})
	}
}
