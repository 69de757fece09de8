package client

import (
	"bufio"
	"io"
	"maps"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"syscall"

	"rove.example/rove/internal/base/codec"
)

// smallBody is how much of a body net/http's server keeps until its handler flushes or ends.
const smallBody = 2 << 10

// responseWriter has the header stamped just before the next writer takes it, and counts the body.
//
// Directly on net/http's writer it keeps the status and a small body in that writer's place, so nothing leaves any later.
// A handler that ends by then has its whole flow in the header, and its callers' events need no question.
type responseWriter struct {
	next     http.ResponseWriter
	exchange *exchange
	keeps    bool // it may keep what net/http would
	released bool // the next writer has the stamped header

	status int
	fixed  http.Header // as it was at the status
	body   []byte

	hijacked bool
	stamped  []string // the token in a hijacked connection's header
}

func newResponseWriter(next http.ResponseWriter, x *exchange) *responseWriter {
	kind := reflect.TypeOf(next).String()
	own := kind == "*http.response" || kind == "*http.http2responseWriter" || kind == "*http2.responseWriter"
	return &responseWriter{next: next, exchange: x, keeps: own && x.request.Header["Expect"] == nil} // a status calls off 100 Continue
}

// release stamps the header, and passes on what was kept. It is told whether the handler can still add to the body.
func (w *responseWriter) release(open bool) {
	if w.released {
		return
	}
	w.released = true
	header := w.next.Header()
	if w.fixed == nil {
		w.exchange.stamp(header, open)
		return
	}
	w.exchange.stamp(w.fixed, open)
	later := maps.Clone(header) // which may have the trailers
	clear(header)
	maps.Copy(header, w.fixed)
	w.next.WriteHeader(w.status)
	clear(header)
	maps.Copy(header, later)
	if len(w.body) > 0 {
		w.exchange.call.wrote(len(w.body))
		_, _ = w.next.Write(w.body) // it fits net/http's buffer
	}
}

// Header stamps a hijacked connection's header again, since a proxy copies its origin's fields there and then writes it.
func (w *responseWriter) Header() http.Header {
	header := w.next.Header()
	if w.hijacked && !slices.Equal(header[HeaderName], w.stamped) {
		w.exchange.stamp(header, false)
		w.stamped = slices.Clone(header[HeaderName])
	}
	return header
}

func (w *responseWriter) WriteHeader(status int) {
	final := status >= http.StatusOK && status <= 999
	switch {
	case final && w.keeps && !w.released && w.fixed == nil:
		w.status, w.fixed = status, w.next.Header().Clone()
		return
	case final || w.fixed != nil:
		w.release(true)
	case status == http.StatusSwitchingProtocols:
		w.release(false)
	}
	w.next.WriteHeader(status)
}

// keep takes a write if net/http would only have added it to its buffer.
func (w *responseWriter) keep(b []byte) bool {
	size := len(w.body) + len(b)
	if !w.keeps || w.released || size > smallBody {
		return false
	}
	if w.fixed == nil {
		w.WriteHeader(http.StatusOK)
	}
	if w.status == http.StatusNoContent || w.status == http.StatusNotModified {
		return false
	}
	if stated := w.fixed["Content-Length"]; len(stated) > 0 {
		if length, err := strconv.Atoi(stated[0]); err != nil || size > length {
			return false
		}
	}
	w.body = append(w.body, b...)
	return true
}

// before precedes a write that is passed on.
func (w *responseWriter) before(size int) {
	if w.release(true); size > 0 {
		w.exchange.call.wrote(size)
	}
}

func (w *responseWriter) Write(b []byte) (int, error) {
	if w.keep(b) {
		return len(b), nil
	}
	w.before(len(b))
	return w.next.Write(b)
}

func (w *responseWriter) WriteString(s string) (int, error) {
	if w.keep(codec.Unview(s)) {
		return len(s), nil
	}
	w.before(len(s))
	return io.WriteString(w.next, s)
}

// FlushError is what [http.ResponseController] calls.
func (w *responseWriter) FlushError() error {
	w.release(true)
	return http.NewResponseController(w.next).Flush()
}

func (w *responseWriter) hijack() (net.Conn, *bufio.ReadWriter, error) {
	if w.fixed != nil {
		w.release(true)
	}
	conn, buffered, err := http.NewResponseController(w.next).Hijack()
	if err == nil && !w.released {
		w.release(false)
		w.hijacked, w.stamped = true, slices.Clone(w.next.Header()[HeaderName])
	}
	return conn, buffered, err
}

// readFrom leaves a file or a socket as it is if it can, so that net/http may send it with no copy.
func (w *responseWriter) readFrom(from io.Reader) (int64, error) {
	w.release(true)
	k, source := w.exchange.call, from
	if limited, ok := from.(*io.LimitedReader); ok {
		source = limited.R
	}
	if _, raw := source.(syscall.Conn); !raw || k.hasNews() {
		return w.next.(io.ReaderFrom).ReadFrom(&countedSource{Reader: from, call: k})
	}
	n, err := w.next.(io.ReaderFrom).ReadFrom(from)
	k.passed(n)
	return n, err
}
