package client_test

import (
	"compress/gzip"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"time"
)

// layer is a middleware of the program's own.
type layer func(http.Handler) http.Handler

// layers stand for the kinds that services use.
var layers = map[string]layer{
	"none":        func(next http.Handler) http.Handler { return next },
	"logging":     layered(func(w http.ResponseWriter) http.ResponseWriter { return loggingWriter{w} }),
	"hiding":      layered(func(w http.ResponseWriter) http.ResponseWriter { return struct{ http.ResponseWriter }{w} }),
	"lazy":        layered(func(w http.ResponseWriter) http.ResponseWriter { return &lazyHeader{ResponseWriter: w} }),
	"compressing": compressedEarly,
	"buffering":   buffering,
	"timing out":  func(next http.Handler) http.Handler { return http.TimeoutHandler(next, time.Hour, "") },
}

func layered(wrap func(http.ResponseWriter) http.ResponseWriter) layer {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { next.ServeHTTP(wrap(w), r) })
	}
}

type loggingWriter struct{ http.ResponseWriter }

func (w loggingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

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

// buffering is a layer that sends all at the end, as one that computes an ETag does.
func buffering(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		recorder := httptest.NewRecorder()
		next.ServeHTTP(recorder, r)
		maps.Copy(w.Header(), recorder.Header())
		_, _ = recorder.Body.WriteTo(w)
	})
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
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}
