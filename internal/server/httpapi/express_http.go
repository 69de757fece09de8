package httpapi

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"
)

// recordedAnswer is an http.ResponseWriter for a short answer on a connection that net/http does not serve.
type recordedAnswer struct {
	status     int
	header     http.Header
	head, body bytes.Buffer
}

// Header implements http.ResponseWriter.
func (a *recordedAnswer) Header() http.Header {
	if a.header == nil {
		a.header = http.Header{}
	}
	return a.header
}

// WriteHeader implements http.ResponseWriter.
func (a *recordedAnswer) WriteHeader(status int) { a.status = status }

// Write implements http.ResponseWriter.
func (a *recordedAnswer) Write(p []byte) (int, error) { return a.body.Write(p) }

// SetReadDeadline has nothing to do, since the body is all here. An http.ResponseController would otherwise make an error, which is dear.
func (*recordedAnswer) SetReadDeadline(time.Time) error { return nil }

// take returns the answer as HTTP/1.1, valid until the next is begun.
func (a *recordedAnswer) take() (head, body []byte) {
	status := cmp.Or(a.status, http.StatusOK)
	a.head.Reset()
	fmt.Fprintf(&a.head, "HTTP/1.1 %d %s\r\nContent-Length: %d\r\nDate: ", status, http.StatusText(status), a.body.Len())
	a.head.Write(append(time.Now().UTC().AppendFormat(a.head.AvailableBuffer(), http.TimeFormat), "\r\n"...))
	delete(a.header, "Content-Length")
	_ = a.header.Write(&a.head) // a buffer takes anything
	a.head.WriteString("\r\n")

	a.status = 0
	clear(a.header)
	return a.head.Bytes(), a.body.Next(a.body.Len())
}

// returnListener brings connections back to an http.Server.
type returnListener struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newReturnListener() *returnListener {
	return &returnListener{conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *returnListener) give(conn net.Conn) {
	select {
	case l.conns <- conn:
	case <-l.closed:
		_ = conn.Close() // as the server does with its idle connections
	}
}

// Accept implements net.Listener.
func (l *returnListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *returnListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (*returnListener) Addr() net.Addr { return &net.TCPAddr{} }
