package client

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync/atomic"

	"rove.example/rove/internal/base/unexported"
)

// wire is net/http's own side of a response over HTTP/1.1, below every outer layer. It moves a stated length there, so
// that those layers still see it, and it ends the body while the handler goes on, as that length would have done.
type wire struct {
	response http.Flusher
	conn     net.Conn
	trailer  http.Header
	buffers  [2]*bufio.Writer // the response's and the connection's
	chunks   io.Writer        // sends the header with its first bytes

	header            *http.Header // as it is to leave; nil until it is fixed
	left, chunking    *bool
	written, expected *int64

	moved  atomic.Int64 // the length, once it has moved
	sent   int64        // the bytes that have become chunks
	primed bool         // the buffer starts with a byte that is not the body's
	short  bool         // the handler has ended before net/http had a response that fills the length
}

// tapWire has the length moved as the header leaves. It returns nil if that is too late, or net/http has changed.
func tapWire(below *netResponse) *wire {
	if below == nil {
		return nil
	}
	response := below.whole
	chunks := unexported.Part(response, "cw")
	t := &wire{
		header: unexported.Field[http.Header](chunks, "header"), left: unexported.Field[bool](chunks, "wroteHeader"), chunking: unexported.Field[bool](chunks, "chunking"),
		written: unexported.Field[int64](response, "written"), expected: unexported.Field[int64](response, "contentLength"),
	}
	t.response, _ = response.(http.Flusher)
	t.chunks, _ = chunks.(io.Writer)
	t.conn, t.trailer = below.conn(), below.header
	buffer, connBuffer := unexported.Field[*bufio.Writer](response, "w"), below.connBuffer()
	if t.response == nil || t.chunks == nil || t.header == nil || t.left == nil || t.chunking == nil || t.written == nil || t.expected == nil ||
		buffer == nil || t.conn == nil || connBuffer == nil || *buffer == nil || (*buffer).Buffered() > 0 || t.hasHeader() {
		return nil
	}
	t.buffers = [...]*bufio.Writer{*buffer, connBuffer}
	(*buffer).Reset(t)
	t.primed = (*buffer).WriteByte(0) == nil // a flush passes an empty buffer by, and would send the header unseen
	return t
}

// Write takes what net/http has buffered of the body.
func (t *wire) Write(b []byte) (int, error) {
	t.move()
	body := b
	if t.primed {
		body, t.primed = b[1:], false
	}
	if len(body) == 0 || t.short && t.hasMoved() {
		return len(b), nil
	}
	n, err := t.chunks.Write(body)
	t.sent += int64(n)
	if length := t.moved.Load(); length > 0 {
		*t.expected = length // with the header gone, net/http can hold the body to it again
	}
	return len(b) - len(body) + n, err
}

// move makes room for a trailer in a header that is fixed and has yet to leave.
func (t *wire) move() {
	if !*t.left && !t.short && *t.expected > 0 && t.header.Get(streamHeader) == "open" {
		moveLength(*t.header)
		t.moved.Store(*t.expected)
		*t.expected = -1
	}
}

func (t *wire) hasMoved() bool { return t != nil && t.moved.Load() > 0 }

// hasHeader reports whether the layers have handed the header over.
func (t *wire) hasHeader() bool { return t != nil && *t.header != nil }

// keepsSome reports whether bytes of a body whose length has moved have yet to be sent.
func (t *wire) keepsSome() bool {
	return t.hasMoved() && (t.buffers[0].Buffered() > 0 || t.buffers[1].Buffered() > len("\r\n"))
}

// finish runs when the handler has ended. It hands rove's trailer over itself, since a layer with a header of its own may not.
func (t *wire) finish(filled bool, trailer http.Header) {
	if !filled || !t.hasHeader() {
		t.cut()
		return
	}
	for _, name := range [...]string{http.TrailerPrefix + streamHeader, http.TrailerPrefix + HeaderName} {
		if values := trailer[name]; values != nil {
			t.trailer[name] = values
		}
	}
}

// cut has net/http close the connection in place of ending the body, as it does when a stated length is not filled.
func (t *wire) cut() {
	if t.hasMoved() {
		t.response.Flush()
		*t.chunking, *t.expected = false, math.MaxInt64
	}
	t.short = true
}

// filled reports whether all of a moved length has come, and the body has yet to end.
func (t *wire) filled() bool { return t.hasMoved() && *t.chunking && *t.written == t.moved.Load() }

// end sends the last chunk of a body that is filled. The trailer's names have [http.TrailerPrefix].
func (t *wire) end(trailer http.Header) {
	fields := http.Header{}
	for name, values := range trailer {
		fields[strings.TrimPrefix(name, http.TrailerPrefix)] = values
	}
	last := bytes.NewBufferString("0\r\n")
	_ = fields.Write(last)
	last.WriteString("\r\n")
	t.response.Flush()
	*t.chunking = false
	if _, err := last.WriteTo(t.conn); err != nil { // net/http does the same when a write fails
		t.conn.Close()
	}
}

// hijack lets a handler that takes the connection over write the rest of a body whose length has moved.
func (t *wire) hijack(conn net.Conn, buffered *bufio.ReadWriter) net.Conn {
	if t.hasMoved() && *t.chunking {
		conn = &chunkedConn{conn, t.moved.Load() - t.sent}
		buffered.Writer.Reset(conn)
	}
	return conn
}

// chunkedConn sends so many bytes as chunks, and then ends the body with no trailer.
type chunkedConn struct {
	net.Conn
	left int64
}

func (c *chunkedConn) Write(b []byte) (int, error) {
	size := min(c.left, int64(len(b)))
	if size == 0 {
		return c.Conn.Write(b)
	}
	end := "\r\n"
	if c.left -= size; c.left == 0 {
		end += "0\r\n\r\n"
	}
	parts := net.Buffers{fmt.Appendf(nil, "%x\r\n", size), b[:size], []byte(end), b[size:]}
	if _, err := parts.WriteTo(c.Conn); err != nil {
		return 0, err
	}
	return len(b), nil
}
