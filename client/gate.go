package client

import (
	"bufio"
	"io"
	"net/http"
	"sync"

	"rove.example/rove/internal/base/unexported"
)

// gatedBytes is the longest stated length that gets a gate.
const gatedBytes = 4 << 20

// gate holds a body back below every outer layer, if one of them has removed its stated length. Such a response
// ends only with its handler, and its header stays where the handler's later events can be added to it.
type gate struct {
	below    *netResponse
	chunks   io.Writer // sends the header with its first bytes
	conn     *bufio.Writer
	left     *bool
	expected *int64

	mu     sync.Mutex // a compressor may write from a goroutine of its own
	body   []byte
	opened bool
}

// newGate returns nil if it is too late for one, or net/http has changed.
func newGate(below *netResponse) *gate {
	if below == nil {
		return nil
	}
	chunks, buffer := unexported.Part(below.whole, "cw"), unexported.Field[*bufio.Writer](below.whole, "w")
	g := &gate{below: below, conn: below.connBuffer(), left: unexported.Field[bool](chunks, "wroteHeader"), expected: unexported.Field[int64](below.whole, "contentLength")}
	g.chunks, _ = chunks.(io.Writer)
	if g.chunks == nil || g.conn == nil || g.left == nil || g.expected == nil || buffer == nil || *buffer == nil || (*buffer).Buffered() > 0 {
		return nil
	}
	(*buffer).Reset(g)
	return g
}

// Write takes what net/http has buffered of the body.
func (g *gate) Write(b []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.opened && !*g.left && *g.expected < 0 && len(g.body)+len(b) <= heldWriteBytes {
		if len(g.body) == 0 {
			nameType(g.below.keptHeader(), b)
		}
		g.body = append(g.body, b...)
		return len(b), nil
	}
	g.pass()
	return g.chunks.Write(b)
}

// nameType does what net/http would do with a body's start, since a layer's flush may send the header without that.
func nameType(header http.Header, start []byte) {
	_, named := header["Content-Type"]
	if header != nil && !named && header.Get("Content-Encoding")+header.Get("Transfer-Encoding") == "" {
		header.Set("Content-Type", http.DetectContentType(start))
	}
}

// open lets the body go. If some of it has been held, first runs before that, unless it is nil.
func (g *gate) open(first func()) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if first != nil && len(g.body) > 0 {
		first()
	}
	g.pass()
}

// followFlush lets the body go if a layer's flush has sent the header without it.
func (g *gate) followFlush() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if *g.left {
		g.pass()
	}
}

// pass leaves any error to net/http, which keeps it for the next write.
func (g *gate) pass() {
	if flushed := *g.left; len(g.body) > 0 {
		if _, _ = g.chunks.Write(g.body); flushed {
			_ = g.conn.Flush()
		}
	}
	g.body, g.opened = nil, true
}
