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
	response := followLayers(w)
	if response == nil && onConn {
		response = searchServer(r.Context())
	}
	header, done := fieldOf[http.Header](response, "handlerHeader"), fieldOf[atomic.Bool](response, "handlerDone")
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

// maxLayers bounds the search for net/http's writer, since layers may point at each other.
const maxLayers = 32

// followLayers follows the fields that hold a writer, since many layers have no Unwrap. It returns nil if it finds none of net/http's.
func followLayers(w http.ResponseWriter) any {
	layer, writer := reflect.ValueOf(w), reflect.TypeFor[http.ResponseWriter]()
	for range maxLayers {
		for layer.Kind() == reflect.Interface || layer.Kind() == reflect.Pointer {
			layer = layer.Elem()
		}
		if layer.Kind() != reflect.Struct {
			return nil
		}
		if kind := layer.Type(); kind.PkgPath() == "net/http" && kind.Name() == "response" {
			return pointerTo(layer)
		}
		var inner reflect.Value
		for field, value := range layer.Fields() {
			if (field.Type.Implements(writer) || reflect.PointerTo(field.Type).Implements(writer)) && !value.IsZero() {
				inner = value
				break
			}
		}
		layer = inner
	}
	return nil
}

// searchServer returns the writer of a request's connection, or nil. It knows that by its local address, which is a value of its own.
func searchServer(ctx context.Context) (found any) {
	local := ctx.Value(http.LocalAddrContextKey)
	if reflect.ValueOf(local).Kind() != reflect.Pointer {
		return nil
	}
	for _, each := range connsOf(ctx.Value(http.ServerContextKey)) {
		current := namedField(each, "curReq")
		if !current.IsValid() {
			return nil
		}
		load := reflect.ValueOf(pointerTo(current)).MethodByName("Load")
		if !load.IsValid() {
			return nil
		}
		response, conn := load.Call(nil)[0], fieldOf[net.Conn](each, "rwc")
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
	mu, conns := fieldOf[sync.Mutex](server, "mu"), namedField(server, "activeConn")
	if mu == nil || conns.Kind() != reflect.Map || conns.Type().Key().Kind() != reflect.Pointer {
		return nil
	}
	mu.Lock()
	defer mu.Unlock()
	for each := conns.MapRange(); each.Next(); {
		all = append(all, pointerTo(each.Key().Elem()))
	}
	return all
}

func (n *netResponse) conn() net.Conn {
	if conn := fieldOf[net.Conn](partOf(n.whole, "conn"), "rwc"); conn != nil {
		return *conn
	}
	return nil
}

// connBuffer returns nil once the connection is hijacked.
func (n *netResponse) connBuffer() *bufio.Writer {
	conn := partOf(n.whole, "conn")
	buffer, hijacked := fieldOf[*bufio.Writer](conn, "bufw"), fieldOf[bool](conn, "hijackedv")
	if buffer == nil || hijacked == nil || *hijacked {
		return nil
	}
	return *buffer
}

// keptHeader returns the header if it is fixed and has yet to be written, and nil if not.
func (n *netResponse) keptHeader() http.Header {
	chunks := partOf(n.whole, "cw")
	header, left := fieldOf[http.Header](chunks, "header"), fieldOf[bool](chunks, "wroteHeader")
	if header == nil || left == nil || *left {
		return nil
	}
	return *header
}

// addToHead adds a field to the answer for a HEAD, if that has been written and has yet to be sent.
func (n *netResponse) addToHead(name, value string) {
	buffer := n.connBuffer()
	data, size := fieldOf[[]byte](buffer, "buf"), fieldOf[int](buffer, "n")
	if data == nil || size == nil {
		return
	}
	if lines, ok := bytes.CutSuffix((*data)[:*size], []byte("\r\n")); ok {
		*size = len(lines)
		_, _ = buffer.WriteString(name + ": " + value + "\r\n\r\n") // net/http hears of a failure at its flush
	}
}
