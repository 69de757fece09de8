package client_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/client"
)

// rewriter is a layer that changes a body. Like gorilla's, it names the type at the first write, and deletes the length.
type rewriter struct {
	http.ResponseWriter
	to io.Writer
}

func (w rewriter) WriteHeader(status int) {
	w.Header().Del("Content-Length")
	w.ResponseWriter.WriteHeader(status)
}

func (w rewriter) Write(b []byte) (int, error) {
	if w.Header().Get("Content-Type") == "" {
		w.Header().Set("Content-Type", http.DetectContentType(b))
	}
	w.Header().Del("Content-Length")
	return w.to.Write(b)
}

func compressedEarly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		zipped := gzip.NewWriter(w)
		defer zipped.Close()
		next.ServeHTTP(rewriter{w, zipped}, r)
	})
}

type halving struct{ io.Writer }

func (w halving) Write(b []byte) (int, error) {
	_, err := w.Writer.Write(b[:len(b)/2])
	return len(b), err
}

func longDownload(s served) {
	s.Header().Set("Content-Length", strconv.Itoa(2*huge))
	write(s, huge)
	s.pay()
	write(s, huge)
}

func TestALayerThatNamesItsEncodingFirstMayCompressADownload(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	response := fetch(ctx, h.caller.Transport(nil), h.plain(compressedEarly(h.handler(longDownload))), http.Header{"Accept-Encoding": {"gzip"}})
	defer response.Body.Close()
	if response.ContentLength >= 0 {
		t.Errorf("the compressed body has the length %d", response.ContentLength)
	}
	h.drain(response)
	h.release(ctx, "paid")
}

// layered puts a layer with a writer of its own outside a handler.
func layered(next http.Handler, wrap func(http.ResponseWriter) http.ResponseWriter) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { next.ServeHTTP(wrap(w), r) })
}

func TestALayerMayShortenADownload(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	response := h.get(ctx, h.plain(layered(h.handler(longDownload), func(w http.ResponseWriter) http.ResponseWriter { return rewriter{w, halving{w}} })))
	defer response.Body.Close()
	if n, err := io.Copy(io.Discard, response.Body); err != nil || n != huge || response.ContentLength >= 0 {
		t.Errorf("read %d bytes of a stated %d: %v", n, response.ContentLength, err)
	}
	h.release(ctx, "paid")
}

// hidden is a layer with no Unwrap, no Flush and no exported field.
type hidden struct{ next http.ResponseWriter }

func (w *hidden) Header() http.Header         { return w.next.Header() }
func (w *hidden) WriteHeader(status int)      { w.next.WriteHeader(status) }
func (w *hidden) Write(b []byte) (int, error) { return w.next.Write(b) }

// buffering is a layer that sends all at the end, as one that computes an ETag does.
func buffering(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		recorder := httptest.NewRecorder()
		next.ServeHTTP(recorder, r)
		maps.Copy(w.Header(), recorder.Header())
		_, _ = recorder.Body.WriteTo(w)
	})
}

func TestADownloadKeepsItsLengthAndOrderUnderALayer(t *testing.T) {
	for name, layer := range map[string]func(http.Handler) http.Handler{
		"that logs":    logged,
		"that buffers": buffering,
		"for timeouts": func(next http.Handler) http.Handler { return http.TimeoutHandler(next, time.Hour, "") },
		"that is hidden": func(next http.Handler) http.Handler {
			return layered(next, func(w http.ResponseWriter) http.ResponseWriter { return &hidden{w} })
		},
		"that is lazy": func(next http.Handler) http.Handler {
			return layered(next, func(w http.ResponseWriter) http.ResponseWriter { return &lazyHeader{ResponseWriter: w} })
		},
	} {
		for _, flushes := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", flushes), func(t *testing.T) {
				h, ctx := newHops(t), client.Fork(t.Context())
				response := h.get(ctx, h.plain(layer(h.handler(func(s served) {
					if s.Header().Set("Content-Length", strconv.Itoa(2*huge)); flushes {
						s.flush()
					}
					longDownload(s)
				}))))
				defer response.Body.Close()
				if n, err := io.Copy(io.Discard, response.Body); err != nil || n != 2*huge || response.ContentLength != n {
					t.Errorf("read %d bytes of a stated %d: %v", n, response.ContentLength, err)
				}
				h.release(ctx, "paid")
			})
		}
	}
}

func TestALayerNamesTheTypeOfAPage(t *testing.T) {
	for _, size := range []int{0, 2 * huge} {
		h := newHops(t)
		response := h.get(client.Fork(t.Context()), h.plain(compressedEarly(h.handler(func(s served) {
			_, _ = io.WriteString(s, "<html>")
			write(s, size)
		}))))
		response.Body.Close()
		if kind := response.Header.Get("Content-Type"); !strings.HasPrefix(kind, "text/html") {
			t.Errorf("with %d more bytes, the type is %q", size, kind)
		}
	}
}

func TestAnUploadLeavesNoFileAndShowsItsRoute(t *testing.T) {
	h, folder := newHops(t), t.TempDir()
	t.Setenv("TMPDIR", folder)
	files := func() int { all, _ := os.ReadDir(folder); return len(all) }
	routes := http.NewServeMux()
	routes.HandleFunc("POST /labels", func(_ http.ResponseWriter, r *http.Request) {
		if err := r.ParseMultipartForm(1); err != nil || files() != 1 {
			t.Errorf("the upload made %d files: %v", files(), err)
		}
	})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.caller.Middleware(routes).ServeHTTP(w, r)
		if r.Pattern != "POST /labels" || r.Form.Get("parcel") != "P1" {
			t.Errorf("an outer layer sees the route %q and the form %v", r.Pattern, r.Form)
		}
	}))
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	file, _ := form.CreateFormFile("label", "label")
	_, _ = io.WriteString(file, "a label")
	_ = form.WriteField("parcel", "P1")
	form.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/labels", &body)
	request.Header.Set("Content-Type", form.FormDataContentType())
	response, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	server.Close() // it waits for the request's end
	if files() > 0 {
		t.Error("the upload's file is left")
	}
}

// lazyHeader is a layer that sends the header only with the body, as gin does.
type lazyHeader struct {
	http.ResponseWriter
	status int
}

func (w *lazyHeader) WriteHeader(status int) { w.status = status }

func (w *lazyHeader) Write(b []byte) (int, error) {
	if w.status != 0 {
		w.ResponseWriter.WriteHeader(w.status)
		w.status = 0
	}
	return w.ResponseWriter.Write(b)
}

func (w *lazyHeader) Flush() {
	_, _ = w.Write(nil)
	w.ResponseWriter.(http.Flusher).Flush()
}

func TestALayerDecidesWhetherAFieldMayFollowTheStatus(t *testing.T) {
	for _, size := range []int{1, 2 * huge} {
		for lazy, want := range map[bool]string{true: "/P1", false: ""} {
			h, ctx := newHops(t), client.Fork(t.Context())
			origin := h.handler(func(s served) {
				s.WriteHeader(http.StatusCreated)
				s.Header().Set("Location", "/P1")
				s.pay()
				write(s, size)
				s.Header().Set("Location", "/too-late")
				write(s, 1)
			})
			response := h.get(ctx, h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if lazy {
					w = &lazyHeader{ResponseWriter: w}
				}
				origin.ServeHTTP(w, r)
			})))
			if got := response.Header.Get("Location"); got != want || response.StatusCode != http.StatusCreated {
				t.Errorf("with %d bytes, got %d and the location %q, want %q", size, response.StatusCode, got, want)
			}
			h.drain(response)
			response.Body.Close()
			h.release(ctx, "paid")
		}
	}
}

// node-fetch 3 takes a trailer before a connection's end for a body that was cut short.
func TestACallerThatClosesGetsATrailerOnlyIfItAsks(t *testing.T) {
	for te, want := range map[string]string{"": "", "trailers": "end"} {
		h := newHops(t)
		inner := h.handler(paysMidStream)
		response := fetch(t.Context(), http.DefaultTransport, h.plain(h.caller.Middleware(inner)), http.Header{"Connection": {"close"}, "Te": {te}})
		h.drain(response)
		response.Body.Close()
		if got := response.Trailer.Get("Rove-Stream"); got != want || want == "" && len(response.Trailer) > 0 {
			t.Errorf("with TE %q, the trailer is %v", te, response.Trailer)
		}
	}
}

// writeCounter is a layer that takes any write for the body's start, as klauspost's gzhttp does.
type writeCounter struct {
	loggingWriter
	writes *atomic.Int32
}

func (w writeCounter) Write(b []byte) (int, error) {
	w.writes.Add(1)
	return w.loggingWriter.Write(b)
}

func (w writeCounter) WriteHeader(int) {}

func TestALayerSeesOnlyTheHandlersWrites(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	var writes atomic.Int32
	response := h.get(ctx, h.plain(layered(h.handler(func(s served) {
		s.Header().Set("Content-Length", strconv.Itoa(2*huge))
		s.flush()
		longDownload(s)
	}), func(w http.ResponseWriter) http.ResponseWriter { return writeCounter{loggingWriter{w}, &writes} })))
	defer response.Body.Close()
	h.drain(response)
	if writes.Load() != 2 {
		t.Errorf("the layer saw %d writes of 2", writes.Load())
	}
	h.release(ctx, "paid")
}

// withheld is a layer that shares its header, and keeps the status and the body until the handler has ended.
type withheld struct {
	http.ResponseWriter
	body *bytes.Buffer
}

func (w withheld) WriteHeader(int)             {}
func (w withheld) Write(b []byte) (int, error) { return w.body.Write(b) }

func TestALayerMayFindThatADownloadIsNotModified(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	inner := h.handler(longDownload)
	h.get(ctx, h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		inner.ServeHTTP(withheld{w, new(bytes.Buffer)}, r)
		w.WriteHeader(http.StatusNotModified)
	}))).Body.Close()
	h.release(ctx, "paid")
}

// A proxy drops the moved length, and Node.js does not count a body against it, so only the chunks can tell.
func TestADownloadThatIsCutShortNeverEndsWell(t *testing.T) {
	recovering := func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			defer func() {
				if recover() != nil {
					http.Error(w, "it failed", http.StatusInternalServerError)
				}
			}()
			next.ServeHTTP(w, r)
		})
	}
	for name, cut := range map[string]func(served){
		"after a flush":              served.flush,
		"after a few bytes":          func(s served) { write(s, 100) },
		"half way":                   func(s served) { write(s, huge) },
		"by a panic":                 func(s served) { write(s, huge); panic("the store failed") },
		"by a write that is too big": func(s served) { write(s, huge); write(s, huge+1) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHops(t)
			response := fetch(t.Context(), http.DefaultTransport, h.plain(recovering(h.handler(func(s served) {
				s.Header().Set("Content-Length", strconv.Itoa(2*huge))
				cut(s)
			}))), http.Header{"Rove-Stream": {"call"}, "Te": {"trailers"}})
			defer response.Body.Close()
			if n, err := io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK || !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("the status is %d, and after %d bytes the error is %v", response.StatusCode, n, err)
			}
		})
	}
}

func TestAHandlerMayHijackADownload(t *testing.T) {
	for _, before := range []int{0, huge, 2 * huge} {
		h := newHops(t)
		response := fetch(t.Context(), http.DefaultTransport, h.service(func(s served) {
			s.Header().Set("Content-Length", strconv.Itoa(2*huge))
			s.flush()
			write(s, before)
			conn, buffered, _ := http.NewResponseController(s.ResponseWriter).Hijack()
			defer conn.Close()
			rest := make([]byte, (2*huge-before)/2)
			_, _ = conn.Write(rest)
			_, _ = buffered.Write(rest)
			buffered.Flush()
		}), http.Header{"Rove-Stream": {"call"}, "Te": {"trailers"}})
		if n, err := io.Copy(io.Discard, response.Body); n != 2*huge || err != nil {
			t.Errorf("with %d bytes before the hijack, read %d: %v", before, n, err)
		}
		response.Body.Close()
	}
}
