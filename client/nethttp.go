package client

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/base/unexported"
)

// These are the sizes that net/http's server works with.
const (
	netSniffBytes = 512      // what ReadFrom writes before it hands a copy to the connection
	netBodyBytes  = 2 << 10  // a response's buffer
	netConnBytes  = 4 << 10  // its connection's
	netCopyBytes  = 32 << 10 // the parts of any other copy
)

// netBuffers follows a body through buffers like net/http's, to tell whether the caller would have all of it with no middleware.
type netBuffers struct{ body, conn *bufio.Writer }

func newNetBuffers(header http.Header) *netBuffers {
	conn := bufio.NewWriterSize(io.Discard, netConnBytes)
	_ = header.Write(conn)
	return &netBuffers{bufio.NewWriterSize(conn, netBodyBytes), conn}
}

func (n *netBuffers) write(b []byte) {
	if n != nil {
		_, _ = n.body.Write(b)
	}
}

func (n *netBuffers) flush() {
	if n != nil {
		_, _ = n.body.Flush(), n.conn.Flush()
	}
}

func (n *netBuffers) keepSome() bool { return n != nil && n.body.Buffered()+n.conn.Buffered() > 0 }

// netResponse is net/http's own writer of a response over HTTP/1, below every outer layer. Only unexported fields lead into it.
type netResponse struct {
	whole  any
	header http.Header // the one that its Header returns
}

// findNetResponse returns nil unless it finds the writer, and no other goroutine can be using it. That is so if the middleware
// runs on the connection's goroutine, or if w shares the writer's header, as no layer does that answers while its handler runs.
func findNetResponse(w http.ResponseWriter, r *http.Request, onConn bool) *netResponse {
	response := unexported.Wrapped(w, "net/http", "response") // many layers have no Unwrap
	if response == nil && onConn {
		response = searchServer(r.Context())
	}
	header, done := unexported.Field[http.Header](response, "handlerHeader"), unexported.Field[atomic.Bool](response, "handlerDone")
	if header == nil || done == nil || done.Load() || !onConn && !sameMap(*header, w.Header()) {
		return nil
	}
	return &netResponse{response, *header}
}

func sameMap(a, b http.Header) bool {
	return reflect.ValueOf(a).Pointer() == reflect.ValueOf(b).Pointer()
}

// onConnGoroutine reports whether net/http has begun this goroutine for a connection of HTTP/1.
func onConnGoroutine() bool {
	var callers [256]uintptr
	depth := runtime.Callers(2, callers[:])
	frames := runtime.CallersFrames(callers[max(0, depth-3):depth])
	for {
		frame, more := frames.Next()
		if found := frame.Function == "net/http.(*conn).serve"; found || !more {
			return found
		}
	}
}

// searchServer returns the writer of a request's connection, or nil. It knows that by its local address, which is a value of its own.
func searchServer(ctx context.Context) (found any) {
	local := ctx.Value(http.LocalAddrContextKey)
	if reflect.ValueOf(local).Kind() != reflect.Pointer {
		return nil
	}
	for _, each := range connsOf(ctx.Value(http.ServerContextKey)) {
		current := unexported.Named(each, "curReq")
		if !current.IsValid() {
			return nil
		}
		load := reflect.ValueOf(unexported.PointerTo(current)).MethodByName("Load")
		if !load.IsValid() {
			return nil
		}
		response, conn := load.Call(nil)[0], unexported.Field[net.Conn](each, "rwc")
		if response.IsZero() || conn == nil || (*conn).LocalAddr() != local {
			continue
		}
		if found != nil { // a listener's wrapper gives one value to all
			return nil
		}
		found = response.Interface()
	}
	return found
}

func connsOf(server any) (all []any) {
	mu, conns := unexported.Field[sync.Mutex](server, "mu"), unexported.Named(server, "activeConn")
	if mu == nil || conns.Kind() != reflect.Map || conns.Type().Key().Kind() != reflect.Pointer {
		return nil
	}
	mu.Lock()
	defer mu.Unlock()
	for each := conns.MapRange(); each.Next(); {
		all = append(all, unexported.PointerTo(each.Key().Elem()))
	}
	return all
}

func (n *netResponse) conn() net.Conn {
	if conn := unexported.Field[net.Conn](unexported.Part(n.whole, "conn"), "rwc"); conn != nil {
		return *conn
	}
	return nil
}

// endCopy sends what net/http has of a body with a stated length, as its ReadFrom would have. A layer may have kept that from it.
func (n *netResponse) endCopy() {
	written, length := unexported.Field[int64](n.whole, "written"), unexported.Field[int64](n.whole, "contentLength")
	if flusher, ok := n.whole.(http.Flusher); ok && written != nil && length != nil && *written > 0 && *length > 0 && n.connBuffer() != nil {
		flusher.Flush()
	}
}

// connBuffer returns nil once the connection is hijacked.
func (n *netResponse) connBuffer() *bufio.Writer {
	conn := unexported.Part(n.whole, "conn")
	buffer, hijacked := unexported.Field[*bufio.Writer](conn, "bufw"), unexported.Field[bool](conn, "hijackedv")
	if buffer == nil || hijacked == nil || *hijacked {
		return nil
	}
	return *buffer
}

// keptHeader returns the header if it is fixed and has yet to be written, and nil if not.
func (n *netResponse) keptHeader() http.Header {
	chunks := unexported.Part(n.whole, "cw")
	header, left := unexported.Field[http.Header](chunks, "header"), unexported.Field[bool](chunks, "wroteHeader")
	if header == nil || left == nil || *left {
		return nil
	}
	return *header
}

// isHead asks net/http's own request, since the middleware's may be one that a handler has made up.
func (n *netResponse) isHead() bool {
	request := unexported.Field[*http.Request](n.whole, "req")
	return request != nil && (*request).Method == http.MethodHead
}

// addToHead adds a field to the answer for a HEAD, if that has been written and has yet to be sent.
func (n *netResponse) addToHead(name, value string) {
	buffer := n.connBuffer()
	data, size := unexported.Field[[]byte](buffer, "buf"), unexported.Field[int](buffer, "n")
	if data == nil || size == nil {
		return
	}
	if lines, ok := bytes.CutSuffix((*data)[:*size], []byte("\r\n")); ok {
		*size = len(lines)
		_, _ = buffer.WriteString(name + ": " + value + "\r\n\r\n") // net/http hears of a failure at its flush
	}
}
